#include "list/walk_hints.h"

#include <algorithm>

#include "index/page_access.h"

namespace farlist {
namespace {

constexpr size_t kUsualHintsInLeaf = Page::capacity(0) * 3 / 5;
constexpr size_t kFewLeavesInBranch = Page::capacity(1) * 2 / 5;
constexpr size_t kMostLeavesByCache = 128;  // Enough for a batch on a fast link.
constexpr size_t kFewEntriesInFan = Slices::kCount / 12;
constexpr size_t kFewEmptyFans = 32;  // As a level that was busy until now has ahead of it.
constexpr size_t kSpareFans = 2;

// Brings the hints of each home together. A leaf's entries are in few homes.
void group_by_home(std::span<WalkHints::Source> sources) {
  while (!sources.empty()) {
    const auto in_home = [home = sources[0].slot.home()](const WalkHints::Source& source) {
      return source.slot.home() == home;
    };
    sources = {std::partition(sources.begin(), sources.end(), in_home), sources.end()};
  }
}

// Looks up the key's branch on each level, and not by the cache. A lookup tells their parents.
Task<> look_up_branches(Attempt attempt, Tree& tree, List list, Key key) {
  Page branch;
  for (uint8_t level = 1; level < tree.root(list).level(); ++level) {
    co_await tree.descend_to(attempt, list, level, key, branch);
  }
}

}  // namespace

void WalkHints::clear(List list) {
  list_ = list;
  leaves_.clear();
  horizon_.reset();
  complete_ = true;
}

Task<> WalkHints::read(Attempt attempt, Key from, Extent extent, Slot* head) {
  leaves_.clear();
  const bool is_short = extent.wanted < kFewHintsInLeaf;
  const size_t count =
      2 + std::min(extent.wanted / kFewHintsInLeaf, extent.most / kUsualHintsInLeaf);
  if (count > kMostLeavesByCache) co_await list_from_root(attempt, from, count);
  if (leaves_.empty() && !is_short) co_await list_from_cache(attempt, from, count);
  const bool guessed = leaves_.empty() && (is_short || is_one_leaf());
  if (guessed) leaves_.emplace_back().self = tree_.guess_leaf(list_, from);

  Round round(attempt);
  for (Page& leaf : leaves_) read_page(round, leaf);
  if (head != nullptr) read_slot(round, *head);
  co_await round.run();
  if (head != nullptr) co_await search_.take_head(round, list_, *head);
  if (guessed) co_await check_guess(attempt, from, head != nullptr);
  choose(from, extent.entries());
}

Task<> WalkHints::read_after_stall(Attempt attempt, Key from, Extent extent) {
  co_await read(attempt, from, extent, nullptr);
  const auto covers = [&](const Page& leaf) { return leaf.is(list_, 0) && leaf.covers(from); };
  if (std::ranges::any_of(leaves_, covers)) co_return;
  attempt.memory().try_in_background(Urgency::kNow, attempt.memory().homes().era(),
                                     [&tree = tree_, list = list_, from](Attempt own) {
                                       return look_up_branches(own, tree, list, from);
                                     });
  Page leaf;
  const bool found = co_await tree_.descend_to(attempt, list_, 0, from, leaf);
  if (!found) co_return;
  leaves_.insert(leaves_.begin(), leaf);
  choose(from, extent.entries());
}

// Lists `count` leaves in one round trip for each level of a tall index. The branches of a busy
// list change too fast for the cache to know many in a row. Lists none if the root is amiss.
Task<> WalkHints::list_from_root(Attempt attempt, Key from, size_t count) {
  Root root = tree_.root(list_);
  if (!root.page()) root = co_await tree_.read_root(attempt, list_);
  if (!root.page() || root.level() < 2) co_return;
  std::vector<Pointer> below{root.page()};
  Round round(attempt);
  for (uint8_t level = root.level(); level != 0; --level) {
    branches_.clear();
    for (const Pointer page : std::exchange(below, {})) branches_.emplace_back().self = page;
    for (Page& branch : branches_) read_page(round, branch);
    co_await round.run();
    if (level == root.level() && branches_[0].is(list_, level) && !branches_[0].leftmost()) {
      // The root has split, so the index may have grown taller.
      const Root now = co_await tree_.read_root(attempt, list_);
      if (now.level() > root.level()) co_await list_from_root(attempt, from, count);
      co_return;
    }
    size_t most = count;
    for (uint8_t i = 1; i < level; ++i) most = 2 + most / kFewLeavesInBranch;
    for (const Page& branch : branches_) {
      if (!branch.is(list_, level)) continue;
      for (const uint32_t index : branch.sorted()) {
        const Child child = *branch.child(index);
        if (child.high >= from && below.size() < most) below.push_back(child.page);
      }
    }
  }
  for (const Pointer page : below) leaves_.emplace_back().self = page;
}

// The same in one round trip if the cache knows the lowest branches. This repairs what is amiss.
Task<> WalkHints::list_from_cache(Attempt attempt, Key from, size_t count) {
  for (std::optional<Key> next = from; next && leaves_.size() < count && !is_one_leaf();) {
    const size_t branches = 1 + (count - leaves_.size()) / kFewLeavesInBranch;
    co_await tree_.fetch_branches(attempt, list_, *next, branches, branches_);
    if (branches_.empty()) break;
    for (const Page& branch : branches_) {
      for (const uint32_t index : branch.sorted()) {
        const Child child = *branch.child(index);
        if (child.high >= *next && leaves_.size() < count) leaves_.emplace_back().self = child.page;
      }
    }
    next = branches_.back().high.successor();
  }
}

// Looks for the right leaf if the one that the cache gave does not cover `from`.
Task<> WalkHints::check_guess(Attempt attempt, Key from, bool knows_root) {
  Page& leaf = leaves_[0];
  if (leaf.serves(list_, 0) && leaf.covers(from)) {
    if (leaf.occupied() == 0) tree_.merge_if_sparse(list_, leaf.self, 0, leaf.leftmost());
    co_return;
  }
  bool found = !knows_root || tree_.root(list_).page();
  if (found) found = co_await tree_.descend_to(attempt, list_, 0, from, leaf);
  if (!found) leaves_.clear();
}

// Takes whole leaves until there are enough hints. Only for a short batch is it worth sorting them.
void WalkHints::choose(const Key& from, size_t entries) {
  entries_.clear();
  fans_.clear();
  const KeyPrefix first = prefix_of(from);
  size_t ahead = 0;
  for (size_t i = 0; i < leaves_.size() && ahead < entries + kSpareHints; ++i) {
    const Page& leaf = leaves_[i];
    if (!leaf.is(list_, 0)) continue;
    const size_t before = entries_.size();
    for_each_bit(leaf.occupied(), [&](uint32_t cell) {
      const Hint hint = leaf.hint(cell);
      const Source source{hint.slot(), static_cast<uint16_t>(i), static_cast<uint8_t>(cell)};
      if (FanHint::is_one(hint)) return fans_.push_back(source);
      entries_.push_back(source);
      ahead += static_cast<size_t>(hint.prefix() >= first);
    });
    group_by_home(std::span(entries_).subspan(before));
    horizon_ = std::max(horizon_.value_or(leaf.high), leaf.high);
  }
  if (entries < kFewHintsInLeaf) keep_nearest(entries_, from, entries + kSpareHints);
  if (!fans_.empty()) choose_fans(from, entries);
}

void WalkHints::choose_fans(const Key& from, size_t entries) {
  // The list's first entry is nearly always in its first fans.
  const size_t empty = entries == 1 ? 1 : kFewEmptyFans;
  keep_nearest(fans_, from, kSpareFans + std::max(entries / kFewEntriesInFan, empty));

  // Fans beyond the entries that are wanted are of no use.
  const size_t last = entries + kSpareHints / 2;
  if (entries_.size() <= last) return;
  const KeyPrefix first = prefix_of(from);
  std::vector<KeyPrefix> ahead;
  for (const Source& source : entries_) {
    if (hint(source).prefix() >= first) ahead.push_back(hint(source).prefix());
  }
  if (ahead.size() <= last) return;
  std::ranges::nth_element(ahead, ahead.begin() + static_cast<ptrdiff_t>(last));
  std::erase_if(fans_, [&](const Source& fan) { return hint(fan).prefix() > ahead[last]; });
}

// Keeps of `sources` the last before `from`, and those that follow it, `most` in all.
void WalkHints::keep_nearest(std::vector<Source>& sources, const Key& from, size_t most) {
  const auto prefix = [&](const Source& source) { return hint(source).prefix(); };
  std::ranges::sort(sources, {}, prefix);
  const auto before = std::ranges::lower_bound(sources, prefix_of(from), {}, prefix);
  if (before != sources.begin()) sources.erase(sources.begin(), before - 1);
  if (sources.size() <= most) return;
  sources.resize(most);
  complete_ = false;
}

}  // namespace farlist
