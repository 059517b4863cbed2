// Sees all that happens, and fails the simulation if one of these is broken:
//
// S1: A process is *stale* from the moment that a copy of it has a quorum for a beat which it
//     lacks. It then answers nothing, and has no quorum for a beat of its own.
// S2: No answer lacks an acknowledged write.
// S3: No copy of a process answers what is asked once its fence is complete.
// S4: The end of a stale process does not pass for the node's. Whoever finishes a fence goes by the
//     proof that began it.
// S5: The directory's answers about homes, leases and the council are all of one history, and each
//     has those that were given before it was asked for.
// S6: A mark is replaced only by a write of a state that has it, unless its history has parted from
// the one that counts.
//
// The rules promise nothing in these cases, which it only counts:
//
// X1: A copy loses writes, but is not stale: only deputies (L8) have heard of the original since.
// X2: A stale process that has deputies answers, within its lease, a client that has never been
// idle
//     since before it became stale. This takes two copies that run within a beat of the copying.
// X3: A vote is given from a ledger that has been put back, or most of the voters are gone for
//     good.
// X4: `retire` or a successor has gone by a record that the council has not confirmed, and etcd has
//     lost or lacked a write.
#pragma once

#include <map>
#include <set>

#include "membership/lease_record.h"
#include "sim/witnesses/etcd.h"
#include "sim/witnesses/tally.h"

namespace farlist::witnesses {

class Judge {
 public:
  // When something began.
  struct Start {
    Moment moment = 0;
    const State* directory = nullptr;  // The latest state that had counted.
  };
  // A client's swap of a node's word.
  struct Swap {
    Moment asked_at = 0;
    Moment busy_since = 0;  // Of the first in a row of swaps with no idle time between.
    uint64_t owed = 0;      // The latest value that had been acknowledged.
    uint64_t value = 0;
  };

  Judge(Timeline& timeline, const Etcd& etcd, Tally& tally)
      : timeline_(timeline), etcd_(etcd), tally_(tally) {}

  Start start() { return {timeline_.moment(), counted_}; }
  const State* counted() const { return counted_; }

  void note_record(const Record& record);
  void note_lost_ledger(LedgerId ledger) { gone_ledgers_.insert(ledger); }
  void note_copy(const Node& original);
  void note_vote(const Node& voter, uint32_t offset, uint64_t found, uint64_t left);
  void note_witnesses(const Node& process, const Seats& witnesses);
  void note_quorum(const Node& process, Beat beat);
  void note_question(const Node& process);
  void note_write(uint64_t found, uint64_t value);
  void note_fence_begun(const NodeInfo& process);
  // `written` is the state that the fence's record has made.
  void note_fence(const NodeInfo& process, const State& written);

  Swap begin_swap(fabric::Incarnation process);
  void check_swap(const Swap& swap, const Node& server, Nanos answered_at, uint64_t found);
  // `read` is the state that has given the record of the lease.
  void check_end(const Start& own, const Node& process, const LeaseRecord& proof,
                 const State& read);
  void check_directory(const Start& start, const State& answering);

  bool is_stale(const Node& process) const { return stale_since(process).has_value(); }

 private:
  struct Quorum {
    Beat beat;
    Moment moment;
    Nanos time;
  };
  // Of a process and all its copies.
  struct Life {
    NodeId node = 0;
    bool is_copied = false;
    Nanos first_copied_at = INT64_MAX;  // Of the copies that have run.
    Nanos had_deputies_at = 0;
    bool is_being_fenced = false;
    bool is_forgotten = false;  // X3
    std::vector<Seats> witnesses;
    std::vector<Quorum> quorums;
    std::map<uint64_t, Start> proofs;  // When each beat was first shown to be the last.
    Moment fenced_at = 0;
    const State* fence = nullptr;
    uint64_t acknowledged = 0;
  };

  Life& life_of(const NodeInfo& process);
  std::optional<Quorum> stale_since(const Node& process) const;
  size_t count_gone(const Seats& seats) const;
  bool excuses_stale(const Life& life);
  bool excuse(Rare limit);

  Timeline& timeline_;
  const Etcd& etcd_;
  Tally& tally_;
  std::map<fabric::Incarnation, Life> lives_;
  std::map<std::pair<LedgerId, uint32_t>, uint64_t> words_;  // As last left in any copy.
  std::set<LedgerId> copied_ledgers_;
  std::set<LedgerId> gone_ledgers_;
  std::map<NodeId, LedgerId> ledgers_;
  std::vector<uint64_t> overwritten_{0};  // By the value that took its place.
  const State* counted_ = nullptr;
  bool council_has_forgotten_ = false;  // X3
};

}  // namespace farlist::witnesses
