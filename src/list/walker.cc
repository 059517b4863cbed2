#include "list/walker.h"

#include <algorithm>

#include "index/page_access.h"

namespace farlist {
namespace {

constexpr size_t kMostLeaves = 96;
constexpr size_t kFewHintsInLeaf = Page::capacity(0) / 4;
constexpr size_t kFewLeavesInBranch = Page::capacity(1) * 2 / 5;
// Fewer entries than this are reached sooner by their links.
constexpr size_t kLeastWorthHints = 3;
constexpr size_t kSpareHints = 8;
constexpr int kMostGapRounds = 64;
constexpr int kGapRoundsBeforeHints = 5;
constexpr size_t kMostToCatchUp = 400;
constexpr size_t kBatchWhenSlow = 64;  // For a client that did not finish within its era.
constexpr size_t kMostSpareBuffers = 4;

const Slot* first_from(std::span<const Slot> slots, const Key& key) {
  const Slot* best = nullptr;
  for (const Slot& slot : slots) {
    if (slot.key >= key && (best == nullptr || slot.key < best->key)) best = &slot;
  }
  return best;
}

}  // namespace

Task<Result<std::optional<Key>>> Walker::scan(Attempt attempt, List list, Key from, size_t limit,
                                              std::vector<Entry>& out) {
  if (limit == 0) co_return from;
  if (spare_.empty()) spare_.push_back(std::make_unique<Copies>());
  std::unique_ptr<Copies> copies = std::move(spare_.back());
  spare_.pop_back();
  copies->list = list;
  copies->from = from;
  copies->limit = attempt.operation().expiries != 0 ? std::min(limit, kBatchWhenSlow) : limit;

  const size_t before = out.size();
  const Step<bool> list_ended = co_await attempt.run(read_batch(attempt, *copies, out));
  if (spare_.size() < kMostSpareBuffers) spare_.push_back(std::move(copies));
  // If the attempt was interrupted after it had delivered entries, those are returned as a short
  // batch.
  if (!list_ended && out.size() == before) co_await attempt.interrupt(list_ended.error());
  if (list_ended && *list_ended) co_return std::nullopt;
  co_return out.back().key.successor();
}

Task<bool> Walker::read_batch(Attempt attempt, Copies& copies, std::vector<Entry>& out) {
  copies.hinted_until = Key::max();
  copies.leaves.clear();
  copies.slots.clear();
  copies.by_pointer.erase(copies.by_pointer.begin(), copies.by_pointer.end());  // Keeps its table.
  copies.targets.clear();
  copies.unhinted.clear();
  if (copies.limit >= kLeastWorthHints && search_.may_use_index(attempt, copies.list)) {
    copies.hinted_until = co_await read_by_hints(attempt, copies, copies.from, copies.limit);
  }

  Position at(copies.list, copies.from, Position::Goal::kFirstLive);
  if (const Slot* start = last_before(copies.slots, copies.from)) at.seen.push_back(*start);
  if (const Slot* next = first_from(copies.slots, copies.from)) at.seen.push_back(*next);
  const Cursor& cursor = cursor_of(copies.list);
  uint64_t& progress = attempt.operation().progress;
  if (progress == 0 && cursor.key.successor() == copies.from) progress = cursor.slot.bits();
  co_await list_.find(attempt, at);
  search_.end(attempt, at);
  if (at.next()) {
    copies.by_pointer[at.next().bits()] = copies.slots.size();
    copies.slots.push_back(*at.copy_of(at.next()));
  }

  const bool list_ended = co_await follow(attempt, copies, at.next(), out);
  if (copies.unhinted.size() >= (copies.leaves.empty() ? kSpareHints : 1)) {
    index_.restore(attempt.era(), std::move(copies.unhinted));
  }
  co_return list_ended;
}

// Adds copies of about `limit` hinted entries from `from` on. Gives the key up to which they go.
Task<Key> Walker::read_by_hints(Attempt attempt, Copies& copies, Key from, size_t limit) {
  co_await read_leaves(attempt, copies, from, limit);
  const Key hinted_until = choose_hints(copies, from, limit);

  std::vector<Slot>& slots = copies.slots;
  const size_t first = slots.size();
  slots.resize(first + copies.sources.size());
  for (size_t i = first; const Copies::Source& source : copies.sources)
    slots[i++].self = source.slot;
  Round round(attempt);
  read_hinted(round, std::span(slots).subspan(first));
  co_await round.run();

  // A copy whose link is not decided is left out, and read again if a link leads to it.
  size_t kept = first;
  for (size_t i = first; const Copies::Source& source : copies.sources) {
    const Slot& slot = slots[i++];
    if (!slot.is_linked_in(copies.list) || !slot.claim.held()) {
      Index::erase_if_dead(attempt, copies.list, copies.leaves[source.leaf].cell_ref(source.cell),
                           slot);
    } else if (slot.witnessed() && slot.decided() &&
               copies.by_pointer.emplace(slot.self.bits(), kept).second) {
      if (++kept != i) slots[kept - 1] = slot;
    }
  }
  slots.resize(kept);
  co_return hinted_until;
}

// One round trip for the branches, if the cache knows them, and one for all their leaves.
Task<> Walker::read_leaves(Attempt attempt, Copies& copies, Key first, size_t limit) {
  Tree& tree = index_.tree();
  const auto is_one_leaf = [&] {
    return tree.root(copies.list).page() && tree.root(copies.list).level() == 0;
  };
  std::vector<Page>& leaves = copies.leaves;
  leaves.clear();
  const size_t wanted = std::min(kMostLeaves, 2 + limit / kFewHintsInLeaf);
  for (std::optional<Key> from = first; from && leaves.size() < wanted && !is_one_leaf();) {
    const size_t branches = 1 + (wanted - leaves.size()) / kFewLeavesInBranch;
    co_await tree.fetch_branches(attempt, copies.list, *from, branches, copies.branches);
    if (copies.branches.empty()) break;
    for (const Page& branch : copies.branches) {
      for (const uint32_t index : branch.sorted()) {
        const Child child = *branch.child(index);
        if (child.high >= *from && leaves.size() < wanted) leaves.emplace_back().self = child.page;
      }
    }
    from = copies.branches.back().high.successor();
  }
  if (leaves.empty() && is_one_leaf()) {
    const bool found = co_await tree.fetch(attempt, copies.list, 0, first, leaves.emplace_back());
    if (!found) leaves.clear();
    co_return;
  }
  Round round(attempt);
  for (Page& leaf : leaves) read_page(round, leaf);
  co_await round.run();
}

Key Walker::choose_hints(Copies& copies, const Key& from, size_t limit) {
  std::vector<Copies::Source>& sources = copies.sources;
  sources.clear();
  const KeyPrefix first = prefix_of(from);
  Key hinted_until = Key::max();
  size_t ahead = 0;
  for (size_t i = 0; i < copies.leaves.size(); ++i) {
    const Page& leaf = copies.leaves[i];
    if (!leaf.is(copies.list, 0)) continue;
    auto ungrouped = static_cast<ptrdiff_t>(sources.size());
    for_each_bit(leaf.occupied(), [&](uint32_t cell) {
      const Hint hint = leaf.hint(cell);
      if (!copies.slots.empty() && copies.find(hint.slot()) != nullptr) return;
      sources.push_back({hint.slot(), static_cast<uint16_t>(i), static_cast<uint8_t>(cell)});
      ahead += static_cast<size_t>(hint.prefix() >= first);
    });
    // A leaf's entries are in few homes, and those of one home can share a chain.
    while (ungrouped < std::ssize(sources)) {
      const auto in_home = [home = sources[ungrouped].slot.home()](const Copies::Source& source) {
        return source.slot.home() == home;
      };
      ungrouped =
          std::partition(sources.begin() + ungrouped, sources.end(), in_home) - sources.begin();
    }
    hinted_until = leaf.high;
    if (ahead > kSpareHints && ahead - kSpareHints >= limit) break;
  }
  return hinted_until;
}

const Slot* Walker::Copies::find(Pointer slot) const {
  const auto found = by_pointer.find(slot.bits());
  return found == by_pointer.end() ? nullptr : &slots[found->second];
}

const Slot* Walker::Copies::after(const Slot& slot) const {
  constexpr size_t kSlotsAhead = 64;  // A leaf's entries are together, in no order.
  const size_t index = &slot - slots.data();
  if (index + kSlotsAhead < slots.size()) __builtin_prefetch(&slots[index + kSlotsAhead]);
  const bool known = index < targets.size() && targets[index] != kUnknown;
  return known ? &slots[targets[index]] : find(slot.link.target());
}

// `at` is the first entry to deliver.
Task<bool> Walker::follow(Attempt attempt, Copies& copies, Pointer at, std::vector<Entry>& out) {
  size_t delivered = 0;
  for (int gap_rounds = 0; at;) {
    Pointer last;
    for (const Slot* slot = copies.find(at); slot != nullptr && delivered != copies.limit;
         slot = copies.after(*slot)) {
      at = slot->link.target();
      if (slot->link.marked()) continue;
      out.push_back({slot->key, slot->value});
      last = slot->self;
      ++delivered;
    }
    if (!at) break;
    const Key reached = out.back().key;
    if (last) cursor_of(copies.list) = {reached, last};
    if (delivered == copies.limit || reached >= copies.hinted_until) co_return false;
    if (++gap_rounds > kMostGapRounds) co_return false;
    if (gap_rounds % kGapRoundsBeforeHints == 0 && !copies.leaves.empty()) {
      // Inserts can extend a busy price level faster than a walk follows links, so the walk asks
      // the index again. A fresh hint leads to the level's last entry, whose link leads on to the
      // next level.
      const size_t limit = std::min(kMostToCatchUp, copies.limit - delivered);
      co_await read_by_hints(attempt, copies, reached, limit);
    } else {
      co_await fill_gaps(attempt, copies, at, reached);
    }
  }
  co_return true;
}

// Reads `needed`, an entry that a link leads to and no hint did. The same round trip reads the
// missing targets of the other links that the walk has yet to follow.
Task<> Walker::fill_gaps(Attempt attempt, Copies& copies, Pointer needed, Key reached) {
  std::vector<Slot>& slots = copies.slots;
  const size_t first = slots.size();
  const auto want = [&](Pointer slot) {
    const auto [entry, is_new] = copies.by_pointer.emplace(slot.bits(), slots.size());
    if (is_new) slots.push_back({.self = slot});
    return entry->second;
  };
  want(needed);
  for (size_t i = copies.targets.size(); i < first; ++i) {
    copies.targets.push_back(Copies::kUnknown);
    const Link link = slots[i].link;
    if (link.marked()) continue;  // If only a hint led to it, it may have left long ago (I2).
    if (slots[i].key <= reached || slots[i].key >= copies.hinted_until) continue;
    if (!link.target() || memory_.homes().lost(link.target().home())) continue;
    copies.targets.back() = want(link.target());
  }

  Round round(attempt);
  for (size_t i = first; i < slots.size(); ++i) read_slot(round, slots[i]);
  co_await round.run();
  ++memory_.stats().hops;
  for (size_t i = first; i < slots.size(); ++i) {
    Slot& slot = slots[i];
    FARLIST_CHECK(slot.intact() && slot.witnessed() && slot.owner.list() == copies.list);
    if (!slot.decided()) co_await finish_link(round, slot);
    if (!slot.link.marked() && slot.key <= copies.hinted_until &&
        index_.lacks_hint_for_long(slot)) {
      copies.unhinted.push_back(slot);
    }
  }
}

}  // namespace farlist
