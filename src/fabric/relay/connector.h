#pragma once

#include <future>
#include <optional>

#include "fabric/server.h"
#include "fabric/tcp/address.h"
#include "fabric/tcp/channel.h"
#include "fabric/tcp/tls.h"

namespace farlist::fabric::relay {

// Makes a connection to the process that the directory names as one neighbour, a step at a time,
// and never blocks.
class Connector {
 public:
  Connector(Identity self, NodeId neighbour, RelaySettings::Locator locate, tcp::TlsContext context)
      : self_(std::move(self)),
        neighbour_(neighbour),
        locate_(std::move(locate)),
        context_(std::move(context)) {}

  NodeId neighbour() const { return neighbour_; }
  // Whether an attempt is under way, so that the next step should come soon.
  bool busy() const { return location_.valid() || connection_.channel; }
  uint64_t attempts() const { return attempts_; }
  // Gives the connection once it is made. A further step starts on another.
  std::optional<tcp::Connection> step(Nanos now, RefusalLog& log);

 private:
  struct Location {
    Peer peer;
    tcp::SocketAddress address;
  };

  void look_up();
  void start_connection(const Location& found);
  bool advance_handshake();

  Identity self_;
  NodeId neighbour_;
  RelaySettings::Locator locate_;
  tcp::TlsContext context_;
  std::future<Answer<Location>> location_;
  std::string endpoint_;  // Of the latest attempt.
  tcp::Connection connection_;
  Nanos next_attempt_ = 0;
  uint64_t attempts_ = 0;
};

}  // namespace farlist::fabric::relay
