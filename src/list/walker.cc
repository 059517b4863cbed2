#include "list/walker.h"

#include <algorithm>

#include "base/prefetch.h"
#include "index/page_access.h"

namespace farlist {
namespace {

constexpr size_t kMostLeaves = 96;
constexpr size_t kFewHintsInLeaf = Page::capacity(0) / 4;
constexpr size_t kFewLeavesInBranch = Page::capacity(1) * 2 / 5;
constexpr size_t kFewEntriesInFan = Slices::kCount / 12;
constexpr size_t kFewEmptyFans = 32;  // As a level that was busy until now has ahead of it.
constexpr size_t kSpareFans = 2;
constexpr size_t kSpareHints = 8;
constexpr int kMostGapRounds = 64;
constexpr int kGapRoundsBeforeHints = 5;
constexpr int kGapRoundsBeforeGivingUp = 4;
constexpr size_t kMoreHintsEachTime = 16;
constexpr size_t kMostToCatchUp = 4096;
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
  std::optional<Key> next = copies->reached;
  if (out.size() != before && out.back().key >= *next) next = out.back().key.successor();
  if (spare_.size() < kMostSpareBuffers) spare_.push_back(std::move(copies));
  // If the attempt was interrupted after it had made headway, that is returned as a short batch.
  if (!list_ended && next == from) co_await attempt.interrupt(list_ended.error());
  if (list_ended && *list_ended) co_return std::nullopt;
  co_return next;
}

void Walker::Copies::clear() {
  reached = from;
  hinted_until = Key::max();
  all_hints = true;
  head.reset();
  leaves.clear();
  slots.clear();
  by_pointer.erase(by_pointer.begin(), by_pointer.end());  // Keeps its table.
  targets.clear();
  fans.clear();
  fan_by_block.clear();
  fans_followed = 0;
  unhinted.clear();
}

Task<bool> Walker::read_batch(Attempt attempt, Copies& copies, std::vector<Entry>& out) {
  const Cursor& cursor = cursor_of(copies.list);
  uint64_t& progress = attempt.operation().progress;
  if (progress == 0 && cursor.key.successor() == copies.from) progress = cursor.slot.bits();
  // Cancels can take entries from the front faster than a walk follows their links. Then it begins
  // again, each time with more hints, until those reach an entry that is still there.
  for (size_t hints = copies.limit;; hints *= kMoreHintsEachTime) {
    copies.clear();
    if (search_.may_use_index(attempt, copies.list)) {
      copies.needs_head = copies.from == Key::min();
      if (copies.needs_head) copies.head = Slot{.self = head_of(copies.list)};
      co_await read_by_hints(attempt, copies, copies.from, hints);
    }
    Pointer first;
    if (copies.head) first = copies.head->link.target();
    if (!copies.head) first = co_await find_first_node(attempt, copies);

    const bool may_give_up = !copies.leaves.empty() && hints < kMostToCatchUp;
    const std::optional<bool> list_ended =
        co_await follow(attempt, copies, first, may_give_up, out);
    if (!list_ended) continue;
    if (copies.all_hints && copies.unhinted.size() >= (copies.leaves.empty() ? kSpareHints : 1)) {
      index_.restore(attempt.era(), std::move(copies.unhinted));
    }
    co_return *list_ended;
  }
}

// Searches for the first node that does not lie before the batch, starting from the copies.
Task<Pointer> Walker::find_first_node(Attempt attempt, Copies& copies) {
  Position at(copies.list, copies.from, Position::Goal::kGap);
  if (const Slot* start = last_before(copies.slots, copies.from)) at.seen.push_back(*start);
  if (const Slot* next = first_from(copies.slots, copies.from)) at.seen.push_back(*next);
  for (const std::unique_ptr<Fan>& fan : copies.fans) {
    const uint32_t beyond = fan->slices().count_up_to(copies.from);
    if (beyond <= fan->owner().first_stone()) continue;
    for (uint32_t i = beyond - 1; i < std::min(beyond + 1, Slices::kCount); ++i) {
      at.seen.push_back(fan->stone(i));
    }
  }
  co_await list_.find(attempt, at);
  search_.end(attempt, at);
  if (at.next() && !at.next().is_stone()) {
    copies.by_pointer[at.next().bits()] = copies.slots.size();
    copies.slots.push_back(*at.copy_of(at.next()));
  }
  co_return at.next();
}

// Adds copies of about `limit` hinted entries from `from` on, and of the fans among them.
Task<> Walker::read_by_hints(Attempt attempt, Copies& copies, Key from, size_t limit) {
  const bool begins_at_head = copies.needs_head;
  co_await read_leaves(attempt, copies, from, limit);
  choose_hints(copies, from, limit);

  std::vector<Slot>& slots = copies.slots;
  const size_t first = slots.size();
  slots.resize(first + copies.sources.size());
  for (size_t i = first; const Copies::Source& source : copies.sources) {
    slots[i++].self = source.slot;
  }
  std::vector<std::unique_ptr<Fan>> fans;
  for (const Copies::Source& source : copies.fan_sources) {
    if (could_be_stone(memory_, source.slot)) fans.push_back(std::make_unique<Fan>(source.slot));
  }
  // The list's first entry is often too young to have a hint, or has lost it to a cancel. And the
  // last batch or attempt may have come far beyond the nearest hint.
  const Pointer reached(first == 0 ? attempt.operation().progress : 0);
  const Pointer unhinted = begins_at_head ? copies.head->link.target() : reached;
  if (unhinted && !unhinted.is_stone() &&
      std::ranges::count(copies.sources, unhinted, &Copies::Source::slot) == 0) {
    slots.push_back({.self = unhinted});
  }
  Round round(attempt);
  read_hinted(round, std::span(slots).subspan(first));
  for (const std::unique_ptr<Fan>& fan : fans) round.read_array(*fan);
  co_await round.run();

  // A marked entry that lies before the list's first has been unlinked, and its hint left behind.
  const Slot* const front =
      begins_at_head && unhinted ? copy_of(std::span(slots).subspan(first), unhinted) : nullptr;
  const Key least = front != nullptr ? front->key : Key::min();

  // A copy whose link is not decided is left out, and read again if a link leads to it.
  size_t kept = first;
  for (size_t i = first; i < slots.size(); ++i) {
    const Slot& slot = slots[i];
    const bool is_unhinted = i - first == copies.sources.size();
    const bool by_link = is_unhinted && begins_at_head;
    const auto hint = [&] {
      const Copies::Source& source = copies.sources[i - first];
      return copies.leaves[source.leaf].cell_ref(source.cell);
    };
    if (!by_link && (!slot.is_linked_in(copies.list) || !slot.claim.held())) {
      if (!is_unhinted) Index::erase_if_dead(attempt, copies.list, hint(), slot);
    } else if (slot.link.marked() && slot.key < least) {
      erase_cell(attempt, hint());
    } else if (slot.owner.kind() == Owner::kEntry && slot.witnessed() && slot.decided() &&
               copies.by_pointer.emplace(slot.self.bits(), kept).second) {
      if (kept++ != i) slots[kept - 1] = slot;
    }
  }
  slots.resize(kept);

  for (const Copies::Source& source : copies.fan_sources) {
    const Page& leaf = copies.leaves[source.leaf];
    const auto is_it = [&](const std::unique_ptr<Fan>& fan) {
      return fan->has(source.slot) && FanHint(leaf.hint(source.cell)).stands_for(*fan, copies.list);
    };
    if (std::ranges::none_of(fans, is_it)) erase_cell(attempt, leaf.cell_ref(source.cell));
  }
  std::erase_if(fans, [&](const auto& fan) { return !fan->is_linked_in(copies.list); });
  if (!fans.empty()) co_await keep_fans(round, copies, std::move(fans));
}

// Decides the links of fans that the last run of `read` fetched, and adds them to the copies.
Task<> Walker::keep_fans(const Round& read, Copies& copies,
                         std::vector<std::unique_ptr<Fan>> fans) {
  std::vector<WordArray*> arrays;
  for (const std::unique_ptr<Fan>& fan : fans) arrays.push_back(fan.get());
  co_await memory_.finish(read, arrays);
  for (std::unique_ptr<Fan>& fan : fans) {
    if (copies.fan_by_block.emplace(fan->pointer(0).block(), fan.get()).second) {
      copies.fans.push_back(std::move(fan));
    }
  }
}

// One round trip for the branches, unless one leaf will do, and one for the leaves. If the batch
// begins at the list's head, the latter reads that too.
Task<> Walker::read_leaves(Attempt attempt, Copies& copies, Key first, size_t limit) {
  Tree& tree = index_.tree();
  const List list = copies.list;
  const bool needs_head = std::exchange(copies.needs_head, false);
  const bool is_short = limit < kFewHintsInLeaf;
  const auto is_one_leaf = [&] { return tree.root(list).page() && tree.root(list).level() == 0; };
  std::vector<Page>& leaves = copies.leaves;
  leaves.clear();
  const size_t wanted = is_short ? 0 : std::min(kMostLeaves, 2 + limit / kFewHintsInLeaf);
  for (std::optional<Key> from = first; from && leaves.size() < wanted && !is_one_leaf();) {
    const size_t branches = 1 + (wanted - leaves.size()) / kFewLeavesInBranch;
    co_await tree.fetch_branches(attempt, list, *from, branches, copies.branches);
    if (copies.branches.empty()) break;
    for (const Page& branch : copies.branches) {
      for (const uint32_t index : branch.sorted()) {
        const Child child = *branch.child(index);
        if (child.high >= *from && leaves.size() < wanted) leaves.emplace_back().self = child.page;
      }
    }
    from = copies.branches.back().high.successor();
  }
  const bool guessed = leaves.empty() && (is_short || is_one_leaf());
  if (guessed) leaves.emplace_back().self = tree.guess_leaf(list, first);

  Round round(attempt);
  for (Page& leaf : leaves) read_page(round, leaf);
  if (needs_head) read_slot(round, *copies.head);
  co_await round.run();
  if (needs_head) co_await search_.take_head(round, list, *copies.head);
  if (!guessed) co_return;
  if (leaves[0].serves(list, 0) && leaves[0].covers(first)) {
    if (leaves[0].occupied() == 0)
      tree.merge_if_sparse(list, leaves[0].self, 0, leaves[0].leftmost());
    co_return;
  }
  bool found = !needs_head || tree.root(list).page();
  if (found) found = co_await tree.descend_to(attempt, list, 0, first, leaves[0]);
  if (!found) leaves.clear();
}

void Walker::choose_hints(Copies& copies, const Key& from, size_t limit) {
  std::vector<Copies::Source>& sources = copies.sources;
  sources.clear();
  copies.fan_sources.clear();
  const KeyPrefix first = prefix_of(from);
  copies.hinted_until = Key::max();
  size_t ahead = 0;
  for (size_t i = 0; i < copies.leaves.size(); ++i) {
    const Page& leaf = copies.leaves[i];
    if (!leaf.is(copies.list, 0)) continue;
    auto ungrouped = static_cast<ptrdiff_t>(sources.size());
    for_each_bit(leaf.occupied(), [&](uint32_t cell) {
      const Hint hint = leaf.hint(cell);
      const Copies::Source source{hint.slot(), static_cast<uint16_t>(i),
                                  static_cast<uint8_t>(cell)};
      if (FanHint::is_one(hint)) {
        if (copies.fan_of(hint.slot()) == nullptr) copies.fan_sources.push_back(source);
      } else if (copies.slots.empty() || copies.find(hint.slot()) == nullptr) {
        sources.push_back(source);
        ahead += static_cast<size_t>(hint.prefix() >= first);
      }
    });
    // A leaf's entries are in few homes, and those of one home can share a chain.
    while (ungrouped < std::ssize(sources)) {
      const auto in_home = [home = sources[ungrouped].slot.home()](const Copies::Source& source) {
        return source.slot.home() == home;
      };
      ungrouped =
          std::partition(sources.begin() + ungrouped, sources.end(), in_home) - sources.begin();
    }
    copies.hinted_until = leaf.high;
    if (ahead > kSpareHints && ahead - kSpareHints >= limit) break;
  }
  if (limit < kFewHintsInLeaf) keep_nearest(copies, sources, from, limit + kSpareHints);
  if (copies.fan_sources.empty()) return;
  keep_nearest(copies, copies.fan_sources, from,
               kSpareFans + std::max(limit / kFewEntriesInFan, std::min(limit, kFewEmptyFans)));
  // Fans beyond the entries that are wanted are of no use.
  const auto prefix = [&](const Copies::Source& source) {
    return copies.leaves[source.leaf].hint(source.cell).prefix();
  };
  std::vector<KeyPrefix> wanted;
  for (const Copies::Source& source : sources) {
    if (prefix(source) >= first) wanted.push_back(prefix(source));
  }
  const size_t last = limit + kSpareHints / 2;
  if (wanted.size() <= last) return;
  std::nth_element(wanted.begin(), wanted.begin() + static_cast<ptrdiff_t>(last), wanted.end());
  std::erase_if(copies.fan_sources, [&](const auto& fan) { return prefix(fan) > wanted[last]; });
}

// Keeps of `sources` the last before `from`, and the `most` that follow it.
void Walker::keep_nearest(Copies& copies, std::vector<Copies::Source>& sources, const Key& from,
                          size_t most) {
  const auto prefix = [&](const Copies::Source& source) {
    return copies.leaves[source.leaf].hint(source.cell).prefix();
  };
  std::ranges::sort(sources, {}, prefix);
  const auto before = std::ranges::lower_bound(sources, prefix_of(from), {}, prefix);
  if (before != sources.begin()) sources.erase(sources.begin(), before - 1);
  if (sources.size() <= most) return;
  sources.resize(most);
  copies.all_hints = false;
}

const Slot* Walker::Copies::find(Pointer slot) const {
  const auto found = by_pointer.find(slot.bits());
  return found == by_pointer.end() ? nullptr : &slots[found->second];
}

const Fan* Walker::Copies::fan_of(Pointer stone) const {
  const auto found = fan_by_block.find(stone.block());
  return found == fan_by_block.end() ? nullptr : found->second;
}

bool Walker::Copies::in_fan(const Key& key) const {
  return std::ranges::any_of(fans, [&](const auto& fan) { return fan->slices().covers(key); });
}

const Slot* Walker::Copies::entry_at(Pointer& at) {
  while (at.is_stone()) {
    const Fan* const fan = fan_of(at);
    if (fan == nullptr) return nullptr;
    uint32_t passed = 0;
    for (; fan->has(at); at = fan->link(passed).target()) passed = at.stone();
    reached = std::max(reached, fan->slices().key_of(passed));
  }
  return find(at);
}

const Slot* Walker::Copies::after(const Slot& slot, Pointer& at) {
  constexpr size_t kSlotsAhead = 64;  // A leaf's entries are together, in no order.
  const size_t index = &slot - slots.data();
  if (index + kSlotsAhead < slots.size()) prefetch_line(&slots[index + kSlotsAhead]);
  const bool known = index < targets.size() && targets[index] != kUnknown;
  return known ? &slots[targets[index]] : entry_at(at);
}

// `at` is the first node that does not lie before the batch. Gives nothing if it has given up, for
// passing only stones and marked entries.
Task<std::optional<bool>> Walker::follow(Attempt attempt, Copies& copies, Pointer at,
                                         bool may_give_up, std::vector<Entry>& out) {
  size_t delivered = 0;
  size_t to_catch_up = kFewHintsInLeaf;
  for (int gap_rounds = 0, rounds_since_hints = 0;;) {
    const Slot* last = nullptr;
    const Slot* passed = nullptr;
    for (const Slot* slot = copies.entry_at(at); slot != nullptr; slot = copies.after(*slot, at)) {
      passed = slot;
      at = slot->link.target();
      if (slot->link.marked()) continue;
      out.push_back({slot->key, slot->value});
      last = slot;
      if (++delivered == copies.limit) break;
    }
    if (passed != nullptr) copies.reached = std::max(copies.reached, passed->key);
    if (last != nullptr) cursor_of(copies.list) = {last->key, last->self};
    if (!at) co_return true;
    if (delivered == copies.limit) co_return false;
    ++gap_rounds;
    const bool past_hints = copies.reached >= copies.hinted_until;
    if (delivered != 0 && (past_hints || gap_rounds > kMostGapRounds)) co_return false;
    const bool needs_more_hints =
        gap_rounds > kGapRoundsBeforeGivingUp || (at.is_stone() && !copies.all_hints);
    if (delivered == 0 && may_give_up && needs_more_hints) co_return std::nullopt;
    // The entries of a slice have no hints, and it soon stops growing.
    const int patience = kGapRoundsBeforeHints * (copies.in_fan(copies.reached) ? 4 : 1);
    if (++rounds_since_hints >= patience && !copies.leaves.empty()) {
      rounds_since_hints = 0;
      // Inserts can extend a price level faster than a walk follows links. So it asks the index
      // again, each time for more.
      to_catch_up = std::min(
          {kMostToCatchUp, kMoreHintsEachTime * to_catch_up, copies.limit + kFewHintsInLeaf});
      co_await read_by_hints(attempt, copies, copies.reached, to_catch_up);
    } else {
      co_await fill_gaps(attempt, copies, at, copies.limit - delivered);
    }
  }
}

// Reads `needed`, a node that a link leads to and no hint did. The same round trip reads the
// missing targets of other links that the walk has yet to follow: of all entries, and of enough
// stones for `limit` more entries.
Task<> Walker::fill_gaps(Attempt attempt, Copies& copies, Pointer needed, size_t limit) {
  std::vector<Slot>& slots = copies.slots;
  const size_t first = slots.size();
  std::vector<std::unique_ptr<Fan>> fans;
  const auto want = [&](Pointer node) {
    if (node != needed && (!node || memory_.homes().lost(node.home()))) return Copies::kUnknown;
    if (node.is_stone()) {
      const auto has_it = [&](const std::unique_ptr<Fan>& fan) { return fan->has(node); };
      if (copies.fan_of(node) == nullptr && std::ranges::none_of(fans, has_it)) {
        fans.push_back(std::make_unique<Fan>(node));
      }
      return Copies::kUnknown;
    }
    const auto [entry, is_new] = copies.by_pointer.emplace(node.bits(), slots.size());
    if (is_new) slots.push_back({.self = node});
    return entry->second;
  };
  // If only a hint led to a marked node, it may have left the list long ago (I2).
  const auto is_ahead = [&](Link link, const Key& key) {
    return !link.marked() && key > copies.reached && key < copies.hinted_until;
  };
  want(needed);
  for (size_t i = copies.targets.size(); i < first; ++i) {
    const Link link = slots[i].link;
    copies.targets.push_back(is_ahead(link, slots[i].key) ? want(link.target()) : Copies::kUnknown);
  }
  for (; copies.fans_followed < copies.fans.size(); ++copies.fans_followed) {
    const Fan& fan = *copies.fans[copies.fans_followed];
    for (uint32_t i = 0; i < Slices::kCount && slots.size() - first <= limit + kSpareHints; ++i) {
      if (!fan.has(fan.link(i).target()) && is_ahead(fan.link(i), fan.slices().key_of(i))) {
        want(fan.link(i).target());
      }
    }
    if (slots.size() - first > limit + kSpareHints) break;
  }

  Round round(attempt);
  for (size_t i = first; i < slots.size(); ++i) read_slot(round, slots[i]);
  for (const std::unique_ptr<Fan>& fan : fans) round.read_array(*fan);
  co_await round.run();
  ++memory_.stats().hops;
  for (const std::unique_ptr<Fan>& fan : fans) {
    FARLIST_CHECK(fan->intact() && fan->owner().list() == copies.list);
  }
  if (!fans.empty()) co_await keep_fans(round, copies, std::move(fans));
  for (size_t i = first; i < slots.size(); ++i) {
    Slot& slot = slots[i];
    FARLIST_CHECK(slot.intact() && slot.witnessed() && slot.owner.list() == copies.list);
    if (!slot.decided()) co_await finish_link(round, slot);
    if (!slot.link.marked() && slot.key <= copies.hinted_until &&
        index_.lacks_hint_for_long(slot) && !copies.in_fan(slot.key)) {
      copies.unhinted.push_back(slot);
    }
  }
}

}  // namespace farlist
