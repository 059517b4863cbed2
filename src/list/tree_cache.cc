#include "list/tree_cache.h"

#include <algorithm>

namespace farlist {
namespace {

// At most, with the slack of their tables.
constexpr size_t kTopBytes = 96;
constexpr size_t kBranchBytes = 256 + Page::capacity(1) * 48;

}  // namespace

Root TreeCache::root(List list) const {
  const auto found = tops_.find(list.id);
  return found == tops_.end() ? Root() : found->second.root;
}

void TreeCache::remember(List list, Root root) {
  make_room();
  tops_[list.id] = {root, {.page = root.page()}};
}

void TreeCache::remember(const Page& branch) {
  make_room();
  absl::InlinedVector<Child, Page::capacity(1)> children;
  for (uint32_t i = 0; i < Page::capacity(1); ++i) {
    const std::optional<Child> child = branch.child(i);
    if (child && branch.covers(child->high)) children.push_back(*child);
  }
  std::ranges::sort(children, {}, &Child::high);

  Branch& copy = branches_[branch.self.bits()];
  copy.high = branch.high;
  copy.steps.resize(children.size());
  copy.highs.resize(children.size());
  for (size_t i = 0; i < children.size(); ++i) {
    if (copy.steps[i].page == children[i].page && copy.highs[i] == children[i].high) continue;
    copy.steps[i] = {prefix_of(sketch_of(children[i].high)), children[i].page};
    copy.highs[i] = children[i].high;
  }
}

// A cold start costs a round trip for each level, too little to be worth keeping an order of use.
void TreeCache::make_room() {
  if (tops_.size() * kTopBytes + branches_.size() * kBranchBytes < most_bytes_) return;
  tops_.clear();
  branches_.clear();
}

TreeCache::Branch* TreeCache::copy_of(Step& step) {
  if (step.branch != nullptr) return step.branch;
  const auto found = branches_.find(step.page.bits());
  return step.branch = found == branches_.end() ? nullptr : &found->second;
}

Pointer TreeCache::guess(List list, uint8_t level, Key key, Key* high) {
  const auto found = tops_.find(list.id);
  if (found == tops_.end() || found->second.root.level() < level) return {};
  Top& top = found->second;
  uint64_t prefix = prefix_of(sketch_of(key));
  Step* step = &top.step;
  if (high != nullptr) *high = Key::max();
  for (uint8_t at = top.root.level(); at > level; --at) {
    Branch* branch = copy_of(*step);
    if (branch == nullptr) return {};
    // Counting has no branch to mispredict, and fetches all the lines at once.
    size_t i = 0;
    for (const Step& next : branch->steps) i += static_cast<size_t>(next.prefix < prefix);
    while (i < branch->steps.size() && branch->steps[i].prefix == prefix &&
           branch->highs[i] < key) {
      ++i;
    }
    if (i < branch->steps.size()) {
      step = &branch->steps[i];
      if (high != nullptr) *high = branch->highs[i];
      continue;
    }
    // The branch's last child was absorbed by the next branch's first.
    if (key > branch->high || branch->high == Key::max()) return {};
    key = *branch->high.successor();
    prefix = prefix_of(sketch_of(key));
    step = &top.step;
    at = top.root.level() + 1;
  }
  return step->page;
}

}  // namespace farlist
