// The nodes of one list in a Still: which of them are present, and how they are to be linked.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "mending/plan.h"

namespace farlist {

// A head, an entry or a stone, as it is to become.
struct Piece {
  // Its place in its list. A stone sorts before an entry with its key (S1).
  using Rank = std::pair<Key, bool>;

  bool is_entry() const { return slot.owner.kind() == Owner::kEntry; }
  bool is_head() const { return !slot.self.is_stone() && !is_entry(); }
  Rank rank() const { return {slot.key, !slot.self.is_stone()}; }
  // Gives the link a value that is newer than either copy's.
  void point_to(Pointer target, Link::Mark mark = Link::kUnmarked);
  void remove() {
    if (!slot.link.marked()) point_to(slot.link.target(), Link::kAnonymous);
  }

  Slot slot;
  Link as_read;  // On the mirror. The primary's is in the slot's witness.
  bool is_doubtful = false;
  bool is_new = false;
  bool is_overwritten = false;  // A new piece has its slot.
  bool was_linked = false;      // At some time, for certain.
  bool is_present = false;
};

// All pieces, by the pointers that lead to them.
class Pieces {
 public:
  explicit Pieces(std::vector<Standing> homes) : homes_(std::move(homes)) {}

  // It takes the place of any other in its slot.
  Piece& add(const Slot& slot);
  // Whatever is in the slot, or is that stone. Null if nothing is.
  Piece* in(Pointer place) const;
  std::deque<Piece>& all() { return all_; }
  // A wrong link can name a home that does not exist, which has nothing.
  Standing standing(Pointer place) const {
    return place.home() < homes_.size() ? homes_[place.home()] : Standing::kSound;
  }

 private:
  std::vector<Standing> homes_;
  std::deque<Piece> all_;
  absl::flat_hash_map<uint64_t, Piece*> by_place_;
};

class ListChain {
 public:
  // Decides which of the `members`, the entries and stones with the list's id, are present (AC2,
  // AC3). The head is null if its home is lost.
  ListChain(const Pieces& pieces, List list, Piece* head, std::vector<Piece*> members);

  // By rank. `relink` leaves out those that are no longer `is_present`.
  const std::vector<Piece*>& present() const { return present_; }
  // Whether the link of a sound node passes over that place.
  bool proves_absence(const Piece::Rank& rank) const;
  // Whether the link that passes that place leads into a lost home.
  bool is_cut_at(const Piece::Rank& rank) const;
  void add(Piece& entry);

  // Links each present node to the next, and marks the others (AC4).
  void relink();

 private:
  // Between two ranks, both excluded. A list's head and its end have none.
  struct Span {
    std::optional<Piece::Rank> after;
    std::optional<Piece::Rank> before;
  };

  Piece* next_after(const Piece& node) const;
  void find_linked_stones();
  void find_linked_entries();
  void find_empty_spans();
  void choose_among_equals();
  // The place in a lost home to which its link leads, past nodes that are not present, or null.
  Pointer loss_behind(const Piece& node) const;

  const Pieces& pieces_;
  List list_;
  Piece* head_;
  std::vector<Piece*> members_;
  std::vector<Piece*> present_;
  std::vector<Piece*> added_;
  std::vector<Span> empty_spans_;  // Ascending.
};

}  // namespace farlist
