#include "index/page.h"

#include <algorithm>
#include <bit>

namespace farlist {
namespace {

class PrefixWriter {
 public:
  // A number as its length, and then its bits after the leading one.
  void append(uint64_t length_code, uint64_t bits, unsigned length) {
    put(length_code, 7);
    if (length > 1) put(bits, length - 1);
  }
  KeyPrefix prefix() const { return bits_ & ~(kPrefixStep - 1); }

 private:
  void put(uint64_t low_bits, unsigned count) {
    if (used_ < 128) bits_ |= (static_cast<__uint128_t>(low_bits) << (128 - count)) >> used_;
    used_ += count;
  }

  __uint128_t bits_ = 0;
  unsigned used_ = 0;
};

// A hash that only has to tell a key from one that was read in the midst of its writing.
uint64_t hash_of(const Key& key) {
  return mix(1 + key.price * 0x9e3779b97f4a7c15 + key.time * 0xc2b2ae3d27d4eb4f + key.id);
}

}  // namespace

KeyPrefix prefix_of(const Key& key) {
  PrefixWriter writer;
  const auto price = static_cast<uint64_t>(key.price);
  const unsigned length = std::bit_width(key.price < 0 ? ~price : price);
  writer.append(key.price < 0 ? 63 - length : 64 + length, price, length);
  writer.append(std::bit_width(key.time), key.time, std::bit_width(key.time));
  writer.append(std::bit_width(key.id), key.id, std::bit_width(key.id));
  return writer.prefix();
}

Cell Cell::of(Hint hint) {
  const auto first = static_cast<uint64_t>(hint.bits);
  return {{first, static_cast<uint64_t>(hint.bits >> 64) ^ first}};
}

// The first word is | check of the key 24 | page 40 |.
Cell Cell::of(const Child& child) {
  const uint64_t first = hash_of(child.high) << Pointer::kBits | child.page.bits();
  const Key& key = child.high;
  return {{first, static_cast<uint64_t>(key.price) ^ first, key.time ^ first, key.id ^ first}};
}

std::optional<Child> PageWords::child(uint32_t index) const {
  const auto [first, price, time, id] = cell(index).words;
  if (first == 0) return std::nullopt;
  const Child child{{static_cast<int64_t>(price ^ first), time ^ first, id ^ first},
                    Pointer(first)};
  if (Cell::of(child).words[0] != first) return std::nullopt;
  return child;
}

std::optional<uint32_t> PageWords::child_for(const Key& key) const {
  std::optional<uint32_t> best;
  Key least = high;
  for (uint32_t i = 0; i < capacity(1); ++i) {
    const std::optional<Child> below = child(i);
    if (!below || below->high < key || below->high > least) continue;
    best = i;
    least = below->high;
  }
  return best;
}

bool PageWords::holds(const Cell& wanted) const {
  for (uint32_t i = 0; i < capacity(); ++i) {
    if (cells[i * width(level())] == wanted.words[0] && cell(i) == wanted) return true;
  }
  return false;
}

bool PageWords::is(Pointer pointer, List list, uint8_t level) const {
  return claim.held() && owner.written_under(claim) && owner.list() == list &&
         owner.kind() == level && Pointer::to_block(pointer.block(), claim.generation()) == pointer;
}

uint64_t PageWords::check_of(const Key& low, Pointer left) { return hash_of(low) ^ left.bits(); }

Cell PageWords::cell(uint32_t index) const {
  const uint64_t* at = &cells[index * width(level())];
  return level() == 0 ? Cell{{at[0], at[1]}} : Cell{{at[0], at[1], at[2], at[3]}};
}

void PageWords::set(uint32_t index, const Cell& cell) {
  std::copy_n(cell.words.begin(), width(level()), &cells[index * width(level())]);
}

uint64_t PageWords::occupied() const {
  const bool bounded = !leftmost() && low_known();
  uint64_t bits = 0;
  if (level() == 0) {
    const __uint128_t least = bounded ? prefix_of(low) : 1;
    const __uint128_t span = (prefix_of(high) | (kPrefixStep - 1)) - least;
    for (uint32_t i = 0; i < capacity(0); ++i) bits |= uint64_t{hint(i).bits - least <= span} << i;
    return bits;
  }
  for (uint32_t i = 0; i < capacity(1); ++i) {
    const std::optional<Child> below = child(i);
    bits |= uint64_t{below && below->high <= high && (!bounded || below->high > low)} << i;
  }
  return bits;
}

std::optional<uint32_t> PageWords::vacancy(uint64_t occupied, uint64_t chance) const {
  const uint64_t vacant = ~occupied & ((uint64_t{1} << capacity()) - 1);
  if (vacant == 0) return std::nullopt;
  const auto start = static_cast<int>(chance % capacity());
  return (start + std::countr_zero(std::rotr(vacant, start))) % 64;
}

bool PageWords::add(const Cell& cell, uint64_t& occupied, Random& random) {
  const std::optional<uint32_t> index = vacancy(occupied, random.next());
  if (!index) return false;
  set(*index, cell);
  occupied |= uint64_t{1} << *index;
  return true;
}

PageWords::Indexes PageWords::sorted() const {
  Indexes indexes;
  for_each_bit(occupied(), [&](uint32_t i) { indexes.push_back(i); });
  if (level() == 0) {
    std::ranges::sort(indexes, {}, [&](uint32_t i) { return hint(i).bits; });
  } else {
    std::array<Key, capacity(1)> highs;
    for (const uint32_t i : indexes) highs[i] = child(i)->high;
    std::ranges::sort(indexes, {}, [&](uint32_t i) { return highs[i]; });
  }
  return indexes;
}

}  // namespace farlist
