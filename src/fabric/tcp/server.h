// A node's TCP server, and the interface through which relaying is added to it.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "fabric/server.h"
#include "fabric/tcp/channel.h"
#include "fabric/tcp/socket.h"
#include "fabric/tcp/tls.h"

namespace farlist::fabric::tcp {

// Takes over the connections that do not carry plain messages: those from other nodes, and those on
// which a client has sent an extension frame (session.h). It runs at the front desk (desk.h).
class Extension {
 public:
  // It watches its sockets with the server's poller, under tags from this one upwards.
  static constexpr uint64_t kLeastTag = uint64_t{1} << 63;

  virtual ~Extension() = default;

  // `neighbour` is the node at the other end, or nothing for a client.
  virtual void adopt(Connection connection, std::optional<NodeId> neighbour) = 0;
  // How many it holds. They count towards the server's limit.
  virtual size_t connections() const = 0;
  // Closes that of the client which has been silent longest, unless it was heard at `time` or
  // later.
  virtual bool close_client_silent_since(Nanos time) = 0;
  virtual void handle_event(uint64_t tag) = 0;
  // Called after each round of events. Returns the latest time for the next call.
  virtual Nanos tick(Nanos now) = 0;
};

using ExtensionFactory =
    std::function<std::unique_ptr<Extension>(const TlsContext&, Poller&, const Service&)>;

// If `make_extension` is empty, the connections that an extension would take are closed.
Answer<std::unique_ptr<Server>> start_server(const TcpServerSettings& settings, NodeMemory& memory,
                                             ServerCounters& counters,
                                             const ExtensionFactory& make_extension);

}  // namespace farlist::fabric::tcp
