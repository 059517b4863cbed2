#include "index/hint_queue.h"

#include <algorithm>

#include "index/tree.h"

namespace farlist {
namespace {

// Up to `most` of the entries, evenly spread, and the last among them.
std::vector<Slot> spread_sample(std::span<const Slot> entries, size_t most) {
  const size_t count = std::min(entries.size(), most);
  std::vector<Slot> sample;
  for (size_t i = 1; i <= count; ++i) sample.push_back(entries[i * entries.size() / count - 1]);
  return sample;
}

}  // namespace

size_t HintQueue::size(List list) const {
  const auto found = lists_.find(list.id);
  return found != lists_.end() ? found->second.size() : 0;
}

void HintQueue::add(List list, const Key& key, Pointer entry) {
  const auto [found, is_new] = lists_.try_emplace(list.id);
  if (found->second.size() < tuning::kMostQueuedHints) found->second[key] = entry;
  if (is_new) memory_.scheduler().spawn_background(drain(list));
}

void HintQueue::forget(List list, const Key& key, Pointer entry) {
  const auto found = lists_.find(list.id);
  if (found == lists_.end()) return;
  const auto hint = found->second.find(key);
  if (hint != found->second.end() && hint->second == entry) found->second.erase(hint);
}

Pointer HintQueue::last_within(List list, const Key& low, const Key& high) const {
  const auto found = lists_.find(list.id);
  if (found == lists_.end()) return {};
  auto hint = found->second.upper_bound(high);
  return hint != found->second.begin() && (--hint)->first >= low ? hint->second : Pointer();
}

// Gives up if passes store nothing, as when no page is to be had. A few of the hints then take the
// places of others, so that no long stretch is left without any.
Task<> HintQueue::drain(List list) {
  Scheduler& scheduler = memory_.scheduler();
  Hints& hints = lists_.at(list.id);
  co_await scheduler.yield();  // For the other hints of this turn.
  std::vector<Slot> entries;
  for (int in_vain = 0; !hints.empty() && in_vain < tuning::kPassesInVain;) {
    entries.clear();
    for (const auto& [key, entry] : hints) {
      entries.emplace_back(Slot::of(list, {.key = key})).self = entry;
    }
    Pass pass{Group(scheduler)};
    co_await store(pass, entries);
    co_await pass.group.join();
    // Only now, since the branches are still learning of a pass's new leaves while it lasts.
    for (const Slot& entry : pass.stored) forget(list, entry.key, entry.self);
    in_vain = pass.stored.empty() ? in_vain + 1 : 0;
  }
  const size_t left = hints.size();
  lists_.erase(list.id);
  for (const Slot& entry : spread_sample(entries, left / tuning::kEntriesOfAHintInAShortage)) {
    tree_.put({list, 0, false, entry.key, Cell::of(entry)});
  }
}

Task<> HintQueue::store(Pass& pass, std::span<const Slot> entries) {
  if (entries.empty()) co_return;
  const auto body = [&](Attempt attempt) { return store_in_middle_leaf(attempt, pass, entries); };
  std::ignore = co_await memory_.try_once(Urgency::kNow, memory_.homes().era(), body);
}

// Leaves the entries on either side of that leaf to other tasks. If the leaf has more than one
// split can take, a sample goes first, and the next pass finds many leaves to split at once.
Task<> HintQueue::store_in_middle_leaf(Attempt attempt, Pass& pass, std::span<const Slot> entries) {
  const Slot& middle = entries[entries.size() / 2];
  Page leaf;
  const bool found = co_await tree_.fetch(attempt, middle.owner.list(), 0, middle.key, leaf);
  if (found) {
    const auto side = [&](const Slot& entry) {
      return leaf.covers(entry.key) ? 0 : (entry.key < middle.key ? -1 : 1);
    };
    const auto own = std::ranges::equal_range(entries, 0, {}, side);
    pass.group.spawn(store(pass, {entries.begin(), own.begin()}));
    pass.group.spawn(store(pass, {own.end(), entries.end()}));
    entries = {own.begin(), own.end()};
  }
  const std::vector<Slot> sample = spread_sample(entries, tuning::kMostHintsOfASplit);
  std::span<const Slot> left = sample;
  std::ignore = co_await attempt.run(tree_.put_all(attempt, left));
  std::ranges::copy(std::span(sample).first(sample.size() - left.size()),
                    std::back_inserter(pass.stored));
}

}  // namespace farlist
