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
// S7: No reply from a ledger but a vote shows a change that its disk lacks.
// S8: No process that lacks an acknowledged write, or is stale, resumes from its disk and votes.
// S9: No log is refused that has all which its node has synced, unless that is fenced or has a
// twin.
// S10: No process votes once it knows that it is outrun.
//
// The rules promise nothing in these cases, which it only counts:
//
// X1: A copy loses writes, but is not stale: only deputies (L8) have heard of the original since.
// X2: A stale process that has deputies answers, within its lease, a client that has never been
// idle
//     since before it became stale. This takes two copies that run within a beat of the copying.
// X3: A vote is given from a ledger that has been put back, or most of the voters are gone for
//     good. For the council that takes the operator's word (V2), a crash that a neighbour has
//     recorded, or the end of all its seats at once (V4). A power cut may also rob a ledger of its
//     latest votes (W7).
// X4: A successor, a process that resumes, or `retire` on the operator's word, has gone by a record
//     that the council has not confirmed, and etcd has lost or lacked a write.
// X5: A fenced process answers, with the vote of a witness whose twin's crash was taken for its
// own.
#pragma once

#include <map>
#include <set>

#include "disk/restart.h"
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

  // Whether a disk is current.
  struct Question {
    Swap swap;                    // Begun just before it. A twin may have gone on since.
    const State* read = nullptr;  // That has given the record of the lease, if any has.
  };

  // What a ledger has of one node. A disk has the number of a group for a stamp.
  struct Vote {
    Beat beat;
    uint64_t stamp = 0;

    bool outruns(const Vote& disk) const {
      return disk.beat.is_outrun_by(beat.word) || stamp > disk.beat.stamp_of(disk.stamp);
    }
  };

  Judge(Timeline& timeline, const Etcd& etcd, Tally& tally)
      : timeline_(timeline), etcd_(etcd), tally_(tally) {}

  Start start() { return {timeline_.moment(), counted_}; }
  const State* counted() const { return counted_; }

  void note_record(const Record& record);
  void note_end_without_majority(LedgerId ledger) { ended_alone_.insert(ledger); }
  void note_word(const NodeInfo& process);  // The operator's, that it may be retired so.
  void note_copy(const Node& original);
  void note_vote(const Node& voter, uint32_t offset, uint64_t found, uint64_t left);
  void note_witnesses(const Node& process, const Seats& witnesses);
  void note_quorum(const Node& process, Beat beat);
  void note_question(const Node& process);
  void note_write(uint64_t found, uint64_t value);
  void note_fence_begun(const NodeInfo& process);
  // `written` is the state that the fence's record has made.
  void note_fence(const NodeInfo& process, const State& written);

  // X3. A word has been given from a ledger that may be old.
  void note_forgetting(uint32_t offset);
  void note_copied_disk(const NodeInfo& process) { life_of(process).is_copied = true; }
  // A ledger has come back from its disk, which may lack its latest votes.
  void note_lag(const Node& voter, std::span<const uint64_t> ledger);
  // A stamp, or a mark that an heir has raised (V5).
  void note_word_left(const Node& voter, uint32_t offset, uint64_t left);
  void check_resumption(const Question& asked, const Node& process,
                        std::span<const uint64_t> ledger, uint64_t word, Vote of_disk);
  void check_refusal(const Node& process, disk::Restart restart, bool is_of_a_copy);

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
    const Node* holder;
  };
  struct Lag {
    Vote given;
    Vote kept;
  };
  // Of a process and all its copies.
  struct Life {
    NodeId node = 0;
    bool is_copied = false;
    Nanos first_copied_at = INT64_MAX;  // Of the copies that have run.
    Nanos had_deputies_at = 0;
    bool is_being_fenced = false;
    bool has_word = false;                // X4
    bool is_forgotten = false;            // X3
    bool has_vote_from_the_dead = false;  // X5
    std::vector<Seats> witnesses;
    std::vector<Quorum> quorums;
    std::map<uint64_t, Start> proofs;  // When each beat was first shown to be the last.
    Moment fenced_at = 0;
    const State* fence = nullptr;
    uint64_t acknowledged = 0;
    std::vector<Lag> lags;  // Of its witnesses.
  };

  Life& life_of(const NodeInfo& process);
  std::optional<Quorum> stale_since(const Node& process) const;
  bool descends_from(uint64_t value, uint64_t earlier) const;
  size_t count_gone(const Seats& seats) const;
  bool has_an_old_record(const State& state, const NodeInfo& process);
  bool excuses_stale(const Life& life);
  bool excuse(Rare limit);

  Timeline& timeline_;
  const Etcd& etcd_;
  Tally& tally_;
  std::map<fabric::Incarnation, Life> lives_;
  std::map<std::pair<LedgerId, uint32_t>, uint64_t> words_;  // As last left in any copy.
  std::set<LedgerId> copied_ledgers_;
  std::set<LedgerId> gone_ledgers_;
  std::set<LedgerId> exited_ledgers_;  // X5
  std::set<LedgerId> ended_alone_;     // X3
  std::set<LedgerId> served_;          // By the latest record of each node.
  std::map<NodeId, LedgerId> ledgers_;
  std::map<std::string, uint64_t> recorded_beats_;  // The latest of each lease, in any history.
  std::vector<uint64_t> overwritten_{0};            // By the value that took its place.
  const State* counted_ = nullptr;
  bool was_deserted_ = false;           // X3
  bool council_has_forgotten_ = false;  // X3
};

}  // namespace farlist::witnesses
