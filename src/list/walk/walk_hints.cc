#include "list/walk/walk_hints.h"

#include <algorithm>

#include "index/page_access.h"

namespace farlist {
namespace {

constexpr size_t kSpareHints = 8;  // Some are stale, or lie before the window.
constexpr size_t kFewHintsInLeaf = Page::capacity(0) / 4;  // Nearly every leaf has so many.
constexpr size_t kUsualHintsInLeaf = Page::capacity(0) * 3 / 5;
constexpr size_t kFewLeavesInBranch = Page::capacity(1) * 2 / 5;
constexpr size_t kManyLeavesInBranch = Page::capacity(1) * 3 / 4;
constexpr size_t kMostLeavesByCache = 128;  // Enough for a window on a fast link.
constexpr size_t kFewEntriesInFan = Slices::kCount / 12;
constexpr size_t kFewEmptyFans = 32;  // As a level that was busy until now has ahead of it.
constexpr size_t kSpareFans = 2;
constexpr size_t kEntriesForEachFanAtMost = 6;
constexpr uint32_t kWavesBetweenReadsOfALeaf = 3;
constexpr size_t kGrowthOfAllowance = 4;
constexpr size_t kMostGrowth = 256;
constexpr size_t kMostReportsInAWindow = 8;

// Calls `visit` with a stone of each fan that a hint stands for.
template <typename Visit>
void for_each_fan(Hint hint, const Visit& visit) {
  visit(FanHint(hint).stone(0));
}

// Looks up the key's page on each level, and not by the cache. A lookup tells their parents.
Task<> look_up_pages(Attempt attempt, Tree& tree, List list, Key key) {
  Page page;
  for (uint8_t level = tree.root(list).level(); level-- != 0;) {
    co_await tree.descend_to(attempt, list, level, key, page);
  }
}

}  // namespace

void WalkHints::clear(List list) {
  list_ = list;
  horizon_ = Key::max();
  is_whole_ = true;
  may_restore_ = false;
  has_taken_leaves_ = false;
  growth_ = 1;
  reports_ = 0;
  leaves_.clear();
  guess_ = nullptr;
  landed_.clear();
}

Task<> WalkHints::open_window(Attempt attempt, Key to, Extent extent) {
  clear(list_);
  extent_ = extent;
  to_ = to;
  const Key from = patches_.first().from;
  const bool is_short = extent.wanted < kFewHintsInLeaf;
  const size_t count =
      2 + std::min(extent.wanted / kFewHintsInLeaf, extent.most / kUsualHintsInLeaf);
  if (count > kMostLeavesByCache) co_await list_from_root(attempt, from, to, count);
  if (leaves_.empty() && !is_short) co_await list_from_cache(attempt, from, to, count);
  may_restore_ = true;
  if (!leaves_.empty()) {
    // Branches that were read in the midst of a split may overlap.
    std::ranges::sort(leaves_, {}, &ListedLeaf::high);
    const auto twice = std::ranges::unique(leaves_, {}, &ListedLeaf::high);
    leaves_.erase(twice.begin(), twice.end());
    horizon_ = leaves_.back().high;
  } else if (is_short || is_one_leaf()) {
    guess_ = &flights_.copies().add_leaf(tree_.guess_leaf(list_, from), Key::max());
    guess_->claim = Claim();
    guess_->has_landed = !guess_->self;
    if (guess_->self) flights_.to(guess_->self.home()).leaves.push_back(guess_);
  }
}

// Lists `count` leaves in one round trip for each level of a tall index. The branches of a busy
// list change too fast for the cache to know many in a row. Lists none if the root is amiss.
Task<> WalkHints::list_from_root(Attempt attempt, Key from, Key to, size_t count) {
  Root root = tree_.root(list_);
  if (!root.page()) root = co_await tree_.read_root(attempt, list_);
  if (!root.page() || root.level() < 2) co_return;
  std::vector<Child> below{{Key::max(), root.page()}};
  Round round(attempt);
  for (uint8_t level = root.level(); level != 0; --level) {
    branches_.clear();
    for (const Child& child : std::exchange(below, {})) branches_.emplace_back().self = child.page;
    for (Page& branch : branches_) read_page(round, branch);
    co_await round.run();
    if (level == root.level() && branches_[0].is(list_, level) && !branches_[0].leftmost()) {
      // The root has split, so the index may have grown taller.
      const Root now = co_await tree_.read_root(attempt, list_);
      if (now.level() > root.level()) co_await list_from_root(attempt, from, to, count);
      co_return;
    }
    size_t most = count;
    for (uint8_t i = 1; i < level; ++i) most = 2 + most / kFewLeavesInBranch;
    for (const Page& branch : branches_) {
      if (!branch.is(list_, level)) continue;
      const auto is_before = [&](const Page& other) { return other.high == branch.low; };
      if (has_neighbour_in_window(branch) && std::ranges::none_of(branches_, is_before)) {
        list_neighbour(branch, leaves_.end());
      }
      for (const uint32_t index : branch.sorted()) {
        const Child child = *branch.child(index);
        const bool has_enough = below.size() == most || (!below.empty() && below.back().high >= to);
        if (child.high >= from && !has_enough) below.push_back(child);
      }
    }
    // If all below is wanted, no branch need wait for the others of its level.
    size_t leaves = below.size();
    for (uint8_t i = 1; i < level && leaves <= count; ++i) leaves *= kManyLeavesInBranch;
    if (extent_.is_eager && extent_.wanted >= extent_.most && leaves <= count) {
      const auto next = static_cast<uint8_t>(level - 1);
      for (const Child& child : below) leaves_.push_back({child.page, child.high, next});
      co_return;
    }
  }
  for (const Child& child : below) leaves_.push_back({child.page, child.high});
}

// The same in one round trip if the cache knows the lowest branches. This repairs what is amiss.
Task<> WalkHints::list_from_cache(Attempt attempt, Key from, Key to, size_t count) {
  std::optional<Key> next = from;
  const auto wants_more = [&] { return next && *next <= to && leaves_.size() < count; };
  while (wants_more() && !is_one_leaf()) {
    const size_t branches = 1 + (count - leaves_.size()) / kFewLeavesInBranch;
    co_await tree_.fetch_branches(attempt, list_, *next, branches, branches_);
    if (branches_.empty()) break;
    for (const Page& branch : branches_) {
      for (const uint32_t index : branch.sorted()) {
        const Child child = *branch.child(index);
        if (!wants_more() || child.high < *next) continue;
        leaves_.push_back({child.page, child.high});
        next = child.high.successor();
      }
    }
    next = branches_.back().high.successor();
  }
}

Task<> WalkHints::check_guess(Attempt attempt, bool knows_root) {
  LeafCopy& leaf = *guess_;
  const Key from = patches_.first().from;
  // An eager walk reads this leaf's nodes while it looks for what has split off.
  const bool takes_any = extent_.is_eager && extent_.wanted >= extent_.most;
  bool found = leaf.serves(list_, 0) && (leaf.covers(from) || (takes_any && leaf.low_known()));
  if (found && leaf.occupied() == 0) tree_.merge_if_sparse(list_, leaf.self, 0, leaf.leftmost());
  if (extent_.wanted >= kFewHintsInLeaf && tree_.root(list_).level() != 0) {
    co_return co_await open_window(attempt, to_, extent_);  // Its one leaf has become several.
  }
  if (!found && (!knows_root || tree_.root(list_).page())) {
    found = co_await tree_.descend_to(attempt, list_, 0, from, leaf);
  }
  guess_ = nullptr;
  if (!found) co_return;
  horizon_ = leaf.expected_high = leaf.high;
  leaves_.push_back({.page = leaf.self, .high = leaf.high, .due_in = kNever});
  landed_.push_back(&leaf);
}

bool WalkHints::may_have_spare_leaves() const {
  return leaves_.size() * kUsualHintsInLeaf > extent_.wanted;
}

void WalkHints::land(LeafCopy& leaf) {
  leaf.has_landed = true;
  if (&leaf != guess_) landed_.push_back(&leaf);
}

std::vector<WalkHints::ListedLeaf>::iterator WalkHints::leaf_for(const Key& key) {
  return std::ranges::lower_bound(leaves_, key, {}, &ListedLeaf::high);
}

void WalkHints::ask(LapNumber lap) {
  if (!landed_.empty()) take_leaves(lap);
  auto leaf = leaves_.begin();
  for (const Patch& patch : patches_.awake()) {
    if (patch.state == Patch::kClosed) break;
    while (leaf != leaves_.end() && leaf->high < patch.reached) ++leaf;
    for (; leaf != leaves_.end(); ++leaf) {
      if (leaf->due_in <= lap) {
        leaf->due_in = kNever;
        LeafCopy& copy = flights_.copies().add_leaf(leaf->page, leaf->high);
        flights_.to_hints_of(leaf->page.home()).leaves.push_back(&copy);
      }
      if (patch.to && leaf->high >= *patch.to) break;
    }
  }
}

// Takes the leaves that have landed, in their order. The window ends where the allowance does.
void WalkHints::take_leaves(LapNumber lap) {
  const uint32_t laps_of_a_wave = extent_.is_eager ? kLapsOfAnEagerWave : 1;
  std::ranges::sort(landed_, {}, &LeafCopy::expected_high);
  // The list's first entry is nearly always in its first fans.
  const size_t fans = std::max(
      extent_.wanted == 1 ? 1 : kFewEmptyFans,
      std::min(extent_.wanted / kFewEntriesInFan, extent_.most / kEntriesForEachFanAtMost));
  Allowance left{std::min(extent_.entries() * growth_, extent_.most) + kSpareHints,
                 (kSpareFans + fans) * growth_};
  flights_.copies().expect_entries(std::min(left.entries, landed_.size() * kUsualHintsInLeaf));

  for (const LeafCopy* const leaf : landed_) {
    const auto listed = leaf_for(leaf->expected_high);
    if (listed == leaves_.end() || listed->page != leaf->self) continue;
    if (listed->level != 0) {
      if (leaf->is(list_, listed->level)) find_split(*leaf);
      unfold(*leaf, leaf_for(leaf->expected_high));
      continue;
    }
    has_taken_leaves_ = true;
    if (!leaf->is(list_, 0) || leaf->high != listed->high) {
      leaves_.erase(listed);  // If it was merged, the next has its keys.
      continue;
    }
    const bool is_new = listed->patience == 0;
    const size_t taken = take_hints(*leaf, *listed, left);
    const bool was_worth_it = is_new || taken != 0;
    listed->patience =
        was_worth_it ? kWavesBetweenReadsOfALeaf * laps_of_a_wave : 2 * listed->patience;
    listed->due_in = lap - 1 + listed->patience;

    if (is_new && (left.entries == 0 || left.fans == 0)) {
      horizon_ = listed->high;
      leaves_.erase(listed + 1, leaves_.end());
    }
    find_split(*leaf);
  }
  landed_.clear();
  if (!is_whole_) growth_ = std::min(kGrowthOfAllowance * growth_, kMostGrowth);
}

// Lists the children of a branch in its place. One that is amiss has none.
void WalkHints::unfold(const Page& branch, std::vector<ListedLeaf>::iterator listed) {
  std::vector<ListedLeaf> children;
  std::optional<Key> next = patches_.first().from;
  if (listed != leaves_.begin()) next = std::max(next, listed[-1].high.successor());
  if (branch.is(list_, listed->level)) {
    for (const uint32_t index : branch.sorted()) {
      const Child child = *branch.child(index);
      if (!next || *next > to_ || child.high < *next || child.high > listed->high) continue;
      children.push_back({child.page, child.high, static_cast<uint8_t>(listed->level - 1)});
      next = child.high.successor();
    }
  }
  leaves_.insert(leaves_.erase(listed), children.begin(), children.end());
}

// A page that has split leads to one that was not listed. The leaves below such a branch could also
// be found from the next, but only one in each round trip.
void WalkHints::find_split(const Page& page) {
  if (!has_neighbour_in_window(page)) return;
  const auto listed = leaf_for(page.low);
  if (listed != leaves_.end() && listed->page == page.self) list_neighbour(page, listed);
}

// Whether the page's left link leads to keys that the walk still needs.
bool WalkHints::has_neighbour_in_window(const Page& page) const {
  return !page.leftmost() && page.low_known() && page.low < page.high &&
         page.low >= patches_.first().from;
}

// If the split is old, the client that made it may have stopped before it had told the parent.
void WalkHints::list_neighbour(const Page& page, std::vector<ListedLeaf>::iterator place) {
  leaves_.insert(place, {page.left.target(), page.low, page.level()});
  const bool is_being_told = page.claim.era() + kLag > memory_.homes().era();
  if (is_being_told || reports_++ >= kMostReportsInAWindow) return;
  memory_.try_in_background(Urgency::kNow, memory_.homes().era(),
                            [&tree = tree_, list = list_, key = page.low](Attempt own) {
                              return look_up_pages(own, tree, list, key);
                            });
}

// Gives how many nodes it has asked for. Only for a short window is it worth sorting the hints.
size_t WalkHints::take_hints(const LeafCopy& leaf, ListedLeaf& listed, Allowance& left) {
  entries_.clear();
  fans_.clear();

  for_each_bit(leaf.occupied(), [&](uint32_t index) {
    const Hint hint = leaf.hint(index);
    const auto cell = static_cast<uint8_t>(index);
    if (FanHint::is_one(hint)) [[unlikely]] {
      return for_each_fan(hint, [&](Pointer stone) { fans_.push_back({stone, cell}); });
    }
    entries_.push_back({hint.slot(), cell});
  });
  size_t before_window = 0;
  if (const Key& from = patches_.first().from; from > leaf.lower_bound()) {
    before_window = std::ranges::count_if(entries_, [&, first = prefix_of(from)](Source entry) {
      return leaf.hint(entry.cell).prefix() < first;
    });
  }

  const size_t hints = entries_.size() + fans_.size();
  WalkCopies& copies = flights_.copies();
  size_t known = 0;
  const bool is_short = extent_.entries() * growth_ < kFewHintsInLeaf;
  if (is_short) {
    keep_nearest(leaf, entries_, left.entries);
    // Fans beyond the entries that are wanted are of no use.
    if (const size_t last = extent_.entries() + kSpareHints / 2; last < entries_.size()) {
      const KeyPrefix bound = leaf.hint(entries_[last].cell).prefix();
      std::erase_if(fans_, [&](Source fan) { return leaf.hint(fan.cell).prefix() > bound; });
    }
  }
  if (fans_.size() > left.fans) {
    known = std::erase_if(fans_, [&](Source fan) { return copies.fan(fan.node) != nullptr; });
  }
  if (is_short || fans_.size() > left.fans) keep_nearest(leaf, fans_, left.fans);
  listed.is_whole = known + entries_.size() + fans_.size() == hints;
  is_whole_ &= listed.is_whole;

  const size_t entries = ask_for_entries(entries_, leaf.number);
  size_t fans = 0;

  for (const auto [stone, cell] : fans_) fans += ask_for_fan(stone, leaf.number, cell) ? 1 : 0;
  left.entries -= std::min(left.entries, entries - std::min(entries, before_window));
  left.fans -= fans;
  return entries + fans;
}

// Keeps of `sources` the last before the first gap, and those that follow it, `most` in all.
void WalkHints::keep_nearest(const Page& leaf, std::vector<Source>& sources, size_t most) {
  const auto prefix = [&](Source source) { return leaf.hint(source.cell).prefix(); };
  std::ranges::sort(sources, {},
                    [&](Source source) { return prefix(source) | source.node.bits(); });
  auto before = std::ranges::lower_bound(sources, prefix_of(patches_.first().from), {}, prefix);
  if (before != sources.begin()) {
    before = std::ranges::find(sources, before[-1].cell, &Source::cell);
  }
  sources.erase(sources.begin(), before);
  if (sources.size() > most) sources.resize(most);
}

void WalkHints::ask_for(Pointer node) {
  Source source{node, 0};
  if (!node.is_stone()) ask_for_entries({&source, 1}, CopyNotes::kNoLeaf);
  if (node.is_stone()) ask_for_fan(node, CopyNotes::kNoLeaf, 0);
}

// Gives how many are new to the walk. A leaf's entries are in few homes, and those of one home
// share a chain if they are adjacent.
size_t WalkHints::ask_for_entries(std::span<Source> sources, uint32_t leaf) {
  WalkCopies& copies = flights_.copies();
  const BlockRange slots = memory_.geometry().slots();
  size_t count = 0;
  while (!sources.empty()) {
    const HomeId home = sources[0].node.home();
    const bool is_worth_trying = memory_.homes().worth_trying(home);
    Flight* flight = nullptr;
    size_t others = 0;
    for (const auto [slot, cell] : sources) {
      if (slot.home() != home) {
        sources[others++] = {slot, cell};
      } else if (!is_worth_trying || !slots.has(slot.index())) [[unlikely]] {
        if (leaf != CopyNotes::kNoLeaf) erase_cell_at(leaf, cell);
      } else {
        const auto [copy, is_new] = copies.add_entry(slot);
        if (is_new || !copy.has_hint()) std::tie(copy.leaf, copy.cell) = std::pair(leaf, cell);
        if (!is_new) continue;
        if (flight == nullptr) flight = &flights_.to(home);
        flight->entries.push_back(&copy);
        ++count;
      }
    }
    sources = sources.first(others);
  }
  return count;
}

// Gives whether it is new to the walk.
bool WalkHints::ask_for_fan(Pointer stone, uint32_t leaf, uint8_t cell) {
  if (!could_be_stone(memory_, stone)) {
    if (leaf != CopyNotes::kNoLeaf) erase_cell_at(leaf, cell);
    return false;
  }
  const auto [copy, is_new] = flights_.copies().add_fan(Pointer::to_stone(stone, 0));
  if (!is_new) return false;
  copy.leaf = leaf;
  copy.cell = cell;
  copy.first_witnessed = Slices::kLast;  // Only that one usually leads to another fan (H10).
  flights_.to(stone.home()).fans.push_back(&copy);
  return true;
}

void WalkHints::erase_cell_at(uint32_t leaf, uint8_t cell) {
  post_cell(memory_, memory_.homes().era(), flights_.copies().leaf(leaf).cell_ref(cell), Cell());
}

void WalkHints::erase_hint(const EntryCopy& entry) {
  if (entry.has_hint()) erase_cell_at(entry.leaf, entry.cell);
}

void WalkHints::erase_hint_if_stale(const FanCopy& fan) {
  if (!fan.has_hint()) return;
  const FanHint hint(flights_.copies().leaf(fan.leaf).hint(fan.cell));
  if (!hint.stands_for(fan, list_)) erase_cell_at(fan.leaf, fan.cell);
}

void WalkHints::restore(Era era) {
  std::vector<const EntryCopy*>& unhinted = patches_.unhinted();
  std::erase_if(unhinted, [&](const EntryCopy* entry) {
    if (!may_restore_ || entry->has_hint() || entry->state != CopyNotes::kUsable) return true;
    const auto leaf = leaf_for(entry->key);
    return leaves_.empty() ? guess_ != nullptr : leaf == leaves_.end() || !leaf->is_whole;
  });
  if (unhinted.empty()) return;

  // The entries among stones get no hints.
  const auto key_of = [](const EntryCopy* entry) { return entry->key; };
  std::ranges::sort(unhinted, {}, key_of);
  std::vector<bool> is_in_fan(unhinted.size());
  for (const auto& [block, fan] : flights_.copies().fans()) {
    if (fan->state != CopyNotes::kUsable) continue;
    const auto place_of = [&](const Key& key) {
      return is_in_fan.begin() +
             (std::ranges::lower_bound(unhinted, key, {}, key_of) - unhinted.begin());
    };
    const Slices slices = fan->slices();
    if (slices.base < slices.end()) std::fill(place_of(slices.base), place_of(slices.end()), true);
  }
  std::vector<Slot> entries;
  for (size_t i = 0; i < unhinted.size(); ++i) {
    if (!is_in_fan[i]) entries.push_back(static_cast<const Slot&>(*unhinted[i]));
  }
  unhinted.clear();
  // A list without an index gets one only if it is long enough.
  if (entries.size() >= (leaves_.empty() ? kSpareHints : 1))
    index_.restore(era, std::move(entries));
}

}  // namespace farlist
