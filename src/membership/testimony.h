// How nodes that have failed together come back, although their witnesses are among them.
//
// An heir that finds the lock of such a process released copies the beats from its ledger into the
// directory, once a second for as long as that end is in doubt. That is the ledger's *testimony*.
// After a reboot it takes them from the disk (node/vote_folder.h).
//
// T1: Testimonies count only if every witness that does not answer has one. Clones of a node and of
//     some of its witnesses would otherwise vouch for each other.
// T2: A testimony counts only once it has been seen to be given anew, so that one which a clone has
//     left behind does not.
// T3: Testimonies are given and taken only for a process that has left its heir's roll call
//     unanswered. Clones of all machines would otherwise depose originals that still reach etcd.
//
//   testimony/ID   incarnation, a number that differs each time, and then node and beat in pairs
#pragma once

#include <map>

#include "membership/lease_record.h"

namespace farlist {

class Testimonies {
 public:
  static constexpr Nanos kPeriod = kSecond;

  // For a process whose lock is released, with the words of its ledger.
  Answer<void> give(Store& store, const NodeInfo& process, std::span<const uint64_t> words,
                    Nanos now);
  // The beats of node `about` in the ledgers of these seats. Nothing unless all have testified.
  std::optional<std::vector<uint64_t>> read(Store& store, const Seats& seats, NodeId about);

 private:
  // The numbers in the testimony of that seat's process, or none if it does not count (T2).
  std::vector<uint64_t> read_fresh(Store& store, const Seat& seat);

  std::map<NodeId, Nanos> given_at_;
  std::map<NodeId, std::string> first_seen_;
};

}  // namespace farlist
