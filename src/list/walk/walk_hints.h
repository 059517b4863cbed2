// A walk's use of the index. It goes through its list in *windows*: it lists the leaves that cover
// some thousands of entries, reads them, and asks for the nodes that their hints name. A leaf is
// read again while a gap lies in it, since the index of a busy list learns of new entries sooner
// than links lead to them. No answer depends on anything here (H1).
#pragma once

#include <span>
#include <vector>

#include "list/walk/walk_flights.h"
#include "list/walk/walk_patches.h"

namespace farlist {

// How much is to be read.
struct Extent {
  size_t wanted = 0;  // So many entries are of use, and it is worth reading spare leaves for them.
  size_t most = 0;    // But no more than about so many are read at once.
  bool is_eager = false;

  size_t entries() const { return std::min(wanted, most); }
};

class WalkHints {
 public:
  WalkHints(Memory& memory, Index& index, Flights& flights, Patches& patches)
      : memory_(memory), index_(index), tree_(index.tree()), flights_(flights), patches_(patches) {}

  // Leaves a window without an index, which reaches to the list's end.
  void clear(List list);
  // Lists the leaves from the first gap on, and no further than `to`. That takes up to one round
  // trip for each level above them. For a few entries it takes none, and *guesses* one leaf.
  Task<> open_window(Attempt attempt, Key to, Extent extent);
  // The greatest key that the window's leaves cover.
  const Key& horizon() const { return horizon_; }
  size_t leaves() const { return leaves_.size(); }
  bool awaits_first_leaves() const {
    return !has_taken_leaves_ && (guess_ != nullptr || !leaves_.empty());
  }
  // Whether only the first leaves can tell which of the later ones are wanted.
  bool may_have_spare_leaves() const;
  // Whether it has an index, and has left out none of the hints that it has read.
  bool is_whole() const { return !leaves_.empty() && is_whole_; }

  // Books the reads of a step: of the nodes that the leaves which have landed name, and of the
  // leaves that are due.
  void ask(LapNumber lap);
  void ask_for(Pointer node);
  void land(LeafCopy& leaf);

  bool has_guess_to_check() const { return guess_ != nullptr && guess_->has_landed; }
  // Looks for the right leaves if the guess was wrong. The head may just have told of the root.
  Task<> check_guess(Attempt attempt, bool knows_root);

  // Erases the hint, if any, that led to a node which is not in the list.
  void erase_hint(const EntryCopy& entry);
  void erase_hint_if_stale(const FanCopy& fan);
  // Stores hints for the entries that the patches have found without. It must precede the dropping
  // of the copies.
  void restore(Era era);

 private:
  struct ListedLeaf {
    Pointer page;
    Key high;
    uint8_t level = 0;      // A branch may be listed in place of its leaves, until it lands.
    LapNumber due_in = 0;   // kNever while it is being read.
    uint32_t patience = 0;  // Laps between two reads. Zero until the first has been taken.
    bool is_whole = false;  // All its hints were taken.
  };
  // A hint, and where it was found in the leaf in hand.
  struct Source {
    Pointer node;
    uint8_t cell;
  };
  // What one step may still ask for.
  struct Allowance {
    size_t entries;
    size_t fans;
  };
  static constexpr LapNumber kNever = ~LapNumber{0};

  Task<> list_from_root(Attempt attempt, Key from, Key to, size_t count);
  Task<> list_from_cache(Attempt attempt, Key from, Key to, size_t count);
  bool is_one_leaf() const { return tree_.root(list_).page() && tree_.root(list_).level() == 0; }
  std::vector<ListedLeaf>::iterator leaf_for(const Key& key);

  void take_leaves(LapNumber lap);
  void unfold(const Page& branch, std::vector<ListedLeaf>::iterator listed);
  void find_split(const Page& page);
  bool has_neighbour_in_window(const Page& page) const;
  void list_neighbour(const Page& page, std::vector<ListedLeaf>::iterator place);
  size_t take_hints(const LeafCopy& leaf, ListedLeaf& listed, Allowance& left);
  void keep_nearest(const Page& leaf, std::vector<Source>& sources, size_t most);
  size_t ask_for_entries(std::span<Source> sources, uint32_t leaf);
  bool ask_for_fan(Pointer stone, uint32_t leaf, uint8_t cell);
  void erase_cell_at(uint32_t leaf, uint8_t cell);

  Memory& memory_;
  Index& index_;
  Tree& tree_;
  Flights& flights_;
  Patches& patches_;
  List list_;
  Extent extent_;
  Key to_;
  Key horizon_ = Key::max();
  bool is_whole_ = true;
  bool may_restore_ = false;
  bool has_taken_leaves_ = false;
  size_t growth_ = 1;               // Of the allowance, since it has been too small.
  size_t reports_ = 0;              // Of pages that their parents lack.
  std::vector<ListedLeaf> leaves_;  // By rising key.
  LeafCopy* guess_ = nullptr;
  std::vector<LeafCopy*> landed_;
  std::vector<Page> branches_;
  std::vector<Source> entries_;
  std::vector<Source> fans_;
};

}  // namespace farlist
