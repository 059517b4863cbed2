#include "index/index.h"

#include <algorithm>
#include <bit>

namespace farlist {
namespace {

// A page costs as much as 16 slots, so a list gets its first after about this many inserts.
constexpr uint64_t kInsertsBeforeIndex = 4;
constexpr size_t kMostRestoring = 8;
constexpr uint32_t kWiderTry = 6;

// The cells of a leaf that are nearest to a prefix. Every update comes through here, so the passes
// over all cells look at prefixes only, and have no branches.
struct Nearest {
  uint64_t filled = 0;
  uint64_t below = 0;  // Those that share the greatest prefix below it.
  uint64_t tied = 0;
  uint64_t above = 0;  // One, with the least prefix above it.

  Nearest(const Page& page, KeyPrefix prefix) {
    // The distances to the nearest prefix on each side, less one. They wrap round, which makes an
    // equal prefix the farthest of all.
    const uint64_t high = high_word(prefix);
    uint64_t down = ~uint64_t{0};
    uint64_t up = ~uint64_t{0};
    for (uint32_t i = 0; i < Page::capacity(0); ++i) {
      down = std::min(down, high - page.high_word_at(i) - 1);
      up = std::min(up, page.high_word_at(i) - high - 1);
    }
    // Nothing lies strictly between the two nearest prefixes but the prefix's own.
    uint64_t near = 0;
    for (uint32_t i = Page::capacity(0); i-- > 0;) {
      filled = 2 * filled + uint64_t{page.cells[2 * i] != 0};
      near = 2 * near + uint64_t{page.high_word_at(i) - (high - down - 1) <= down + up + 2};
    }
    if (down + up + 2 <= down) near = filled;  // They are one and the same, all the way round.
    choose(page, near & filled, prefix);
  }

  void choose(const Page& page, uint64_t cells, KeyPrefix prefix);
};

// Removes from `cells` those with the greatest prefix, and returns them.
uint64_t take_greatest(const Page& page, uint64_t& cells) {
  KeyPrefix greatest = 0;
  uint64_t taken = 0;
  for_each_bit(cells, [&](uint32_t i) {
    const KeyPrefix prefix = page.hint(i).prefix();
    taken = (prefix > greatest ? 0 : taken) | uint64_t{prefix >= greatest} << i;
    greatest = std::max(greatest, prefix);
  });
  cells &= ~taken;
  return taken;
}

void Nearest::choose(const Page& page, uint64_t cells, KeyPrefix prefix) {
  uint64_t lesser = 0;
  KeyPrefix least = ~KeyPrefix{0};
  for_each_bit(cells, [&](uint32_t i) {
    const KeyPrefix other = page.hint(i).prefix();
    lesser |= uint64_t{other < prefix} << i;
    tied |= uint64_t{other == prefix} << i;
    if (other <= prefix || other >= least) return;
    least = other;
    above = uint64_t{1} << i;
  });
  below = take_greatest(page, lesser);
}

uint64_t cells_below(const Page& page, KeyPrefix prefix) {
  uint64_t cells = 0;
  for_each_bit(page.occupied(),
               [&](uint32_t i) { cells |= uint64_t{page.hint(i).prefix() < prefix} << i; });
  return cells;
}

}  // namespace

void put_in(Window& window, const Slot& slot) {
  const auto older = std::ranges::find(window, slot.self, &Slot::self);
  if (older == window.end()) {
    window.push_back(slot);
  } else {
    *older = slot;
  }
}

const Slot* last_before(std::span<const Slot> slots, const Key& key) {
  const Slot* best = nullptr;
  for (const Slot& slot : slots) {
    if (slot.link.marked() || slot.key >= key) continue;
    if (best == nullptr || slot.key >= best->key) best = &slot;
  }
  return best;
}

const Slot* entry_with(std::span<const Slot> slots, List list, const Key& key) {
  for (const Slot& slot : slots) {
    if (slot.key == key && slot.is_linked_in(list) && !slot.link.marked()) return &slot;
  }
  return nullptr;
}

Task<bool> Index::approach(Op& op, List list, Key key, Wish wish, Window& window, Leaf& leaf) {
  Page page;
  Lookup lookup = co_await tree_.fetch(op, list, 0, key, page);
  leaf = {.indexed = lookup == Lookup::kFound};
  if (!leaf.indexed) co_return lookup == Lookup::kNoIndex;

  const KeyPrefix prefix = prefix_of(key);
  const Nearest nearest(page, prefix);
  leaf.occupied = std::popcount(nearest.filled);
  Pointer next;
  if (wish.next) {
    if (const auto index = page.vacancy(nearest.filled, memory_.random())) {
      leaf.vacant = page.spot(*index);
    }
    if (nearest.above != 0) {
      next = page.hint(std::countr_zero(nearest.above)).slot();
    } else if (page.high != Key::max()) {
      next = Pointer(page.beyond.bits());
      leaf.edge = {page.self, page.high, next};
    }
  }
  NewEntry* draft = next || page.high == Key::max() ? wish.draft : nullptr;
  const uint64_t cells = nearest.below | nearest.tied;
  if (!co_await try_hints(op, page, cells, leaf.occupied, draft, next, window)) co_return false;
  if (last_before(window, key) != nullptr) co_return true;
  if (wish.key_alone && entry_with(window, list, key) != nullptr) co_return true;
  co_return co_await back_up(op, key, page, cells_below(page, prefix) & ~cells, window);
}

Task<bool> Index::read_ahead(Op& op, List list, Key key, Window& window) {
  op.urgency = Urgency::kNow;  // A run of marked entries grows for as long as this takes.
  Page page;
  const Lookup lookup = co_await tree_.fetch(op, list, 0, key, page);
  if (lookup != Lookup::kFound) co_return lookup == Lookup::kNoIndex;
  const uint64_t cells = page.occupied() & ~cells_below(page, prefix_of(key));
  co_return co_await try_hints(op, page, cells, page.count(), nullptr, Pointer(), window);
}

// The nearest hints were dead, or there were none: tries the `untried`, then leaf after leaf.
Task<bool> Index::back_up(Op& op, Key key, Page& page, uint64_t untried, Window& window) {
  int tries = 0;
  for (uint32_t width = kWiderTry; last_before(window, key) == nullptr;) {
    if (memory_.late(op)) co_return false;
    uint64_t cells = 0;
    for (uint32_t i = 0; i < width && untried != 0; ++i) cells |= take_greatest(page, untried);
    // Two tries in vain mean a run of marked entries, which grows for as long as this takes.
    if (cells != 0 && ++tries > 1) op.urgency = Urgency::kNow;
    width = tries > 1 ? Page::capacity(0) : kWiderTry;
    if (cells != 0) {
      if (!co_await try_hints(op, page, cells, page.count(), nullptr, Pointer(), window)) {
        co_return false;
      }
      continue;
    }
    if (page.leftmost()) break;
    const Key low = page.low;
    const Lookup lookup = co_await tree_.fetch(op, page.list(), 0, low, page);
    if (lookup != Lookup::kFound) co_return lookup == Lookup::kNoIndex;
    untried = page.occupied();
    if (untried == 0) tree_.thinned(page, 0);
    if (tries == 0) width = 1;
  }
  co_return true;
}

// Reads the entries that `cells` hint at, and the likely `next`, in one round trip.
Task<bool> Index::try_hints(Op& op, const Page& page, uint64_t cells, uint32_t occupied,
                            NewEntry* draft, Pointer next, Window& window) {
  Window slots(std::popcount(cells));
  Round round(memory_, op);
  uint64_t victims = 0;
  Slot* slot = slots.data();
  for_each_bit(cells, [&](uint32_t i) {
    slot->self = page.hint(i).slot();
    const auto known = std::ranges::find(window, slot->self, &Slot::self);
    if (known != window.end() && known->link.marked()) {
      *slot = *known;
      victims |= uint64_t{std::popcount(cells) <= 2} << i;
    } else {
      read_hinted(memory_, round, *slot);
    }
    ++slot;
  });
  Slot following{.self = next};
  read_hinted(memory_, round, following);
  if (draft != nullptr) draft->write(round, next);
  if (!co_await round.run()) co_return false;

  if (following.is_linked_in(page.list())) put_in(window, following);
  // An entry that this search came to unlink loses its hint now, unless it is in a run of marked
  // ones. Their hints are all that lets anybody get past such a run faster than a hop at a time.
  const bool in_run =
      std::ranges::count_if(slots, [](const Slot& s) { return s.link.marked(); }) > 1;
  uint32_t dropped = 0;
  slot = slots.data();
  for_each_bit(cells, [&](uint32_t i) {
    const bool leaving = (victims >> i & 1) != 0 && !in_run;
    if (leaving) tree_.erase(op, page.spot(i));
    dropped += static_cast<uint32_t>(leaving || drop_if_dead(op, page, i, *slot));
    // A hint that a split left behind leads to a real entry, but one that may be far away.
    if (slot->is_linked_in(page.list()) && page.covers(slot->key)) put_in(window, *slot);
    ++slot;
  });
  if (dropped != 0) tree_.thinned(page, occupied - dropped);
  co_return true;
}

bool Index::drop_if_dead(const Op& op, const Page& leaf, uint32_t index, const Slot& slot) {
  const bool alive = slot.intact() && slot.claim.held() && slot.owner.list() == leaf.list() &&
                     slot.owner.kind() == Owner::kEntry && leaf.covers(slot.key);
  if (!alive) tree_.erase(op, leaf.spot(index));
  return !alive;
}

void Index::note_next(const Op& op, const Leaf& leaf, const Slot& next) {
  if (!leaf.edge || next.self == leaf.edge->beyond || next.key <= leaf.edge->high) return;
  const Address word = Page::word(leaf.edge->page, Page::kBeyondWord);
  memory_.batcher()
      .post(memory_.homes().route(word.home).primary(), op.era, Urgency::kSoon)
      .write(word.offset, next.self.bits());
}

void Index::publish(const Op& op, const Slot& entry, const Leaf& leaf, Bustle bustle) {
  const bool pressing = bustle == Bustle::kPressing;
  Op later = memory_.begin(pressing ? Urgency::kNow : Urgency::kSoon);
  later.era = op.era;
  flag(memory_, later, slot_word(entry.self, Slot::kOwnerWord), entry.owner);
  const List list = entry.owner.list();
  if (leaf.vacant && bustle == Bustle::kQuiet &&
      tree_.post_at(later, *leaf.vacant, Cell::of(entry), leaf.occupied)) {
    return;
  }
  // After a struggle, what the search saw of the leaf is too old to be worth a try.
  if (leaf.vacant && (pressing || op.cost.failed_cas == 0)) {
    memory_.scheduler().spawn_background(tree_.put_at(later, list, entry.key, Cell::of(entry),
                                                      pressing, *leaf.vacant, leaf.occupied));
  } else if (leaf.indexed || memory_.random().one_in(kInsertsBeforeIndex)) {
    memory_.scheduler().spawn_background(
        tree_.put(later, list, 0, entry.key, Cell::of(entry), pressing));
  }
}

void Index::restore(Era era, std::vector<Slot> entries) {
  if (entries.empty() || restoring_ >= kMostRestoring) return;
  Op op = memory_.begin(Urgency::kSoon);
  op.era = era;
  for (const Slot& entry : entries) {
    if (entry.owner.linked()) continue;
    flag(memory_, op, slot_word(entry.self, Slot::kOwnerWord), entry.owner);
  }
  memory_.scheduler().spawn_background(put_all(std::move(entries)));
}

Task<> Index::put_all(std::vector<Slot> entries) {
  ++restoring_;
  std::ranges::sort(entries, {}, &Slot::key);
  co_await tree_.put_all(std::move(entries));
  --restoring_;
}

}  // namespace farlist
