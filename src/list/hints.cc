#include "list/hints.h"

#include <algorithm>
#include <bit>

namespace farlist {
namespace {

// A page costs as much as 16 slots, so a list gets its first after about this many inserts.
constexpr uint64_t kInsertsBeforeIndex = 4;
constexpr size_t kMostRestoring = 8;
constexpr int kWiderTry = 6;

Cell cell_of(const Slot& entry) { return Cell::of(Hint{sketch_of(entry.key) | entry.self.bits()}); }

// Sets of a leaf's cells, by how their sketches compare with one.
struct Sides {
  uint64_t below = 0;
  uint64_t tied = 0;
  uint64_t least_above = 0;

  Sides(const Page& page, uint64_t cells, Sketch sketch) {
    Sketch least = ~Sketch{0};
    for_each_bit(cells, [&](uint32_t i) {
      const Sketch other = page.hint(i).sketch();
      const bool nearer = other > sketch && other < least;
      below |= uint64_t{other < sketch} << i;
      tied |= uint64_t{other == sketch} << i;
      least = nearer ? other : least;
      least_above = nearer ? uint64_t{1} << i : least_above;
    });
  }
};

// Removes from `cells` those with the greatest sketch, and returns them.
uint64_t take_greatest(const Page& page, uint64_t& cells) {
  Sketch greatest = 0;
  uint64_t taken = 0;
  for_each_bit(cells, [&](uint32_t i) {
    const Sketch sketch = page.hint(i).sketch();
    taken = (sketch > greatest ? 0 : taken) | uint64_t{sketch >= greatest} << i;
    greatest = std::max(greatest, sketch);
  });
  cells &= ~taken;
  return taken;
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

Task<bool> Hints::approach(Op& op, List list, Key key, Wish wish, Window& window, Leaf& leaf) {
  Page page;
  Lookup lookup = co_await tree_.fetch(op, list, 0, key, page);
  leaf = {.indexed = lookup == Lookup::kFound};
  if (!leaf.indexed) co_return lookup == Lookup::kNoIndex;

  const uint64_t occupied = page.occupied();
  leaf.occupied = std::popcount(occupied);
  if (wish.next) {
    if (const auto index = page.vacancy(occupied, memory_.random()))
      leaf.vacant = page.spot(*index);
  }
  const Sides sides(page, occupied, sketch_of(key));
  uint64_t below = sides.below;
  uint64_t cells = sides.tied | take_greatest(page, below) | (wish.next ? sides.least_above : 0);
  Pointer next;
  if (sides.least_above != 0) {
    next = page.hint(std::countr_zero(sides.least_above)).slot();
  } else if (wish.next && page.high != Key::max()) {
    next = Pointer(page.beyond.bits());
    leaf.edge = {page.self, page.high, next};
  }
  Draft* draft = next || page.high == Key::max() ? wish.draft : nullptr;

  for (;;) {
    if (cells != 0) {
      if (!co_await try_hints(op, page, cells, std::exchange(draft, nullptr), next, window)) {
        co_return false;
      }
      if (last_before(window, key) != nullptr) co_return true;
    }
    cells = 0;
    for (int i = 0; i < kWiderTry; ++i) cells |= take_greatest(page, below);
    if (cells != 0) continue;

    if (page.leftmost()) co_return true;
    const Key low = page.low;
    lookup = co_await tree_.fetch(op, list, 0, low, page);
    if (lookup != Lookup::kFound) co_return lookup == Lookup::kNoIndex;
    below = page.occupied();
    if (below == 0) tree_.thinned(page, 0);
    cells = take_greatest(page, below);
  }
}

// Reads the entries that `cells` hint at, in one round trip.
Task<bool> Hints::try_hints(Op& op, const Page& page, uint64_t cells, Draft* draft, Pointer next,
                            Window& window) {
  Window slots(std::popcount(cells));
  Round round(memory_, op);
  Slot* slot = slots.data();
  for_each_bit(cells, [&](uint32_t i) {
    slot->self = page.hint(i).slot();
    const auto known = std::ranges::find(window, slot->self, &Slot::self);
    if (known != window.end() && known->link.marked()) {
      *slot = *known;
    } else {
      read_hinted(memory_, round, *slot);
    }
    ++slot;
  });
  Slot beyond{.self = next == page.beyond ? next : Pointer()};
  read_hinted(memory_, round, beyond);
  if (draft != nullptr) draft->write(round, next);
  if (!co_await round.run()) co_return false;

  if (beyond.vouches_for(page.list())) put_in(window, beyond);
  uint32_t dropped = 0;
  slot = slots.data();
  for_each_bit(cells, [&](uint32_t i) {
    dropped += static_cast<uint32_t>(drop_if_dead(op, page, i, *slot));
    if (slot->vouches_for(page.list())) put_in(window, *slot);
    ++slot;
  });
  if (dropped != 0) tree_.thinned(page, page.count() - dropped);
  co_return true;
}

bool Hints::drop_if_dead(const Op& op, const Page& leaf, uint32_t index, const Slot& slot) {
  const bool alive = slot.intact() && !slot.link.marked() && slot.owner.list() == leaf.list() &&
                     slot.owner.kind() == Owner::kEntry && leaf.covers(slot.key) &&
                     sketch_of(slot.key) == leaf.hint(index).sketch();
  if (!alive) tree_.erase(op, leaf.spot(index));
  return !alive;
}

void Hints::note_next(const Op& op, const Leaf& leaf, const Slot& next) {
  if (!leaf.edge || next.self == leaf.edge->beyond || next.key <= leaf.edge->high) return;
  const Address word = Page::word(leaf.edge->page, Page::kBeyondWord);
  memory_.messenger()
      .post(memory_.homes().route(word.home).primary(), op.era, Urgency::kSoon)
      .write(word.offset, next.self.bits());
}

void Hints::publish(const Op& op, const Slot& entry, const Leaf& leaf, bool pressing) {
  Op later = memory_.begin(pressing ? Urgency::kNow : Urgency::kSoon);
  later.era = op.era;
  flag(memory_, later, slot_word(entry.self, Slot::kOwnerWord), entry.owner);
  const List list = entry.owner.list();
  // After a struggle, what the search saw of the leaf is too old to be worth a try.
  if (leaf.vacant && (pressing || op.cost.failed_cas == 0)) {
    memory_.scheduler().chore(tree_.put_at(later, list, entry.key, cell_of(entry), pressing,
                                           *leaf.vacant, leaf.occupied));
  } else if (leaf.indexed || memory_.random().one_in(kInsertsBeforeIndex)) {
    memory_.scheduler().chore(tree_.put(later, list, 0, entry.key, cell_of(entry), pressing));
  }
}

void Hints::restore(Era era, std::vector<Slot> entries) {
  if (entries.empty() || restoring_ >= kMostRestoring) return;
  Op op = memory_.begin(Urgency::kSoon);
  op.era = era;
  for (const Slot& entry : entries) {
    if (entry.owner.flagged()) continue;
    flag(memory_, op, slot_word(entry.self, Slot::kOwnerWord), entry.owner);
  }
  memory_.scheduler().chore(put_all(std::move(entries)));
}

Task<> Hints::put_all(std::vector<Slot> entries) {
  ++restoring_;
  for (const Slot& entry : entries) {
    co_await tree_.put(memory_.begin(Urgency::kSoon), entry.owner.list(), 0, entry.key,
                       cell_of(entry), false);
  }
  --restoring_;
}

}  // namespace farlist
