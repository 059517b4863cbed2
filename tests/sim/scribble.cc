#include "sim/scribble.h"

#include "index/fan_hint.h"

namespace farlist::sim {
namespace {

std::span<uint64_t> words_of(Page& page) {
  return {reinterpret_cast<uint64_t*>(&page), Page::kWords};
}

}  // namespace

void Scribbler::scribble() {
  const std::vector<Page> pages = pages_in_use();
  if (pages.empty()) return;
  seen_.insert(seen_.end(), pages.begin(), pages.end());
  Page page = dice_.among(pages);
  world_.timeline().trace("page {}:{} is scribbled on", page.self.home(), page.self.index());
  ++world_.tally()[Rare::kScribble];
  const Page before = page;
  spoil(page);
  if (page.owner != before.owner) {
    world_.disowned_pages.emplace(before.self.bits(), before.claim.word());
  }

  const Placement at = world_.route(page.self.home()).at;
  // The sweep owes no visit to a home in which, as far as it can know, nothing has changed.
  const Era era = world_.words(at.mirror)[header::kMinEra / kWordBytes] + kLag;
  world_.note_change(Page::word(page.self, 0), era);
  for (const Site site : {at.primary, at.mirror}) {
    if (dice_.one_in(4)) continue;
    for (uint32_t word = 0; word < Page::kWords; ++word) {
      if (word == Slot::kClaimWord) continue;  // That says who may write it, and is no hint.
      world_.words(site)[Page::word(page.self, word).offset / kWordBytes] = page.words()[word];
    }
  }
}

std::vector<Page> Scribbler::pages_in_use() {
  std::vector<Page> pages;
  const BlockRange& range = world_.geometry().pages();
  for (HomeId home = 0; home < world_.homes(); ++home) {
    for (uint32_t index = range.first; index < range.end && world_.sound(home); ++index) {
      const Page page = world_.page(world_.route(home).at.primary, Pointer(home, index, 0));
      if (page.claim.held() && page.owner.written_under(page.claim)) pages.push_back(page);
    }
  }
  return pages;
}

void Scribbler::spoil(Page& page) {
  enum Way : uint8_t { kForged, kGarbage, kZeros, kStale, kWays };
  const uint64_t way = dice_.below(kWays);
  if (way == kForged) return forge_hints(page);
  const Page& stale = dice_.among(seen_);  // Of this page or of any other.
  const uint32_t first = dice_.one_in(2) ? 0 : Page::kFirstCellWord;
  const uint64_t odds = dice_.spread(1, 8);
  for (uint32_t word = first; word < Page::kWords; ++word) {
    if (!dice_.one_in(odds)) continue;
    words_of(page)[word] = way == kGarbage ? dice_.next() : way == kStale ? stale.words()[word] : 0;
  }
}

// Random words seldom point anywhere. These hints look right, and lead to real slots: free ones,
// entries not yet linked, heads, and entries of other keys and lists.
void Scribbler::forge_hints(Page& page) {
  for (uint32_t i = 0; page.level() == 0 && i < page.capacity(); ++i) {
    if (dice_.one_in(2)) continue;
    const Slot slot = any_slot();
    const KeyPrefix prefix = dice_.one_in(2) ? prefix_of(slot.key) : page.hint(i).prefix();
    page.set(i, Cell::of(Hint{prefix | slot.self.bits()}));
    if (world_.geometry().fans().size() != 0 && dice_.one_in(2)) {
      page.set(i, Cell::of(any_fan(page.hint(i))));
    }
  }
}

// The hint of a block for fans, whatever that holds, from any stone on.
Hint Scribbler::any_fan(Hint was) {
  const BlockRange& range = world_.geometry().fans();
  const Pointer fan(dice_.below(world_.homes()), range.first + dice_.below(range.size()), 0);
  const Hint wild{was.prefix() | Pointer::to_stone(fan, dice_.below(128)).bits()};
  if (!world_.sound(fan.home()) || dice_.one_in(2)) return wild;
  const Slot stone = world_.slot(world_.route(fan.home()).at.primary, Pointer::to_stone(fan, 0));
  return FanHint(fan, Slices::of(stone.key, stone.value), dice_.below(Slices::kCount)).hint();
}

Slot Scribbler::any_slot() {
  const auto home = static_cast<HomeId>(dice_.below(world_.homes()));
  const auto index = static_cast<uint32_t>(dice_.below(world_.geometry().slots().end));
  if (!world_.sound(home)) return {.self = Pointer(home, index, 0)};
  Slot slot = world_.slot(world_.route(home).at.primary, Pointer(home, index, 0));
  slot.self = Pointer(home, index, slot.claim.generation() + dice_.below(4) / 3);
  return slot;
}

}  // namespace farlist::sim
