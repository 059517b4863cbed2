#include "list/walker.h"

#include <algorithm>

#include "base/check.h"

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
constexpr size_t kMostSpareStretches = 4;

const Slot* first_from(std::span<const Slot> slots, const Key& key) {
  const Slot* best = nullptr;
  for (const Slot& slot : slots) {
    if (slot.key >= key && (best == nullptr || slot.key < best->key)) best = &slot;
  }
  return best;
}

}  // namespace

Task<Result<std::optional<Key>>> Walker::scan(Op& op, List list, Key from, size_t limit,
                                              std::vector<Entry>& out) {
  if (limit == 0) co_return from;
  if (spare_.empty()) spare_.push_back(std::make_unique<Stretch>());
  std::unique_ptr<Stretch> stretch = std::move(spare_.back());
  spare_.pop_back();
  stretch->list = list;
  stretch->from = from;
  stretch->limit = limit;

  const size_t before = out.size();
  Search search(memory_, index_, op, list, from);
  const Bookmark& bookmark = bookmark_of(list);
  if (bookmark.key.successor() == from) search.resume_from(bookmark.slot);
  End end = co_await attempt(search, *stretch, out);
  while (end == End::kInterrupted && out.size() == before) {
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return tl::unexpected(ready.error());
    search.reset();
    if (op.expiries != 0) stretch->limit = std::min(limit, kBatchWhenSlow);
    end = co_await attempt(search, *stretch, out);
  }
  if (spare_.size() < kMostSpareStretches) spare_.push_back(std::move(stretch));
  if (end == End::kOfList) co_return std::nullopt;
  co_return out.back().key.successor();
}

Task<Walker::End> Walker::attempt(Search& search, Stretch& stretch, std::vector<Entry>& out) {
  Op& op = search.op();
  stretch.horizon = Key::max();
  stretch.leaves.clear();
  stretch.slots.clear();
  stretch.trusted.erase(stretch.trusted.begin(), stretch.trusted.end());  // Keeps its table.
  stretch.targets.clear();
  stretch.unhinted.clear();
  if (stretch.limit >= kLeastWorthHints && !op.shuns_hints()) {
    const std::optional<Key> horizon = co_await prefetch(op, stretch, stretch.from, stretch.limit);
    if (!horizon) co_return End::kInterrupted;
    stretch.horizon = *horizon;
  }

  if (const Slot* start = last_before(stretch.slots, stretch.from)) search.know(*start);
  if (const Slot* next = first_from(stretch.slots, stretch.from)) search.know(*next);
  if (!co_await search.run()) co_return End::kInterrupted;
  if (search.next()) {
    stretch.trusted[search.next().bits()] = stretch.slots.size();
    stretch.slots.push_back(search.next_slot());
  }
  stretch.last = {};
  const End end = co_await follow(op, stretch, search.next(), out);
  if (stretch.last) bookmark_of(stretch.list) = {out.back().key, stretch.last};
  if (stretch.unhinted.size() >= (stretch.leaves.empty() ? kSpareHints : 1)) {
    index_.restore(op.era, std::move(stretch.unhinted));
  }
  co_return end;
}

// Adds copies of about `limit` hinted entries from `from` on. Gives the key up to which they go.
Task<std::optional<Key>> Walker::prefetch(Op& op, Stretch& stretch, Key from, size_t limit) {
  if (!co_await read_leaves(op, stretch, from, limit)) co_return std::nullopt;
  const Key horizon = choose_hints(stretch, from, limit);
  if (!co_await read_hinted_slots(op, stretch)) co_return std::nullopt;
  co_return horizon;
}

// One round trip for the branches, if the cache knows them, and one for all their leaves.
Task<bool> Walker::read_leaves(Op& op, Stretch& stretch, Key first, size_t limit) {
  std::vector<Page>& leaves = stretch.leaves;
  leaves.clear();
  const size_t wanted = std::min(kMostLeaves, 2 + limit / kFewHintsInLeaf);
  for (std::optional<Key> from = first;
       from && leaves.size() < wanted && !tree_.is_one_leaf(stretch.list);) {
    const size_t branches = 1 + (wanted - leaves.size()) / kFewLeavesInBranch;
    if (!co_await tree_.fetch_branches(op, stretch.list, *from, branches, stretch.branches)) {
      co_return false;
    }
    if (stretch.branches.empty()) break;
    for (const Page& branch : stretch.branches) {
      for (const uint32_t index : branch.sorted()) {
        const Child child = *branch.child(index);
        if (child.high >= *from && leaves.size() < wanted) leaves.emplace_back().self = child.page;
      }
    }
    from = stretch.branches.back().high.successor();
  }
  if (leaves.empty() && tree_.is_one_leaf(stretch.list)) {
    const Lookup lookup = co_await tree_.fetch(op, stretch.list, 0, first, leaves.emplace_back());
    if (lookup != Lookup::kFound) leaves.clear();
    co_return lookup != Lookup::kInterrupted;
  }
  Round round(memory_, op);
  for (Page& leaf : leaves) tree_.read_page(round, leaf);
  co_return co_await round.run();
}

Key Walker::choose_hints(Stretch& stretch, const Key& from, size_t limit) {
  stretch.sources.clear();
  const KeyPrefix first = prefix_of(from);
  Key horizon = Key::max();
  size_t ahead = 0;
  for (size_t i = 0; i < stretch.leaves.size(); ++i) {
    const Page& leaf = stretch.leaves[i];
    if (!leaf.is(stretch.list, 0)) continue;
    for_each_bit(leaf.occupied(), [&](uint32_t cell) {
      if (!stretch.slots.empty() && stretch.find(leaf.hint(cell).slot()) != nullptr) return;
      stretch.sources.push_back({static_cast<uint16_t>(i), static_cast<uint8_t>(cell)});
      ahead += static_cast<size_t>(leaf.hint(cell).prefix() >= first);
    });
    horizon = leaf.high;
    if (ahead > kSpareHints && ahead - kSpareHints >= limit) break;
  }
  return horizon;
}

Task<bool> Walker::read_hinted_slots(Op& op, Stretch& stretch) {
  std::vector<Slot>& slots = stretch.slots;
  const size_t first = slots.size();
  slots.resize(first + stretch.sources.size());
  Round round(memory_, op);
  for (size_t i = first; const auto [leaf, cell] : stretch.sources) {
    slots[i].self = stretch.leaves[leaf].hint(cell).slot();
    read_hinted(memory_, round, slots[i++]);
  }
  if (!co_await round.run()) co_return false;

  size_t kept = first;
  for (size_t i = first; const auto [leaf, cell] : stretch.sources) {
    const Slot& slot = slots[i++];
    if (!slot.is_linked_in(stretch.list) || !slot.claim.held()) {
      index_.drop_if_dead(op, stretch.leaves[leaf], cell, slot);
    } else if (stretch.trusted.emplace(slot.self.bits(), kept).second) {
      slots[kept++] = slot;
    }
  }
  slots.resize(kept);
  co_return true;
}

const Slot* Walker::Stretch::find(Pointer slot) const {
  const auto found = trusted.find(slot.bits());
  return found == trusted.end() ? nullptr : &slots[found->second];
}

const Slot* Walker::Stretch::after(const Slot& slot) const {
  constexpr size_t kSlotsAhead = 64;  // A leaf's entries are together, in no order.
  const size_t index = &slot - slots.data();
  if (index + kSlotsAhead < slots.size()) __builtin_prefetch(&slots[index + kSlotsAhead]);
  const bool known = index < targets.size() && targets[index] != kUnknown;
  return known ? &slots[targets[index]] : find(slot.link.target());
}

// `at` is the first entry to deliver.
Task<Walker::End> Walker::follow(Op& op, Stretch& stretch, Pointer at, std::vector<Entry>& out) {
  size_t delivered = 0;
  for (int gap_rounds = 0; at;) {
    for (const Slot* slot = stretch.find(at); slot != nullptr && delivered != stretch.limit;
         slot = stretch.after(*slot)) {
      at = slot->link.target();
      if (slot->link.marked()) continue;
      out.push_back({slot->key, slot->value});
      stretch.last = slot->self;
      ++delivered;
    }
    if (!at) break;
    if (delivered == stretch.limit) co_return End::kOfBatch;
    const Key reached = out.back().key;
    if (reached >= stretch.horizon || ++gap_rounds > kMostGapRounds) co_return End::kOfBatch;
    if (gap_rounds % kGapRoundsBeforeHints == 0 && !stretch.leaves.empty()) {
      // The end of a busy price level recedes faster than links can be followed. A fresh hint lands
      // at the very end, and a copy whose link leads on to the next level ends the chase for good.
      const size_t limit = std::min(kMostToCatchUp, stretch.limit - delivered);
      const std::optional<Key> horizon = co_await prefetch(op, stretch, reached, limit);
      if (!horizon) co_return End::kInterrupted;
    } else if (!co_await fill_gaps(op, stretch, at, reached)) {
      co_return End::kInterrupted;
    }
  }
  co_return End::kOfList;
}

// The chain has left the copies. One round trip reads its next entry, and that of every other gap.
Task<bool> Walker::fill_gaps(Op& op, Stretch& stretch, Pointer needed, const Key& reached) {
  std::vector<Slot>& slots = stretch.slots;
  const size_t first = slots.size();
  const auto want = [&](Pointer slot) {
    const auto [entry, is_new] = stretch.trusted.emplace(slot.bits(), slots.size());
    if (is_new) slots.push_back({.self = slot});
    return entry->second;
  };
  want(needed);
  for (size_t i = stretch.targets.size(); i < first; ++i) {
    stretch.targets.push_back(Stretch::kUnknown);
    const Link link = slots[i].link;
    if (link.marked()) continue;  // If only a hint led to it, it may have left long ago (I2).
    if (slots[i].key <= reached || slots[i].key >= stretch.horizon) continue;
    if (!link.target() || memory_.homes().lost(link.target().home())) continue;
    stretch.targets.back() = want(link.target());
  }

  Round round(memory_, op);
  for (size_t i = first; i < slots.size(); ++i) read_slot(round, slots[i]);
  if (!co_await round.run()) co_return false;
  ++memory_.stats().hops;
  for (const Slot& slot : std::span(slots).subspan(first)) {
    FARLIST_CHECK(slot.intact() && slot.owner.list() == stretch.list);
    if (!slot.link.marked() && slot.key <= stretch.horizon && index_.overdue(slot)) {
      stretch.unhinted.push_back(slot);
    }
  }
  co_return true;
}

}  // namespace farlist
