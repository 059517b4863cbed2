#include "list/tree_cache.h"

#include <algorithm>

namespace farlist {
namespace {

// With the slack of their tables.
constexpr size_t kRootBytes = 48;
constexpr size_t kBranchBytes = 256 + Page::capacity(1) * sizeof(Child);

}  // namespace

Root TreeCache::root(List list) const {
  const auto found = roots_.find(list.id);
  return found == roots_.end() ? Root() : found->second;
}

void TreeCache::remember(List list, Root root) {
  make_room();
  roots_[list.id] = root;
}

void TreeCache::remember(const Page& branch) {
  make_room();
  Branch& copy = branches_[branch.self.bits()];
  copy.low = branch.leftmost() ? std::nullopt : std::optional(branch.low);
  copy.high = branch.high;
  copy.children.clear();
  copy.children.reserve(Page::capacity(1));
  for (uint32_t i = 0; i < Page::capacity(1); ++i) {
    const std::optional<Child> child = branch.child(i);
    if (child && branch.covers(child->high)) copy.children.push_back(*child);
  }
  std::ranges::sort(copy.children, {}, &Child::high);
}

// A cold start costs a round trip for each level, too little to be worth keeping an order of use.
void TreeCache::make_room() {
  if (roots_.size() * kRootBytes + branches_.size() * kBranchBytes < most_bytes_) return;
  roots_.clear();
  branches_.clear();
}

Pointer TreeCache::guess(List list, uint8_t level, Key key) const {
  const Root top = root(list);
  if (top.level() < level) return {};
  Pointer page = top.page();
  for (uint8_t at = top.level(); at > level;) {
    const auto found = branches_.find(page.bits());
    if (found == branches_.end()) return {};
    const Branch& branch = found->second;
    if ((branch.low && key <= *branch.low) || key > branch.high) return {};
    const auto child = std::ranges::lower_bound(branch.children, key, {}, &Child::high);
    if (child != branch.children.end()) {
      page = child->page;
      --at;
    } else if (const std::optional<Key> beyond = branch.high.successor()) {
      // The branch's last child was absorbed by the next branch's first.
      key = *beyond;
      page = top.page();
      at = top.level();
    } else {
      return {};
    }
  }
  return page;
}

}  // namespace farlist
