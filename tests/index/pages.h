// Pages for the tests of src/index, laid out as Tree would write them.
#pragma once

#include <vector>

#include "index/page.h"

namespace farlist {

constexpr List kList{7};

constexpr Key at(int64_t price) { return {price, 0, 0}; }
constexpr Pointer block(uint32_t index) { return Pointer(1, index, 1); }

// The hint to an entry at `price`, whose slot has the same number.
inline Cell hint_to(int64_t price) {
  return Cell::of(Hint{prefix_of(at(price)) | block(price).bits()});
}

// An empty page that is the leftmost of its level.
inline Page empty_page(Pointer self, uint8_t level, const Key& high = Key::max()) {
  Page page{};
  page.self = self;
  page.claim = Claim().taken_in(1);
  page.owner = Owner(kList, level, page.claim);
  page.high = high;
  return page;
}

inline Page leaf_of(const std::vector<int64_t>& prices, const Key& high = Key::max()) {
  Page leaf = empty_page(block(1000), 0, high);
  for (uint32_t i = 0; i < prices.size(); ++i) leaf.set(i, hint_to(prices[i]));
  return leaf;
}

inline Page branch_of(Pointer self, uint8_t level, const std::vector<Child>& children,
                      const Key& high = Key::max()) {
  Page branch = empty_page(self, level, high);
  for (uint32_t i = 0; i < children.size(); ++i) branch.set(i, Cell::of(children[i]));
  return branch;
}

// Gives `page` a left neighbour that covers the keys up to `low`.
inline void set_low(Page& page, const Key& low) { page.set_left(Link(block(999)), low); }

}  // namespace farlist
