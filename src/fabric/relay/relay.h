// A node's part in relaying (parcel.h). It runs on the server's thread, between messages.
//
// Y1: Nothing waits for a link. A parcel is returned at once if its link is missing or has fallen
//     silent, which a relay can tell sooner than a client, as neighbours greet each other all the
//     time. A link that stays silent or falls far behind is closed, with whatever it held.
// Y2: Two neighbours have one link at a time, made by the one with the greater id.
// Y3: A client's number is never given again, even after a restart, so no reply reaches a stranger.
// Y4: A link may lead to a later incarnation of a neighbour than the client knows of. So the target
//     itself checks that it is the process that the client meant, and otherwise returns the parcel.
#pragma once

#include <unordered_map>
#include <vector>

#include "fabric/relay/dialler.h"
#include "fabric/relay/parcel.h"
#include "fabric/tcp/socket.h"

namespace farlist::fabric::relay {

class Relay {
 public:
  Relay(const Identity& self, const RelaySettings& settings, const tcp::TlsContext& context,
        tcp::Poller& poller, Memory& memory, ServerCounters& counters);

  // Whether an event of the poller is for `attend`.
  static bool owns(uint64_t tag) { return tag >= kLeastTag; }

  // Takes over a line from a neighbour, or else from a client that has sent a parcel.
  void adopt(tcp::Line line, std::optional<NodeId> neighbour);
  size_t links() const { return links_.size(); }
  void attend(uint64_t tag);
  // Sends what has gathered if a tick has passed, and tends the links. Returns when to call again.
  Nanos tick(Nanos now);

 private:
  static constexpr uint64_t kLeastTag = uint64_t{1} << 63;

  struct Link {
    uint64_t tag;  // For a client, also its number.
    tcp::Line line;
    std::optional<NodeId> neighbour;
    uint32_t silent_checks = 0;
    bool listed = false;  // In `unsent_`.
  };

  Link* find(uint64_t tag);
  Link* link_to(NodeId neighbour);
  void befriend(Link& link, NodeId neighbour);
  void close(const Link& link);

  bool unpack(Link& link);
  bool accept(Link& from, Label label, std::span<const std::byte> contents);
  void pass_on(Label label, std::span<const std::byte> contents);
  void pass_back(const Label& label, std::span<const std::byte> contents);
  void serve(Label label, std::span<const std::byte> message);
  void put(Link& link, const Label& label, std::span<const std::byte> contents = {});

  void send_gathered();
  void check_neighbours();
  bool dial(Nanos now);

  const NodeId self_;
  const uint64_t fingerprint_;
  const Grid grid_;
  tcp::Poller& poller_;
  Memory& memory_;
  ServerCounters& counters_;

  std::unordered_map<uint64_t, Link> links_;         // By tag.
  std::unordered_map<NodeId, uint64_t> neighbours_;  // The tags of their links.
  std::vector<uint64_t> unsent_;
  std::vector<Dialler> diallers_;
  std::vector<uint64_t> reply_;
  std::unique_ptr<std::byte[]> scratch_;
  RefusalLog log_;
  uint64_t next_tag_;
  Nanos next_send_ = 0;
  Nanos next_check_ = 0;
  Nanos next_dial_ = 0;
};

}  // namespace farlist::fabric::relay
