#include "index/leaf_scan.h"

#include <algorithm>

#include "index/fan_hint.h"
#include "index/tuning.h"

namespace farlist {

// Every update comes through here. So the two passes over all cells look only at the high words of
// their prefixes, and have no branches.
void LeafScan::scan(const PageWords& page) {
  covers = page.is(leaf.page, list, 0) && page.covers(key);
  if (!covers) return;
  const KeyPrefix prefix = prefix_of(key);
  const uint64_t high = high_word(prefix);

  // The least distances from the key's prefix to a cell's, downwards and upwards, each less one.
  // They are unsigned, so a cell on the wrong side wraps round to a huge distance and is never the
  // nearest.
  uint64_t down = ~uint64_t{0};
  uint64_t second_down = ~uint64_t{0};
  uint64_t up = ~uint64_t{0};
  for (uint32_t i = 0; i < Page::capacity(0); ++i) {
    const uint64_t distance = high - page.high_word_at(i) - 1;
    second_down = std::min(second_down, std::max(down, distance));
    down = std::min(down, distance);
    up = std::min(up, page.high_word_at(i) - high - 1);
  }
  const uint64_t least = second_down < high ? high - second_down - 1 : 0;
  const uint64_t greatest = up < ~high ? high + up + 1 : ~uint64_t{0};
  uint64_t filled = 0;
  uint64_t near = 0;
  bool has_fans = false;
  for (uint32_t i = Page::capacity(0); i-- > 0;) {
    filled = 2 * filled + uint64_t{page.cells[2 * i] != 0};
    has_fans |= Pointer(page.cells[2 * i]).is_stone();
    near = 2 * near + uint64_t{page.high_word_at(i) - least <= greatest - least};
  }

  leftmost = page.leftmost();
  uint32_t below = 0;
  for (uint32_t i = 0; leftmost && i < Page::capacity(0); ++i) {
    below += static_cast<uint32_t>(page.high_word_at(i) - 1 < high - 1);  // A vacant cell is zero.
  }
  near_front = leftmost && below <= tuning::kHintsNearFront;
  low = page.low;
  leaf.left = page.left;
  leaf.split = page.split;
  leaf.occupied = std::popcount(filled);
  leaf.vacant = page.vacancy(filled, chance).value_or(Leaf::kNoCell);
  leaf.indexed = true;
  choose(page, near & filled, prefix);
  if (has_fans && fan() == kCandidates) [[unlikely]]
    choose_fan(page, filled, prefix);
}

// Some entries in a fan have hints of their own, which must not hide the fan's.
void LeafScan::choose_fan(const PageWords& page, uint64_t filled, KeyPrefix prefix) {
  for_each_bit(filled, [&](uint32_t i) {
    const Hint hint = page.hint(i);
    if (!FanHint::is_one(hint) || hint.prefix() > prefix) return;
    if (FanHint(hint).index_for(key) == Slices::kCount) return;
    hints[kSecondBelow] = hint;
    cells[kSecondBelow] = i;
  });
}

void LeafScan::choose(const PageWords& page, uint64_t near, KeyPrefix prefix) {
  // A split leaves hints below the page's range behind for a moment. They lead too far back.
  const KeyPrefix lowest = leftmost ? 0 : prefix_of(page.low);
  Hint above{~__uint128_t{0}};
  hints = {};
  tied = false;
  for_each_bit(near, [&](uint32_t i) {
    const Hint hint = page.hint(i);
    const auto put = [&](Candidate candidate) {
      hints[candidate] = hint;
      cells[candidate] = i;
    };
    if (hint.prefix() > prefix) {
      above.bits = std::min(above.bits, hint.bits);
    } else if (hint.prefix() == prefix) {
      tied |= hints[kAt].bits != 0;
      put(kAt);
    } else if (hint.prefix() >= lowest && hint.bits > hints[kBelow].bits) {
      hints[kSecondBelow] = hints[kBelow];
      cells[kSecondBelow] = cells[kBelow];
      put(kBelow);
    } else if (hint.prefix() >= lowest && hint.bits > hints[kSecondBelow].bits) {
      put(kSecondBelow);
    }
  });
  tied |= hints[kSecondBelow].bits != 0 && hints[kSecondBelow].prefix() == hints[kBelow].prefix();

  const bool at_edge = above.bits == ~__uint128_t{0};
  const bool has_beyond = at_edge && page.high != Key::max();
  next = at_edge ? Pointer(has_beyond ? page.beyond.bits() : 0) : above.slot();
  if (!at_edge && FanHint::is_one(above)) next = FanHint(above).first();
  leaf.beyond = next;
  leaf.edge = has_beyond ? high_word(prefix_of(page.high)) : ~uint64_t{0};
}

}  // namespace farlist
