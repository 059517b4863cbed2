// What a walk has proved of its list. It proves it in *patches*, which all grow at once until they
// meet, so that the holes of a busy list are read side by side and not in turn. A patch begins at
// an *anchor*: a node that was unmarked and in the list at some time during the walk. From there it
// follows links through the copies. Behind it lies its *gap*, which reaches to the next patch.
//
//   head ====patch====> gap  anchor ====patch====> gap  anchor ==patch==> end
//
// Every answer of a walk is decided in this file.
//
// I1: Every link followed was that of a node in the list at some time during the walk, or leads no
//     further than such a link did (H6, H10). So a patch has found every entry that is present for
//     the whole walk, from its anchor's key up to `from`.
// I2: That is a fact about keys, and outlives every era. Pointers do not. In a new era each patch
// is
//     *adrift* until it has a new anchor at or before `from`.
// I3: An entry is found only if its own link is decided (M1), and is unmarked or was so during
//     the walk (H6), and if it is plain. Entries are given out only from the first patch, so no gap
//     lies before them.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "list/core/outset.h"
#include "list/walk/walk_copies.h"

namespace farlist {

struct Anchor {
  Key key;
  Pointer node;
};

struct Patch {
  enum State : uint8_t {
    kAdrift,
    kOpen,     // It stands at `at`.
    kClosed,   // It has no gap.
    kDamaged,  // `at` cannot be where a link has led to it (H5).
  };
  struct Found {
    Entry entry;
    Pointer slot;
  };

  // Whether it has yet to come to its gap.
  bool is_behind() const { return state == kAdrift || reached < from; }

  std::vector<Found> found;
  Key from;               // The gap's least key.
  std::optional<Key> to;  // The least key beyond the gap.
  Key reached;            // No node from `at` on has a lesser key.
  Pointer at;
  State state = kAdrift;
  StepNumber led_by = 0;  // By the end of that step, the links that led to `at` had been read.
  Pointer stone;          // The last that it has passed, in any era.
  Era oldest_claim = kTimeless;  // Of the entries that it has found since it last gave out all.
  VersionChase chase{};
  uint32_t marked = 0;  // Entries that it has passed since it last found one.
};

class Patches {
 public:
  // What the copies are good for.
  struct Terms {
    Era era = 0;             // Under which they were read.
    Era outset = kTimeless;  // Of the walk (H6).
    Era overdue = 0;         // An entry with a claim no later than this should have a hint by now.
  };

  // For a walk of the keys from `from` to `to`, both included.
  void clear(const Key& from, const Key& to);

  Patch& first() { return patches_.front(); }
  const Patch& first() const { return patches_.front(); }
  std::span<Patch> all() { return patches_; }
  // Those that are worth reading for, which always include the first.
  std::span<Patch> awake() { return std::span(patches_).first(awake_); }
  // Chooses up to `most`: they begin no later than `horizon`, and come before the `limit`th entry.
  void wake(const Key& horizon, size_t limit, size_t most);
  // Whether one of them may need a node from `low` to `high`.
  bool has_gap_within(const Key& low, const Key& high) const;

  // Moves every patch on as far as the copies reach, and begins new ones at the anchors beyond.
  void sweep(WalkCopies& copies, const Terms& terms, std::span<Anchor> anchors);
  // Tells the first patch that no entry of its gap lies before `node`, by a link read in `step`.
  // The node may lie before the gap, if its `key` says so.
  void lead_first_to(Pointer node, StepNumber step, const Key& key);
  void set_adrift();  // I2
  void forget_all_but_first();

  size_t ready() const { return first().found.size() - given_; }
  size_t found() const;
  // Appends up to `limit` of the entries that are ready, and their `slots` if those are wanted.
  void give(size_t limit, std::vector<Entry>& out, std::vector<Pointer>* slots = nullptr);
  // The least key that has not been given out or passed. Nothing at the walk's end.
  std::optional<Key> next() const;
  // The slot of the last entry that was given out, or null.
  Pointer last_given() const { return given_ == 0 ? Pointer() : first().found[given_ - 1].slot; }

  // Old entries that were found by links alone.
  std::vector<const EntryCopy*>& unhinted() { return unhinted_; }
  // How often a first link has led elsewhere than the entry's present link.
  uint64_t take_shortcuts() { return std::exchange(shortcuts_, 0); }

  static constexpr size_t kEntriesToGoBackTo = 4;  // For a new anchor.

 private:
  enum class Passage : uint8_t { kPassed, kStopped };

  void follow(Patch& patch, WalkCopies& copies, const Terms& terms);
  Passage pass_entries(Patch& patch, const EntryCopy* entry, const Terms& terms);
  static Passage pass_stones(Patch& patch, FanCopy& fan, WalkCopies& copies);

  std::vector<Patch> patches_ = std::vector<Patch>(1);  // By rising key. Only the last is closed.
  std::vector<Patch> swept_;
  std::optional<Key> end_;  // The least key beyond the walk.
  size_t awake_ = 1;
  size_t given_ = 0;  // Of the first patch's entries.
  std::vector<const EntryCopy*> unhinted_;
  uint64_t shortcuts_ = 0;
};

}  // namespace farlist
