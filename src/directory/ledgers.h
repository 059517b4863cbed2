// Words that a process keeps in the ledgers of some nodes (fabric/gate.h), so that a majority of
// machines remembers how far something has come. That is the directory (council.h), or a node
// (membership/lease.h). Either may be put back in time, and would not know.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "directory/seats.h"
#include "fabric/tcp/transport.h"

namespace farlist {

// The offsets of a ledger's words.
namespace ledger {
constexpr uint32_t kMark = 16;
// The next word is that node's notch.
constexpr uint32_t beat_of(NodeId node) { return 64 + 3 * sizeof(uint64_t) * node; }
constexpr uint32_t stamp_of(NodeId node) { return beat_of(node) + 2 * sizeof(uint64_t); }
// See cluster/attendance.h.
constexpr uint32_t kJanitors = 4000;
constexpr uint32_t sign_of_janitor(uint32_t id) {
  return beat_of(fabric::kMaxNodes) + id * sizeof(uint64_t);
}
}  // namespace ledger

// It is also the clock of those who use it, so that the simulator need replace only the transport.
// One thread at a time.
class Ledgers final : private fabric::Receiver {
 public:
  // Each CAS gets exactly one, within a few seconds.
  struct Reply {
    Seat seat;
    uint64_t expected = 0;
    std::optional<uint64_t> found;  // Nothing if the connection broke.
    uint32_t round = 0;
    uint64_t found_next = 0;  // A notch.
    uint64_t found_stamp = 0;
  };
  struct Swap {
    uint64_t expected = 0;
    uint64_t desired = 0;
  };
  using Words = std::map<LedgerId, uint64_t>;

  static Answer<std::unique_ptr<Ledgers>> over_tcp(fabric::ClusterId cluster,
                                                   const std::string& secret);
  Ledgers(fabric::ClusterId cluster, std::unique_ptr<fabric::tcp::DirectTransport> transport);
  Ledgers(const Ledgers&) = delete;
  Ledgers& operator=(const Ledgers&) = delete;
  ~Ledgers();

  // Replies bear the round in which they were asked for.
  uint32_t begin_round();
  void cas(const Seat& seat, uint32_t offset, uint64_t expected, uint64_t desired);
  // Each CAS succeeds or fails by itself. That of the stamp is left out if it desires zero.
  void ask_for_vote(const Seat& seat, NodeId node, Swap beat, Swap notch, Swap stamp);
  // Reads those three words, even of a node that is in doubt (G12).
  void read_vote(const Seat& seat, NodeId node);
  void read(const Seat& seat, uint32_t offset) { cas(seat, offset, 0, 0); }
  // Waits at most `limit` for replies, and may return early with none.
  std::vector<Reply> collect(Nanos limit);
  bool awaits_reply() const;  // Of this round.

  // A round of its own, which waits at most `limit` for all.
  Words read_all(const Seats& seats, uint32_t offset, Nanos limit);
  // Those whose ledgers answer within `limit`.
  Seats answering(Seats seats, Nanos limit);
  // Why the process at the seat's address has last refused this one, if it has.
  std::optional<fabric::Refusal> refusal(const Seat& seat) const;
  // The fence key of a region of the seat's node, even if that has no lease (G5).
  std::optional<uint64_t> probe(const Seat& seat, fabric::RegionId region, Nanos limit);

  Nanos now() { return transport_->now(); }
  // Replies that come meanwhile are dropped.
  void pause(Nanos span);
  // For a keeper's, which never probes. From now on `collect` returns while `bell` is readable.
  Answer<void> serve_keeper(const Descriptor& bell) { return transport_->serve_keeper(bell); }

  fabric::ClusterId cluster() const { return cluster_; }

 private:
  struct Link {
    Seat seat;
    uint32_t used_in = 0;
    std::deque<std::pair<uint32_t, Reply>> open;  // With the ids of their messages.
  };

  NodeId link_to(const Seat& seat);
  void send(const Seat& seat, uint64_t expected, std::span<const std::byte> message);
  Words await_words(uint32_t round, Nanos limit);
  void poll();
  void on_reply(NodeId link, std::span<const uint64_t> words) override;
  void on_broken(NodeId link) override;

  const fabric::ClusterId cluster_;
  std::unique_ptr<fabric::tcp::DirectTransport> transport_;
  std::vector<Link> links_;
  std::vector<Reply> replies_;
  uint32_t round_ = 0;
  uint32_t next_id_ = 0;
};

}  // namespace farlist
