// Gets a take its first entry when that lies far behind the head, or while others cancel the oldest
// entries faster than it can follow.
//
// A take may mark an entry only once it knows that all earlier ones are gone. That knowledge is a
// round trip old when its CAS lands, and by then the entry may be gone too. So an *ambush* walks
// some of the first entries, and then reads them again in every round trip. Meanwhile it *raises*
// the versions of a few that lie further on, its *posts*, by reserving them again and again. A
// post's cancel loses to that and tries again, while the cancels before it go through. The post is
// then first, and the take is ahead of its cancel.
//
// A raised version is no lock. It changes nothing, and costs a cancel a few round trips.
//
// I1: The walk has shown all that was present for the whole call. So no such entry lies before the
//     first one whose latest version has not been seen to be marked (H18).
#pragma once

#include <absl/container/node_hash_map.h>

#include "list/core/harris.h"
#include "list/members/vigil.h"
#include "list/walk/walker.h"

namespace farlist {

class Ambush {
 public:
  enum class End : uint8_t {
    kStill,   // `first` was the first entry twice in a row.
    kAtPost,  // It is a post, and lasts only while its link is changed in every round trip.
    kMissed,  // All have gone.
  };

  Ambush(Attempt attempt, Search& search, HarrisList& list, Walker& walker)
      : attempt_(attempt), search_(search), list_(list), walker_(walker) {}

  // Walks up to so many entries from the cursor on. Gives whether there are any. `statuses` is as
  // in WalkExtras.
  Task<bool> lay(Cursor cursor, size_t entries, std::vector<Slot>& statuses);
  // Watches those until one is worth a try. If that fails, it may be called again.
  Task<End> wait();
  const Slot& first() { return *copy_of(next_); }
  // Unless the walk was empty: no entry that was present for the whole call has a lesser key.
  const Key& reached() const { return walked_[std::min(gone_, walked_.size() - 1)].key; }

  // Writes what is to replace a post, and meanwhile goes on raising that. The vigil has a
  // verdict afterwards.
  static Task<> prepare(Attempt attempt, HarrisList& list, Slot& post, NewEntry& replacement,
                        Vigil& vigil);
  // The next step of that for any entry, without the raising.
  static Task<> take_step(Attempt attempt, const Slot& entry, NewEntry& replacement, Vigil& vigil);

 private:
  Task<> look();
  Task<> read(std::span<Slot> slots);
  void pass_the_gone();
  void choose_posts();
  Slot* copy_of(Pointer node);

  Attempt attempt_;
  Search& search_;
  HarrisList& list_;
  Walker& walker_;
  List of_;
  std::vector<Entry> walked_;
  std::vector<Pointer> slots_;  // Of those.
  size_t gone_ = 0;             // So many of them.
  Pointer next_;                // What has to be read to get further, or else the first entry.
  Pointer was_next_;            // A look ago.
  uint32_t patience_ = 1;       // Looks for which an entry has to stay the first.
  std::vector<Pointer> heirs_;  // What may have replaced an entry.
  std::vector<Slot*> posts_;
  absl::node_hash_map<uint64_t, Slot> copies_;  // By their pointers. Each is decided.
};

}  // namespace farlist
