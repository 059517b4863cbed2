// Reads in bulk what lies ahead of one search, which would otherwise pay a round trip for each
// entry: a *run* of marked entries, or a stretch that has no hints. Beside each of the search's
// hops a *trawl* reads
//
//   1. the entries that a *window* of leaves names, which widens with what the search has passed,
//   2. the targets of the links that it has just read, so that all holes are passed side by side,
//   3. as a last resort, all slots of the homes to which those links keep leading.
//
// I1: The search gets a copy only once a link has led it there.
// I2: That copy was read after its entry was linked. Either it shows that itself (H1), or it was
//     read for the very link by which the search comes to it.
// I3: Only marked copies outlast an attempt, since they never change, and only while their pointers
//     cannot name other entries (H15). So a search gets on however short its attempts are.
//
// A client that dies in bulk work leaves thousands of changes half done. A trawl finishes them all
// at once, when its search has come to the first.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <vector>

#include "index/read_set.h"
#include "index/tree.h"
#include "slots/slot_access.h"

namespace farlist {

// Lets one search at a time read much of a list, and only a few in all of a client's lists. It will
// unlink the run or restore the hints, so the others need not read the same.
class Turns {
 public:
  // The turn lasts as long as this, which a task may hold even after its client has gone.
  using Turn = std::shared_ptr<const uint32_t>;

  bool is_taken(List list) const;
  Turn take(List list);  // Null if none is to be had.

 private:
  std::vector<std::weak_ptr<const uint32_t>> lists_;
};

class Trawl {
 public:
  // Where the search stands, and what may be read for it.
  struct Need {
    Pointer wanted;
    Key from;  // It has passed all lesser keys.
    bool may_use_index = false;
    bool may_read_homes = false;
  };

  // The search wants no key beyond `to`.
  Trawl(Tree& tree, List list, const Key& to, Era era)
      : tree_(tree), list_(list), to_(to), since_(era) {}

  // An operation keeps its trawl until the search has come to its key. Null if it has none.
  static Trawl* of(const Operation& operation) { return static_cast<Trawl*>(operation.haul.get()); }
  // Requires that it has one. Gives that, unless it is of another search or too old.
  static Trawl* resume(Attempt attempt, List list, const Key& to);

  // How many entries it has given, or has been told to expect.
  size_t length() const { return length_; }
  void expect(size_t entries) { length_ = std::max(length_, entries); }

  // What the next `plan` would like to read.
  size_t next_window(const Need& need, uint8_t expiries) const;
  bool wants_homes(const Need& need) const;
  bool has_turn() const { return turn_ != nullptr; }
  void take_turn(Turns& turns) { turn_ = turns.take(list_); }

  // One step is these three, around a round. Without the turn it reads little.
  Task<> plan(Attempt attempt, Need need);
  void add_reads(Round& round);
  void absorb();

  bool has(Pointer wanted) const;
  // Adds that entry to `seen`, and some of those that follow it. Adds to `unhinted` the unmarked
  // ones that no hint has led to.
  void give(Pointer wanted, ReadSet& seen, std::vector<Slot>& unhinted);

 private:
  enum class State : uint8_t { kUnknown, kHeld, kGiven };
  struct Copy {
    Slot slot;
    Pointer via;  // The entry whose link it was read for, until it is known to have been linked.
    State state = State::kUnknown;
    bool is_hinted = false;
  };

  void find_copies_again();
  std::pair<Copy&, bool> copy_for(Pointer slot);
  void ask_for_hinted(std::span<const Page> leaves);
  void ask_for_targets();
  void ask_for_homes(const Operation& operation, Pointer wanted);
  Task<> finish_all(Attempt attempt);
  void hold(const Slot& slot);

  Tree& tree_;
  List list_;
  Key from_ = Key::min();
  Key to_;
  Era since_;  // No copy is older.
  size_t length_ = 0;
  Turns::Turn turn_;
  std::deque<Copy> copies_;
  absl::flat_hash_map<uint64_t, Copy*> by_pointer_;
  Pointer last_given_;

  std::optional<Key> horizon_;      // Where its window ends.
  uint32_t steps_ = 0;              // In that window.
  std::vector<const Copy*> loose_;  // Their links have yet to be followed.
  std::vector<Held> undecided_;     // As this attempt has read them.
  std::vector<Slot> asked_;
  std::vector<Slot> of_homes_;
  size_t slots_read_ = 0;                        // Of whole homes.
  absl::flat_hash_map<HomeId, uint32_t> leads_;  // How many links have led to each home.
};

}  // namespace farlist
