#include "list/names/emptier.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "index/leaves.h"
#include "list/members/members.h"

namespace farlist {
namespace {

constexpr size_t kHintsInARound = 512;
constexpr size_t kMostNodesInARound = 4 * kHintsInARound;
constexpr size_t kCancelsAtOnce = 32;
constexpr size_t kListsAtOnce = 32;
constexpr uint32_t kLeastPasses = 8;  // Before it gives up, and no sooner than a deadline.

}  // namespace

Result<uint64_t> Emptier::Job::answer(const Result<void>& outcome) const {
  if (is_in_doubt || (!outcome && cancelled != 0)) return tl::unexpected(Error::kUnknown);
  return outcome.map([this] { return cancelled; });
}

Operation Emptier::begin(const Job& job) {
  Operation operation = memory_.begin();
  operation.passes_doom = job.is_of_a_drop;
  return operation;
}

Task<Result<void>> Emptier::clear(List list, Job& job) {
  Vigil vigil(list, job.account);
  Group beside(memory_.scheduler());
  if (!job.is_of_a_drop) beside.spawn(vigil.prepare(memory_));
  Result<void> outcome = co_await cancel_hinted(list, job);
  co_await beside.join();
  // Otherwise it may be only the index that is out of reach.
  if (!outcome && outcome.error() == Error::kNoSuchList) co_return outcome;

  for (const Operation passes = begin(job);;) {
    vigil.begin_pass(memory_, search_.known_stamps());
    outcome = co_await cancel_walked(list, vigil, job);
    if (!outcome || job.is_of_a_drop) break;  // A drop itself finds what is left (X4).
    const Result<bool> counts = co_await vigil.counts(begin(job));
    if (!counts) outcome = tl::unexpected(counts.error());
    if (counts.value_or(true)) break;
    if (vigil.failures() >= kLeastPasses && memory_.late(passes)) {
      outcome = tl::unexpected(Error::kUnavailable);
      break;
    }
    vigil.note_failure(memory_);
  }
  vigil.end(memory_);
  co_return outcome;
}

Task<Result<void>> Emptier::cancel_walked(List list, Vigil& vigil, Job& job) {
  Result<void> outcome;
  std::vector<Entry> entries;
  for (Cursor cursor{list}; outcome && cursor.from;) {
    const Result<void> walked = co_await advance(cursor, entries, vigil, job);
    std::erase_if(entries, [&](const Entry& entry) { return !job.takes(entry.account); });
    Group group(memory_.scheduler());
    for (size_t i = std::min(entries.size(), kCancelsAtOnce); i != 0; --i) {
      group.spawn(cancel_all(list, entries, job, outcome));
    }
    co_await group.join();
    if (!walked) co_return walked;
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
    // At random, so that a call which is repeated does not give up the same lists each time.
    std::swap(progress.left.back(), progress.left[memory_.random().below(progress.left.size())]);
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

Task<Result<void>> Emptier::advance(Cursor& cursor, std::vector<Entry>& entries, Vigil& vigil,
                                    const Job& job) {
  return memory_.retry(begin(job), [this, &cursor, &entries, &vigil](Attempt attempt) {
    return walker_.advance(attempt, cursor, SIZE_MAX, entries, {.statuses = &vigil.statuses()});
  });
}

Task<Result<void>> Emptier::cancel_hinted(List list, Job& job) {
  Stretch stretch{list};
  for (std::optional<Key> from = Key::max(); from;) {
    std::vector<Pointer> slots;
    const auto list_hints = [&](Attempt attempt) {
      return read_hints(attempt, list, *from, slots);
    };
    const Result<std::optional<Key>> low = co_await memory_.retry(begin(job), list_hints);
    if (!low) co_return tl::unexpected(low.error());
    from = *low < from ? *low : std::nullopt;  // A page may be garbage.
    std::span<const Pointer> rest = slots;
    do {
      stretch.hinted = rest.first(std::min(rest.size(), kHintsInARound));
      rest = rest.subspan(stretch.hinted.size());
      stretch.is_at_front = rest.empty() && !from;
      const auto body = [&](Attempt attempt) { return run_round(attempt, stretch, job); };
      const Result<void> done = co_await memory_.retry(begin(job), body);
      if (!done) co_return done;
      job.pass(stretch.hinted.size());
    } while (!rest.empty());
  }
  co_return Result<void>();
}

// Gives the slots of one branch by falling key, and the key with which to go on.
Task<Result<std::optional<Key>>> Emptier::read_hints(Attempt attempt, List list, Key key,
                                                     std::vector<Pointer>& slots) {
  if (!search_.sightings().vouch_for(list, attempt) || !index_.tree().root(list).page()) {
    co_await search_.sight(attempt, list);
  }
  const Root root = index_.tree().root(list);
  if (!root.page() || !search_.may_use_index(attempt, list)) co_return std::nullopt;
  const uint8_t level = std::min<uint8_t>(root.level(), 1);
  LeafSample branch = co_await sample_leaves(attempt, index_.tree(), list, level, key);
  std::ranges::reverse(branch.leaves);
  for (const auto& [leaf, stands_for] : branch.leaves) {
    const Page::Indexes cells = leaf.sorted();
    for (size_t i = cells.size(); i-- != 0;) slots.push_back(leaf.hint(cells[i]).slot());
  }
  co_return branch.below;
}

Task<Result<void>> Emptier::run_round(Attempt attempt, Stretch& stretch, Job& job) {
  std::vector<Slot> nodes;
  co_await read_hinted_nodes(attempt, stretch, nodes);
  const size_t hinted = nodes.size();
  // A mark that only one copy refuses for its age would be in doubt.
  const bool is_old = !leaves_time(attempt.era(), memory_.homes().era());
  if (is_old && attempt.operation().expiries++ == 0) co_await attempt.interrupt();
  co_await follow_links(attempt, stretch, nodes);

  Victims victims;
  victims.reserve(nodes.size());
  Group group(memory_.scheduler());
  for (size_t i = 0; i < nodes.size(); ++i) {
    Slot& node = nodes[i];
    if (node.owner.kind() != Owner::kEntry || node.link.marked()) continue;
    stretch.end = std::min(node.key, stretch.end.value_or(node.key));
    if (node.is_conditional()) continue;  // Z3. The walk comes to it.
    if (job.takes(node.account())) group.spawn(mark(attempt.era(), node, i < hinted, victims, job));
  }
  co_await group.join();
  co_await unlinker_.unlink_now(std::move(victims), nodes);
  co_return Result<void>();
}

// Gives those that are in the list and have decided links, and at the front the head too.
Task<> Emptier::read_hinted_nodes(Attempt attempt, const Stretch& stretch,
                                  std::vector<Slot>& nodes) {
  const List list = stretch.list;
  if (!search_.sightings().vouch_for(list, attempt)) co_await search_.sight(attempt, list);
  // In this order they share chains, and a slot that has two hints is marked once.
  std::vector<Pointer> slots(stretch.hinted.begin(), stretch.hinted.end());
  std::ranges::sort(slots, {}, &Pointer::bits);
  slots.erase(std::unique(slots.begin(), slots.end()), slots.end());
  for (const Pointer slot : slots) nodes.push_back({.self = slot});
  Slot head{.self = head_of(list)};
  Round round(attempt);
  read_hinted(round, nodes);
  if (stretch.is_at_front) read_slot(round, head);
  co_await round.run();
  std::erase_if(nodes, [list](const Slot& slot) {
    return !slot.is_linked_in(list) || !slot.witnessed() || slot.link.marked() ||  // H1
           !slot.decided();
  });
  if (!stretch.is_at_front) co_return;
  co_await search_.take_head(round, list, head);
  nodes.push_back(head);
}

// Adds the entries that lack hints, following all the links side by side. It stops at a stone, at a
// link that is undecided, and in time for the marks.
Task<> Emptier::follow_links(Attempt attempt, const Stretch& stretch, std::vector<Slot>& nodes) {
  absl::flat_hash_set<uint64_t> known;
  for (const Slot& node : nodes) known.insert(node.self.bits());
  std::vector<Slot> targets;
  Round round(attempt);
  for (size_t followed = 0; followed < nodes.size() && nodes.size() < kMostNodesInARound;) {
    if (!leaves_time(attempt.era(), memory_.homes().era())) break;
    if (memory_.time_left(attempt.operation()) < memory_.deadline() / 2) break;
    targets.clear();
    for (; followed < nodes.size(); ++followed) {
      const Pointer target = nodes[followed].link.target();
      if (target && known.insert(target.bits()).second) targets.push_back({.self = target});
    }
    read_hinted(round, targets);
    co_await round.run();
    for (const Slot& slot : targets) {
      const bool is_beyond = stretch.end && slot.key >= *stretch.end;
      if (slot.is_entry_of(stretch.list) && slot.decided() && !is_beyond) nodes.push_back(slot);
    }
  }
}

// If it fails, the walk comes to the entry.
Task<> Emptier::mark(Era era, Slot& entry, bool hinted, Victims& victims, Job& job) {
  Operation operation = begin(job);
  const Attempt attempt(operation, era);
  const Step<Change> change =
      co_await attempt.run(list_.mark(attempt, entry, Link::kAnonymous, nullptr));
  job.is_in_doubt |= change == Change::kUnknown;
  if (change != Change::kDone) co_return;
  job.count(entry);
  victims.push_back({entry, era, hinted});
}

// One of several workers, which take the entries from the back.
Task<> Emptier::cancel_all(List list, std::vector<Entry>& entries, Job& job,
                           Result<void>& outcome) {
  const auto is_taken = [&job](const Slot& entry) { return job.takes(entry.account()); };
  while (outcome && !entries.empty()) {
    const Key key = entries.back().key;
    entries.pop_back();
    Operation operation = begin(job);
    const auto body = [&](Attempt attempt) { return cancel_if(attempt, list, key, is_taken, job); };
    const Result<void> done = co_await memory_.retry<Operation&>(operation, body);
    if (!done) outcome = done;
    job.pass(done ? 1 : 0);
    while (unlinker_.is_behind(list) && !memory_.late(operation)) {
      co_await memory_.pause(operation, memory_.rtt().round_trip());
    }
  }
}

Task<Result<void>> Emptier::cancel_if(Attempt attempt, List list, Key key, Condition condition,
                                      Job& job) {
  Position at(list, key, Position::Goal::kEntry);
  for (Change change = Change::kRefused; change != Change::kDone;) {
    co_await list_.find_settled(attempt, at);
    co_await members::get_past(attempt, list_, at);
    search_.end(attempt, at);
    if (at.found() == nullptr || !condition(*at.found())) co_return Result<void>();
    change = co_await list_.mark(attempt, *at.found(), Link::kAnonymous, nullptr);
    job.is_in_doubt |= change == Change::kUnknown;
    if (change == Change::kUnknown) co_await attempt.interrupt();
  }
  job.count(*at.found());
  unlinker_.unlink_later(at, attempt.era());
  co_return Result<void>();
}

}  // namespace farlist
