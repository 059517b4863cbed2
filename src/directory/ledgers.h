// Words that a process keeps in the ledgers of some nodes (fabric/gate.h), so that a majority of
// machines remembers how far something has come. That is the directory (council.h), or a node
// (cluster/lease.h). Either may be put back in time, and would not know.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "directory/directory.h"
#include "fabric/tcp/transport.h"

namespace farlist {

namespace ledger {
constexpr uint32_t kMark = 16;
constexpr uint32_t beat_of(NodeId node) { return 64 + node * sizeof(uint64_t); }
}  // namespace ledger

// One process, and so one ledger. A node that is started again is another, and has no vote until it
// has been given one.
struct Seat {
  NodeId node = 0;
  fabric::Peer peer;

  static Seat of(const NodeInfo& node) { return {node.id, node.peer()}; }
  // Requires that the node's record is no older than the one that names the seat.
  bool has_ended(const NodeInfo& record) const {
    return record.ended || record.incarnation != peer.incarnation;
  }
  bool operator==(const Seat&) const = default;
};

using Seats = std::vector<Seat>;

std::string encode_seats(const Seats& seats);  // Without a tab.
std::optional<Seats> decode_seats(std::string_view text);
Seats either_of(Seats some, const Seats& others);

// One thread at a time.
class Ledgers : private fabric::Receiver {
 public:
  struct Reply {
    Seat seat;
    uint64_t expected = 0;
    std::optional<uint64_t> found;  // Nothing if the connection broke.
    uint32_t round = 0;
  };

  static Answer<std::unique_ptr<Ledgers>> make(fabric::ClusterId cluster,
                                               const std::string& secret);
  Ledgers(fabric::ClusterId cluster, std::unique_ptr<fabric::tcp::DirectTransport> transport)
      : cluster_(cluster), transport_(std::move(transport)) {}
  virtual ~Ledgers() = default;

  // Replies bear the round in which they were asked for.
  uint32_t begin_round() { return ++round_; }
  void cas(const Seat& seat, uint32_t offset, uint64_t expected, uint64_t desired);
  void read(const Seat& seat, uint32_t offset) { cas(seat, offset, 0, 0); }
  // Waits at most `limit` for replies, and may return early with none.
  std::vector<Reply> collect(Nanos limit);
  bool awaits_reply() const;  // Of this round.

  // A round of its own, which waits at most `limit` for all. The words are by incarnation.
  std::map<fabric::Incarnation, uint64_t> read_all(const Seats& seats, uint32_t offset,
                                                   Nanos limit);

  fabric::ClusterId cluster() const { return cluster_; }

 private:
  struct Link {
    Seat seat;
    uint32_t used_in = 0;
    std::deque<std::pair<uint32_t, Reply>> open;  // With the ids of their messages.
  };

  NodeId link_to(const Seat& seat);
  void on_reply(NodeId link, std::span<const uint64_t> words) override;
  void on_broken(NodeId link) override;

  const fabric::ClusterId cluster_;
  const std::unique_ptr<fabric::tcp::DirectTransport> transport_;
  std::vector<Link> links_;
  std::vector<Reply> replies_;
  uint32_t round_ = 0;
  uint32_t next_id_ = 0;
};

}  // namespace farlist
