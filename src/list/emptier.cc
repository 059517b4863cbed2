#include "list/emptier.h"

#include <algorithm>

namespace farlist {
namespace {

constexpr size_t kSlotsInARound = 512;
constexpr size_t kCancelsAtOnce = 32;
constexpr size_t kListsAtOnce = 32;

}  // namespace

Result<uint64_t> Emptier::Job::answer(const Result<void>& outcome) const {
  // To repeat it would not help with these two.
  const bool is_final = !outcome && outcome.error() != Error::kUnavailable;
  if (!is_final && (is_in_doubt || (!outcome && cancelled != 0))) return tl::unexpected(Error::kUnknown);
  return outcome.map([this] { return cancelled; });
}

Task<Result<void>> Emptier::clear(List list, Job& job) {
  Result<void> outcome = co_await cancel_hinted(list, job);
  // It may be only the index that is out of reach.
  if (!outcome && outcome.error() != Error::kNoSuchList) outcome = Result<void>();
  std::vector<Entry> entries;
  for (std::optional<Key> from = Key::min(); outcome && from;) {
    const Result<std::optional<Key>> next = co_await scan(list, *from, entries);
    std::erase_if(entries, [&](const Entry& entry) { return !job.takes(entry.account); });
    Group group(memory_.scheduler());
    for (size_t i = std::min(entries.size(), kCancelsAtOnce); i != 0; --i) {
      group.spawn(cancel_all(list, entries, job, outcome));
    }
    co_await group.join();
    if (!next) co_return tl::unexpected(next.error());
    from = *next;
  }
  co_return outcome;
}

Task<Result<void>> Emptier::clear_all(std::vector<List> lists, Job& job) {
  Progress progress{.left = std::move(lists)};
  Group group(memory_.scheduler());
  for (size_t i = 0; i < kListsAtOnce; ++i) group.spawn(clear_some(progress, job));
  co_await group.join();
  co_return progress.outcome;
}

// One of several workers.
Task<> Emptier::clear_some(Progress& progress, Job& job) {
  while (!progress.left.empty()) {
    const List list = progress.left.back();
    progress.left.pop_back();
    const size_t ended_before = progress.ended;
    const Result<void> done = co_await clear(list, job);
    if (!done && done.error() != Error::kNoSuchList) progress.outcome = done;
    if (done || done.error() != Error::kUnavailable) ++progress.ended;
    // Nothing was within reach for a whole deadline. The rest would each wait out another.
    if (progress.ended == ended_before) progress.left.clear();
  }
}

Task<Result<void>> Emptier::check_whole(List list) {
  std::vector<Entry> entries;
  for (std::optional<Key> from = Key::min(); from; entries.clear()) {
    const Result<std::optional<Key>> next = co_await scan(list, *from, entries);
    if (!next) co_return tl::unexpected(next.error());
    from = *next;
  }
  co_return Result<void>();
}

Task<Result<std::optional<Key>>> Emptier::scan(List list, Key& from, std::vector<Entry>& entries) {
  return memory_.retry(memory_.begin(), [this, list, &from, &entries](Attempt attempt) {
    return walker_.scan(attempt, list, from, SIZE_MAX, entries);
  });
}

Task<Result<void>> Emptier::cancel_hinted(List list, Job& job) {
  for (std::optional<Key> from = Key::max(); from;) {
    std::vector<Pointer> slots;
    const auto list_hints = [&](Attempt attempt) { return read_hints(attempt, list, *from, slots); };
    const Result<std::optional<Key>> low = co_await memory_.retry(memory_.begin(), list_hints);
    if (!low) co_return tl::unexpected(low.error());
    for (std::span<const Pointer> rest = slots; !rest.empty();) {
      const auto some = rest.first(std::min(rest.size(), kSlotsInARound));
      rest = rest.subspan(some.size());
      const auto body = [&](Attempt attempt) { return run_round(attempt, list, some, job); };
      const Result<void> done = co_await memory_.retry(memory_.begin(), body);
      if (!done) co_return done;
    }
    from = *low < from ? *low : std::nullopt;  // A page may be garbage.
  }
  co_return Result<void>();
}

// Gives the slots of one branch by falling key, and the key with which to go on.
Task<Result<std::optional<Key>>> Emptier::read_hints(Attempt attempt, List list, Key key,
                                                     std::vector<Pointer>& slots) {
  if (!search_.sightings().vouch_for(list, attempt.era()) || !index_.tree().root(list).page()) {
    co_await search_.sight(attempt, list);
  }
  const Root root = index_.tree().root(list);
  if (!root.page() || !search_.may_use_index(attempt, list)) co_return std::nullopt;
  std::vector<Page> leaves;
  std::optional<Key> low;
  if (root.level() != 0) low = co_await index_.read_leaves(attempt, list, key, leaves);
  if (root.level() == 0) {
    const bool found = co_await index_.tree().fetch(attempt, list, 0, key, leaves.emplace_back());
    if (!found) leaves.clear();
  }
  for (const Page& leaf : leaves) {
    const Page::Indexes cells = leaf.sorted();
    for (size_t i = cells.size(); i-- != 0;) slots.push_back(leaf.hint(cells[i]).slot());
  }
  co_return low;
}

Task<Result<void>> Emptier::run_round(Attempt attempt, List list, std::span<const Pointer> pointers,
                                      Job& job) {
  if (!search_.sightings().vouch_for(list, attempt.era())) co_await search_.sight(attempt, list);
  // In this order they share chains, and a slot that has two hints is marked once.
  std::vector<Pointer> distinct(pointers.begin(), pointers.end());
  std::ranges::sort(distinct, {}, &Pointer::bits);
  distinct.erase(std::unique(distinct.begin(), distinct.end()), distinct.end());
  std::vector<Slot> slots;
  slots.reserve(distinct.size());
  for (const Pointer pointer : distinct) slots.push_back({.self = pointer});
  Round round(attempt);
  read_hinted(round, slots);
  co_await round.run();
  // A mark that only one copy refuses for its age would be in doubt.
  const bool is_old = !leaves_time(attempt.era(), memory_.homes().era());
  if (is_old && attempt.operation().expiries++ == 0) co_await attempt.interrupt();

  Victims victims;
  victims.reserve(slots.size());
  Group group(memory_.scheduler());
  for (Slot& slot : slots) {
    const bool is_present = slot.is_linked_in(list) && slot.witnessed() && !slot.link.marked();  // H1
    if (is_present && slot.decided() && job.takes(slot.account())) {
      group.spawn(mark(attempt.era(), slot, victims, job));
    }
  }
  co_await group.join();
  co_await unlinker_.unlink_now(std::move(victims));
  co_return Result<void>();
}

// If it fails, the walk comes to the entry.
Task<> Emptier::mark(Era era, Slot& entry, Victims& victims, Job& job) {
  Operation operation = memory_.begin();
  const Attempt attempt(operation, era);
  const Step<Change> change =
      co_await attempt.run(list_.mark(attempt, entry, Link::kAnonymous, nullptr));
  job.is_in_doubt |= change == Change::kUnknown;
  if (change != Change::kDone) co_return;
  ++job.cancelled;
  victims.push_back({entry, era});
}

// One of several workers, which take the entries from the back.
Task<> Emptier::cancel_all(List list, std::vector<Entry>& entries, Job& job,
                           Result<void>& outcome) {
  const auto is_taken = [&job](const Slot& entry) { return job.takes(entry.account()); };
  while (outcome && !entries.empty()) {
    const Key key = entries.back().key;
    entries.pop_back();
    Operation operation = memory_.begin();
    const auto body = [&](Attempt attempt) { return cancel_if(attempt, list, key, is_taken, job); };
    const Result<void> done = co_await memory_.retry<Operation&>(operation, body);
    if (!done) outcome = done;
    while (unlinker_.is_behind(list) && !memory_.late(operation)) {
      co_await memory_.pause(operation, memory_.rtt().round_trip());
    }
  }
}

Task<Result<void>> Emptier::cancel_if(Attempt attempt, List list, Key key, Condition condition,
                                      Job& job) {
  Position at(list, key, Position::Goal::kEntry);
  for (Change change = Change::kRefused; change != Change::kDone;) {
    const bool present = co_await list_.find_settled(attempt, at);
    search_.end(attempt, at);
    if (!present || !condition(*at.found())) co_return Result<void>();
    change = co_await list_.mark(attempt, *at.found(), Link::kAnonymous, nullptr);
    job.is_in_doubt |= change == Change::kUnknown;
    if (change == Change::kUnknown) co_await attempt.interrupt();
  }
  ++job.cancelled;
  unlinker_.unlink_later(at, attempt.era());
  co_return Result<void>();
}

}  // namespace farlist
