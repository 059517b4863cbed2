// The first step of a walk's batch: reading the leaves of the index that cover it, and choosing the
// hints that are worth following. No answer depends on anything here (H1).
#pragma once

#include <span>
#include <vector>

#include "list/search.h"

namespace farlist {

// How much is to be read.
struct Extent {
  size_t wanted = 0;  // So many entries are of use, and it is worth reading spare leaves for them.
  size_t most = 0;    // But no more than about so many are read at once.

  size_t entries() const { return std::min(wanted, most); }
};

class WalkHints {
 public:
  // Some of the hints that are followed are stale, or lie before the batch.
  static constexpr size_t kSpareHints = 8;
  // Nearly every leaf has so many.
  static constexpr size_t kFewHintsInLeaf = Page::capacity(0) / 4;

  // A hint, and where it was found.
  struct Source {
    Pointer slot;
    uint16_t leaf;
    uint8_t cell;
  };

  WalkHints(Tree& tree, Search& search) : tree_(tree), search_(search) {}

  void clear(List list);
  // Reads the leaves from `from` on, and chooses their hints. It takes one round trip for the
  // leaves, which also reads `head` unless that is null, and up to one for each level above them.
  Task<> read(Attempt attempt, Key from, Extent extent, Slot* head);
  // The same for a walk that has stalled at `from`. The leaves are listed by the branches above, so
  // the cause may be a page that its parent lacks. This finds such a page, and tells the parent.
  Task<> read_after_stall(Attempt attempt, Key from, Extent extent);

  // What the last `read` chose. Entries of one home are mostly adjacent, and can share a chain.
  std::span<const Source> entries() const { return entries_; }
  std::span<const Source> fans() const { return fans_; }
  Hint hint(const Source& source) const { return leaves_[source.leaf].hint(source.cell); }
  CellRef cell(const Source& source) const { return leaves_[source.leaf].cell_ref(source.cell); }

  bool found_index() const { return !leaves_.empty(); }
  // The greatest key that the leaves have covered. Without an index it is the greatest of all.
  Key horizon() const { return horizon_.value_or(Key::max()); }
  // Whether every hint up to there was chosen.
  bool complete() const { return complete_; }

 private:
  Task<> list_from_root(Attempt attempt, Key from, size_t count);
  Task<> list_from_cache(Attempt attempt, Key from, size_t count);
  Task<> check_guess(Attempt attempt, Key from, bool knows_root);
  bool is_one_leaf() const { return tree_.root(list_).page() && tree_.root(list_).level() == 0; }

  void choose(const Key& from, size_t entries);
  void choose_fans(const Key& from, size_t entries);
  void keep_nearest(std::vector<Source>& sources, const Key& from, size_t most);

  Tree& tree_;
  Search& search_;
  List list_;
  std::vector<Page> branches_;
  std::vector<Page> leaves_;
  std::vector<Source> entries_;
  std::vector<Source> fans_;
  std::optional<Key> horizon_;
  bool complete_ = true;
};

}  // namespace farlist
