#include "mending/chain.h"

#include <algorithm>

#include "index/sightings.h"

namespace farlist {
namespace {

uint64_t place_of(Pointer node) {
  return node.is_stone() ? node.bits() : Pointer::to_block(node.block(), 0).bits();
}

// A replaced entry is marked, and leads to one with the same key.
bool may_follow(const Piece& node, const Piece& next) {
  return node.is_head() || node.rank() < next.rank() ||
         (node.rank() == next.rank() && node.as_read.marked() && next.is_entry());
}

}  // namespace

void Piece::point_to(Pointer target, Link::Mark mark) {
  const Link on_primary(slot.witness.word);
  const bool is_behind = on_primary.version() == as_read.pointing_to(target).version();
  slot.link = (is_behind ? on_primary : as_read).pointing_to(target, mark);
}

Piece& Pieces::add(const Slot& slot) {
  Piece& piece = all_.emplace_back(Piece{slot, slot.link});
  piece.is_doubtful = standing(slot.self) == Standing::kDoubtful;
  Piece* const earlier = std::exchange(by_place_[place_of(slot.self)], &piece);
  if (earlier != nullptr) {
    FARLIST_CHECK(earlier->is_doubtful);
    earlier->is_overwritten = true;
    earlier->is_present = false;
  }
  return piece;
}

Piece* Pieces::in(Pointer place) const {
  const auto found = by_place_.find(place_of(place));
  return found != by_place_.end() ? found->second : nullptr;
}

ListChain::ListChain(const Pieces& pieces, List list, Piece* head, std::vector<Piece*> members)
    : pieces_(pieces), list_(list), head_(head), members_(std::move(members)) {
  std::erase_if(members_, std::mem_fn(&Piece::is_overwritten));
  find_linked_stones();
  find_linked_entries();
  find_empty_spans();
  for (Piece* member : members_) {
    const bool is_refuted = member->is_doubtful && proves_absence(member->rank());
    member->is_present = member->was_linked && !member->slot.link.marked() && !is_refuted;
    if (member->is_present) present_.push_back(member);
  }
  choose_among_equals();
}

// Null unless the link leads to a node that can follow it in this list (H5).
Piece* ListChain::next_after(const Piece& node) const {
  const Pointer target = node.as_read.target();
  Piece* const next = target ? pieces_.in(target) : nullptr;
  if (next == nullptr || next->is_head() || next->slot.self != target) return nullptr;
  return next->slot.owner.list().id == list_.id && may_follow(node, *next) ? next : nullptr;
}

// A pointer to a stone has no generation, so it proves nothing. A fan without its linked bit counts
// from its first stone that has ever changed, but for a mark, which may be an earlier plan's.
// Requires that each fan's stones are in order.
void ListChain::find_linked_stones() {
  bool has_changed = false;
  for (Piece* stone : members_) {
    const Slot& slot = stone->slot;
    if (!slot.self.is_stone()) continue;
    if (slot.self.stone() == 0) has_changed = false;
    has_changed |= slot.link.version() > (slot.link.marked() ? 1 : 0);
    stone->was_linked =
        slot.owner.linked() ? slot.self.stone() >= slot.owner.first_stone() : has_changed;
  }
}

void ListChain::find_linked_entries() {
  std::vector<const Piece*> due;
  if (head_ != nullptr) due.push_back(head_);
  for (Piece* member : members_) {
    // The id was then that of an earlier list (X5).
    const bool predates_head =
        member->is_doubtful && head_ != nullptr &&
        member->slot.claim.era() + Sightings::kEras < head_->slot.claim.era();
    if (member->is_entry()) member->was_linked = member->slot.owner.linked();
    if (predates_head) {
      member->was_linked = false;
    } else if (member->was_linked || !member->is_entry()) {
      due.push_back(member);
    }
  }
  while (!due.empty()) {
    Piece* const next = next_after(*due.back());
    due.pop_back();
    if (next != nullptr && next->is_entry() && !std::exchange(next->was_linked, true)) {
      due.push_back(next);
    }
  }
}

// A marked link never changes, so even a doubtful entry has its true one.
void ListChain::find_empty_spans() {
  const auto add_span = [this](const Piece& first) {
    const std::optional after = first.is_head() ? std::nullopt : std::optional(first.rank());
    const Piece* last = &first;
    for (size_t steps = 0; steps <= members_.size(); ++steps) {
      if (!last->as_read.target()) return empty_spans_.push_back({after, std::nullopt});
      const Piece* const next = next_after(*last);
      if (next == nullptr || (next->is_doubtful && !next->is_entry())) break;
      last = next;
      if (!last->as_read.marked()) break;
    }
    if (last != &first) empty_spans_.push_back({after, last->rank()});
  };
  if (head_ != nullptr && !head_->is_doubtful) add_span(*head_);
  for (const Piece* member : members_) {
    const bool is_in_list =
        member->was_linked && member->slot.owner.linked() && !member->slot.link.marked();
    if (is_in_list && !member->is_doubtful) add_span(*member);
  }
  std::ranges::sort(empty_spans_, {}, &Span::after);
}

bool ListChain::proves_absence(const Piece::Rank& rank) const {
  const auto later = std::ranges::lower_bound(empty_spans_, std::optional(rank), {}, &Span::after);
  if (later == empty_spans_.begin()) return false;
  const Span& span = *std::prev(later);
  return !span.before || rank < *span.before;
}

// Of two nodes with one key, one was removed after its copy had fallen behind.
void ListChain::choose_among_equals() {
  std::ranges::sort(present_, {}, [](const Piece* node) {
    return std::tuple(node->rank(), node->is_doubtful, ~node->slot.claim.era(),
                      node->slot.self.bits());
  });
  for (size_t i = 1; i < present_.size(); ++i) {
    present_[i]->is_present = present_[i]->rank() != present_[i - 1]->rank();
  }
  std::erase_if(present_, std::not_fn(&Piece::is_present));
}

bool ListChain::is_cut_at(const Piece::Rank& rank) const {
  auto after = std::ranges::lower_bound(present_, rank, {}, &Piece::rank);
  while (after != present_.begin() && !(*std::prev(after))->is_present) --after;
  const Piece* const before = after != present_.begin() ? *std::prev(after) : head_;
  return before == nullptr || loss_behind(*before);
}

void ListChain::add(Piece& entry) {
  entry.was_linked = entry.is_present = true;
  added_.push_back(&entry);
}

Pointer ListChain::loss_behind(const Piece& node) const {
  const Piece* last = &node;
  for (size_t steps = 0; steps <= members_.size(); ++steps) {
    const Pointer target = last->as_read.target();
    if (target && pieces_.standing(target) == Standing::kLost) return target;
    last = next_after(*last);
    if (last == nullptr || last->is_present) break;
  }
  return {};
}

// No marked node stays in the list. A client may have unlinked it already and be about to retire
// it, or remember it as the first of a run whose others are present again.
void ListChain::relink() {
  present_.insert(present_.end(), added_.begin(), added_.end());
  std::erase_if(present_, std::not_fn(&Piece::is_present));
  std::ranges::sort(present_, {}, &Piece::rank);
  const auto link = [this](Piece& node, size_t next) {
    Pointer wanted = loss_behind(node);  // The list must then go on answering `lost`.
    if (!wanted && next < present_.size()) wanted = present_[next]->slot.self;
    // If the copies differ, a failover could bring the other value back.
    if (node.as_read.target() != wanted || node.slot.witness.word != node.as_read.word()) {
      node.point_to(wanted);
    }
  };
  if (head_ != nullptr) link(*head_, 0);
  for (size_t i = 0; i < present_.size(); ++i) link(*present_[i], i + 1);

  // Or a hint could lead a client to one of these. An entry that may never have been linked must
  // stay unmarked, since a mark would tell its author that it was (K3).
  for (Piece* member : members_) {
    const Slot& slot = member->slot;
    const bool may_be_used = member->was_linked || slot.owner.linked() || !member->is_entry();
    const bool is_spare =
        slot.self.is_stone() && slot.owner.linked() && slot.self.stone() < slot.owner.first_stone();
    if (!member->is_present && may_be_used && !is_spare) member->remove();
  }
}

}  // namespace farlist
