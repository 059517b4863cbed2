// Clears away a long run of marked entries that lies in the way of this client's searches.
//
// A search for a gap needs an unmarked node before its key, and the index looks for one leaf by
// leaf. Behind a long run that has its hints, as a client leaves who dies in a mass cancel, every
// attempt would expire on the way, and the next would begin at the key again.
//
// So such a search starts a *clearing*, which outlives its attempts and its call. That goes left
// through the index, a branch's leaves at a time, and gathers the marked entries until it comes to
// an unmarked one. It then hands them to the unlinker, as the sweep does. The hints only say which
// slots to read: the slots show that they are marked, and their links which of them form a run.
//
// A few searches go on by themselves meanwhile. Any more wait for the clearing: hundreds that each
// read the run would leave it no time on the client's processor.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "list/unlinker.h"

namespace farlist {

class Clearer {
 public:
  Clearer(Memory& memory, Index& index, Unlinker& unlinker);
  Clearer(const Clearer&) = delete;
  Clearer& operator=(const Clearer&) = delete;

  // For the sweep: as Unlinker::take_over, but first adds the marked entries to which these lead.
  // The sweep has missed those that were marked after it had visited their homes.
  void take_over(List list, std::vector<Unlinker::Victim> victims);
  // Whether marked entries of the list are being gathered, or unlinked after that.
  bool is_busy_with(List list) const;

 private:
  struct Clearing {
    List list;
    Key key;                               // Of the search.
    std::optional<Key> start;              // The greatest unmarked key before that.
    std::deque<Unlinker::Victim> victims;  // In the order in which they were read.
    absl::flat_hash_set<uint64_t> known;   // The slots that have been read, or are about to be.
  };

  Task<> pass_leaf(Attempt attempt, const Query& query);
  bool is_held_up(const Operation& operation, const Query& query) const;
  bool is_one_of_a_crowd();
  Task<> clear(List list, Key key);
  Task<> clear_from(List list, std::vector<Unlinker::Victim> victims);
  Task<bool> gather_by_hints(Clearing& clearing);
  Task<Result<std::optional<Key>>> read_hints(Attempt attempt, List list, Key key,
                                              std::vector<Pointer>& slots);
  Task<> gather_by_links(Clearing& clearing);
  Task<bool> gather(Clearing& clearing, std::vector<Pointer> slots);
  static Task<Result<void>> read(Attempt attempt, Clearing& clearing,
                                 std::span<const Pointer> pointers);

  Memory& memory_;
  Index& index_;
  Unlinker& unlinker_;
  absl::flat_hash_set<uint32_t> lists_;  // Those that have a clearing.
  Nanos counted_since_ = 0;
  size_t held_up_ = 0;
};

}  // namespace farlist
