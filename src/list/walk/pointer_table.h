// Says where the copy of an entry is among a walk's copies. A row is one word, and the table is
// only as large as the batch in hand needs, so a short batch touches little memory after a long
// one.
#pragma once

#include <algorithm>
#include <bit>
#include <iterator>
#include <optional>
#include <vector>

#include "slots/link.h"

namespace farlist {

class PointerTable {
 public:
  void clear() {
    rows_.assign(kFewestRows, 0);
    count_ = 0;
  }
  // Makes room for so many more.
  void expect(size_t more) {
    const size_t rows = std::bit_ceil((count_ + more) * 3 / 2 + 1);
    if (rows <= rows_.size()) return;
    moving_.clear();
    std::ranges::copy_if(rows_, std::back_inserter(moving_), [](uint64_t row) { return row != 0; });
    rows_.assign(rows, 0);
    for (const uint64_t row : moving_) rows_[row_of(row >> kPlaceBits)] = row;
  }

  std::optional<uint32_t> find(Pointer pointer) const {
    const uint64_t row = rows_[row_of(pointer.bits())];
    return row == 0 ? std::nullopt : std::optional(place_in(row));
  }
  // Gives the pointer's place, which is `place` if it had none.
  size_t find_or_add(Pointer pointer, size_t place) {
    if ((count_ + 1) * 4 > rows_.size() * 3) [[unlikely]]
      expect(count_ / 2);
    uint64_t& row = rows_[row_of(pointer.bits())];
    if (row != 0) return place_in(row);
    row = pointer.bits() << kPlaceBits | (place + 1);
    ++count_;
    return place;
  }

 private:
  static constexpr int kPlaceBits = 64 - Pointer::kBits;
  static constexpr size_t kFewestRows = 64;

  static uint32_t place_in(uint64_t row) { return (row & ((1 << kPlaceBits) - 1)) - 1; }
  size_t home_row(uint64_t bits) const {
    return (bits * 0x9e3779b97f4a7c15) >> std::countl_zero(rows_.size() - 1);
  }
  // The pointer's row, or else the empty one that it would take.
  size_t row_of(uint64_t bits) const {
    size_t row = home_row(bits);
    while (rows_[row] != 0 && rows_[row] >> kPlaceBits != bits)
      row = (row + 1) & (rows_.size() - 1);
    return row;
  }

  std::vector<uint64_t> rows_ = std::vector<uint64_t>(kFewestRows);  // | pointer | place + 1 |
  std::vector<uint64_t> moving_;
  size_t count_ = 0;
};

}  // namespace farlist
