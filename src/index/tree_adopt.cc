// Telling the level above of new pages. Until it knows of an *orphan*, lookups reach that only by
// the links of its neighbours, one in a round trip.
#include <algorithm>

#include "index/page_access.h"
#include "index/tree.h"
#include "index/tuning.h"

namespace farlist {

void Tree::add_to_parent(const Page& page) {
  put({page.list(), static_cast<uint8_t>(page.level() + 1), true, page.high,
       Cell::of(Child{page.high, page.self})});
}

// One by one, many would wait for each other's splits of the parent. So one task has them all.
void Tree::add_to_parent(std::span<const Page> pages) {
  const List list = pages.front().list();
  const auto level = static_cast<uint8_t>(pages.front().level() + 1);
  const bool has_task = orphans_.contains({list.id, level});
  if (pages.size() <= 2 && !has_task) {
    for (const Page& page : pages) add_to_parent(page);
    return;
  }
  for (const Page& page : pages) orphans_[{list.id, level}].push_back({page.high, page.self});
  if (!has_task) memory_.scheduler().spawn_background(adopt_orphans(list, level));
}

// What this fails to store is put one by one.
Task<> Tree::adopt_orphans(List list, uint8_t level) {
  for (int in_vain = 0; !orphans_[{list.id, level}].empty() && in_vain < tuning::kPutTries;) {
    std::vector<Child> orphans = std::exchange(orphans_[{list.id, level}], {});
    std::ranges::sort(orphans, {}, &Child::high);
    std::vector<Child> left;
    Group group(memory_.scheduler());
    for (std::span<const Child> rest = orphans; !rest.empty();) {
      const Pointer parent = cache_.guess(list, level, rest.front().high);
      const auto end = std::find_if(rest.begin() + 1, rest.end(), [&](const Child& child) {
        return cache_.guess(list, level, child.high) != parent;
      });
      group.spawn(adopt(list, level, {rest.begin(), end}, left));
      rest = {end, rest.end()};
    }
    co_await group.join();
    in_vain = left.size() == orphans.size() ? in_vain + 1 : 0;
    std::ranges::copy(left, std::back_inserter(orphans_[{list.id, level}]));
  }
  const auto rest = orphans_.extract({list.id, level});
  for (const Child& child : rest.mapped()) put({list, level, true, child.high, Cell::of(child)});
}

Task<> Tree::adopt(List list, uint8_t level, std::vector<Child> orphans, std::vector<Child>& left) {
  const auto body = [&](Attempt attempt) { return try_adopt(attempt, list, level, orphans); };
  std::ignore = co_await memory_.try_once(Urgency::kNow, memory_.homes().era(), body);
  left.insert(left.end(), orphans.begin(), orphans.end());
}

// Changes the first orphan's parent once. Removes from `orphans` those that it has seen there.
Task<> Tree::try_adopt(Attempt attempt, List list, uint8_t level, std::vector<Child>& orphans) {
  Page page;
  const bool found = co_await fetch(attempt, list, level, orphans.front().high, page);
  if (!found) {
    const bool worth_another_try = co_await add_root(attempt, list, level, Need::kRequired);
    if (!worth_another_try) orphans.clear();
    co_return;
  }
  const auto is_held = [&](const Child& child) {
    return page.covers(child.high) && page.holds(Cell::of(child));
  };
  std::erase_if(orphans, is_held);
  std::vector<Child> own;
  std::ranges::copy_if(orphans, std::back_inserter(own),
                       [&](const Child& child) { return page.covers(child.high); });
  if (own.empty()) co_return;
  // A lifter's leaves come at a steady pace, and walks need those that fit at once.
  if (page.count() + own.size() > page.capacity() && queue_.has_a_rush(list)) {
    co_await reshape(attempt, page, move_lower_parts(attempt, page, cut_at_children(page, own)));
    co_return;
  }

  Page after = page;
  uint64_t occupied = page.occupied();
  for (const Child& child : own) after.add(Cell::of(child), occupied, memory_.random());
  Round round(attempt);
  change_cells(round, page, after);
  read_page(round, page);
  co_await round.run();
  if (!page.serves(list, level)) co_return;
  cache_.remember(page);
  std::erase_if(orphans, is_held);
  if (page.count() < tuning::split_at(level)) co_return;
  co_await split_if_full(attempt, list, level, own.back().high);
}

// Deals a branch's children, and new ones, out evenly. The last share is left to the branch itself.
std::vector<Tree::Part> Tree::cut_at_children(const Page& page, std::vector<Child> children) {
  for (const uint32_t index : page.sorted()) children.push_back(*page.child(index));
  std::ranges::sort(children, {}, &Child::high);
  const size_t shares = children.size() / tuning::split_at(page.level()) + 1;
  std::vector<Part> parts(shares);
  for (size_t i = 0; i < children.size(); ++i) {
    Part& part = parts[i * shares / children.size()];
    part.high = children[i].high;
    part.cells.push_back(Cell::of(children[i]));
  }
  std::erase_if(parts, [&](const Part& part) { return part.high == children.back().high; });
  return parts;
}

}  // namespace farlist
