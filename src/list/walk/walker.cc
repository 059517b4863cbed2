#include "list/walk/walker.h"

#include <algorithm>

namespace farlist {
namespace {

constexpr size_t kDeliveredForEachRead = 4;
constexpr size_t kMostSpareWalks = 4;
constexpr size_t kMostKeptWalks = 64;
constexpr size_t kMostKeptInAll = 4 * BatchSizer::kMost;  // Entries, besides the latest walk's.
constexpr Nanos kRoundTripsOfAWay = 32;
constexpr Nanos kDeadlinesUntilOutrun = 4;
constexpr Nanos kLeastUntilOutrun = 8 * kSecond;

}  // namespace

Task<Result<void>> Walker::advance(Attempt attempt, Cursor& cursor, size_t limit,
                                   std::vector<Entry>& out, WalkExtras extras) {
  Operation& operation = attempt.operation();
  Scheduler& scheduler = memory_.scheduler();
  if (cursor.from > cursor.to) cursor.from.reset();
  if (limit == 0 || !cursor.from) co_return co_await sight(attempt, cursor.list);
  const Key from = *cursor.from;
  std::unique_ptr<Walk> walk = take_kept(cursor);
  // What an earlier call has read ahead tells nothing of a drop since.
  Result<void> standing;
  Group beside(scheduler);
  if (walk && operation.cost.round_trips == 0)
    beside.spawn(look_at_head(operation, cursor.list, standing));
  if (!walk) walk = begin(cursor);
  walk->report_to(extras.statuses);
  walk->expect_marked(extras.marked);
  Patches& patches = walk->patches();

  Step<void> outcome;
  size_t longest = std::min(limit, BatchSizer::kMost);
  Nanos began = scheduler.active_time();
  const std::optional<Trail> trail = trails_.take(cursor.list, from, began - memory_.deadline());
  if (!walk->has_whole_batch(longest)) {
    // A call for a few entries, such as a gateway's `first`, is too cheap and too urgent to wait.
    const uint32_t spent = operation.cost.round_trips;
    if (limit > BatchSizer::kLeast && spent == 0 && backoff_.should_look()) {
      co_await await_free_core(operation);
      began = scheduler.active_time();
    }
    size_t most = sizer_.begin(memory_.rtt().round_trip());
    // One attempt expires whenever a client has been idle. After two, it is slow and takes no risk.
    if (operation.expiries > 1) most = BatchSizer::kLeast;
    longest = std::min(longest, kDeliveredForEachRead * most);
    // Eagerness buys time with cycles, which are just what a crowded host lacks.
    const bool is_eager =
        !is_beside_its_nodes_ && most >= BatchSizer::kOnSlowLink && longest > BatchSizer::kLeast;
    eager_attempts_ += static_cast<uint64_t>(is_eager);

    const Nanos asked = scheduler.now();
    outcome = co_await attempt.run(walk->read(attempt, longest, most, is_eager));
    walk->rest();
    const uint32_t round_trips = operation.cost.round_trips - spent;
    const Nanos took = scheduler.now() - asked;
    backoff_.note_attempt(took, round_trips, scheduler.cold());
    if (outcome) sizer_.succeeded(took, round_trips, backoff_.wait_for_core());
    // Only the bulk depends on the size. A short window takes as long to list, and has holes just
    // as deep, of which it reads fewer side by side.
    if (!outcome) sizer_.interrupted(walk->is_in_bulk() ? round_trips : 0);
    most_copies_ = std::max(most_copies_, walk->most_copies());
    shortcuts_ += patches.take_shortcuts();
  }

  co_await beside.join();
  if (!standing && standing.error() != Error::kLost) {
    recycle(std::move(walk));
    // A walk that reads anew can do without the head, as long as a sighting lasts (X2).
    if (standing.error() == Error::kUnavailable) co_await attempt.interrupt();
    co_return standing;
  }

  // What is ready makes a short batch, unless the next attempt can go on at once.
  const bool is_held_up = !outcome && (outcome.error().fatal || outcome.error().home_count != 0 ||
                                       memory_.late(operation));
  const bool ends =
      outcome || walk->has_whole_batch(longest) || (is_held_up && patches.ready() != 0);
  const size_t delivered = ends ? std::min(longest, patches.ready()) : 0;
  const Era oldest_claim = delivered != 0 ? patches.first().oldest_claim : kTimeless;
  if (extras.is_straight != nullptr) *extras.is_straight = ends && walk->is_straight();
  patches.give(delivered, out, extras.slots);
  cursor.from = patches.next();
  if (delivered != 0) leave_bookmark(*walk, from, out.back(), limit);
  const bool is_damaged = patches.first().state == Patch::kDamaged && delivered < longest;
  const Pointer damage = patches.first().at;
  if (cursor.from && !is_damaged) {
    keep(std::move(walk), cursor);
  } else {
    recycle(std::move(walk));
  }

  // No short batch, since the next might begin beyond the damage and never tell of it.
  if (is_damaged) co_await search_.fail_as_damaged(attempt, cursor.list, damage);
  const bool sets_the_pace = cursor.from && delivered < limit && (trail || delivered != 0);
  if (sets_the_pace && extend_trail(trail, cursor, began, oldest_claim) == Headway::kOutrun) {
    co_return tl::unexpected(Error::kUnavailable);  // I2
  }
  if (!ends) co_await make_way(attempt, cursor, from, outcome.error());
  co_return Result<void>();
}

// It is an operation of its own, so that it can share the round trips of the batch. It leaves the
// batch time to go on without it.
Task<> Walker::look_at_head(const Operation& batch, List list, Result<void>& standing) {
  Operation operation(memory_, batch.deadline - memory_.time_left(batch) / 2, batch.urgency);
  operation.passes_doom = batch.passes_doom;
  const auto body = [this, list](Attempt attempt) { return sight(attempt, list); };
  standing = co_await memory_.retry<Operation&>(operation, body);
}

Task<Result<void>> Walker::sight(Attempt attempt, List list) {
  co_await search_.sight(attempt, list);
  co_return Result<void>();
}

// Interrupts an attempt that began at `from` and has only passed marked entries. The next goes on
// from there, under the same deadline (D2).
Attempt::Interrupt Walker::make_way(Attempt attempt, const Cursor& cursor, const Key& from,
                                    const Interruption& why) {
  if (*cursor.from != from) attempt.operation().expiries = 0;
  return attempt.interrupt(why);
}

void Walker::forget(const Cursor& cursor) {
  if (std::unique_ptr<Walk> walk = take_kept(cursor)) recycle(std::move(walk));
}

Pointer Walker::last_given(const Cursor& cursor) {
  const Bookmark& bookmark = bookmark_of(cursor.list);
  const bool applies = bookmark.list == cursor.list && bookmark.from == cursor.from;
  return applies && !bookmark.way.empty() ? bookmark.way.back() : Pointer();
}

void Walker::suggest_last_given(const Cursor& cursor, Pointer entry) {
  if (!entry || !cursor.from) return;
  bookmark_of(cursor.list) = {cursor.list, *cursor.from, INT64_MAX, {entry}};
}

// Gives null unless the cursor is just as its walk has left it.
std::unique_ptr<Walk> Walker::take_kept(const Cursor& cursor) {
  const auto kept = std::ranges::find(kept_, cursor.walk, &Kept::number);  // I3
  if (kept == kept_.end()) return nullptr;
  std::unique_ptr<Walk> walk = std::move(kept->walk);
  kept_.erase(kept);
  const bool fits = walk->list() == cursor.list && walk->to() == cursor.to &&
                    walk->patches().next() == cursor.from;
  if (!fits) recycle(std::exchange(walk, nullptr));
  return walk;
}

std::unique_ptr<Walk> Walker::begin(const Cursor& cursor) {
  if (spare_.empty()) {
    spare_.push_back(std::make_unique<Walk>(memory_, eras_, index_, search_, list_));
  }
  std::unique_ptr<Walk> walk = std::move(spare_.back());
  spare_.pop_back();
  const Bookmark& bookmark = bookmark_of(cursor.list);
  const bool applies = bookmark.list == cursor.list && bookmark.from == cursor.from &&
                       memory_.scheduler().now() < bookmark.until;
  walk->begin(cursor.list, *cursor.from, cursor.to, applies ? bookmark.way : Walk::Way());
  return walk;
}

// For a batch that began at `from`, and has given out entries up to `last`.
void Walker::leave_bookmark(Walk& walk, const Key& from, const Entry& last, size_t limit) {
  Bookmark& bookmark = bookmark_of(walk.list());
  if (from == Key::min() && limit == 1) {
    const Nanos until = memory_.scheduler().now() + kRoundTripsOfAWay * memory_.rtt().round_trip();
    bookmark = {walk.list(), from, until, walk.fans_up_to(last.key)};
  } else if (const std::optional<Key> next = walk.patches().next()) {
    bookmark = {walk.list(), *next, INT64_MAX, {walk.patches().last_given()}};
  }
}

void Walker::keep(std::unique_ptr<Walk> walk, Cursor& cursor) {
  const Nanos now = memory_.scheduler().active_time();
  size_t size = 0;
  for (const Kept& kept : kept_) size += kept.size;
  while (!kept_.empty() && (kept_.size() == kMostKeptWalks || size > kMostKeptInAll ||
                            kept_.front().since + memory_.deadline() < now)) {  // I4
    size -= kept_.front().size;
    recycle(std::move(kept_.front().walk));
    kept_.erase(kept_.begin());
  }
  // The numbers begin at random, since a cursor may pass to another client.
  if (last_number_ == 0) last_number_ = memory_.random().next() / 2;
  cursor.walk = ++last_number_;
  size = walk->size();
  kept_.push_back({std::move(walk), cursor.walk, size, now});
}

void Walker::recycle(std::unique_ptr<Walk> walk) {
  if (spare_.size() == kMostSpareWalks) return;
  walk->end();
  spare_.push_back(std::move(walk));
}

// Leaves the batch three quarters of its deadline. A long deadline is no reason to wait longer,
// since the core may never be free.
Task<> Walker::await_free_core(const Operation& operation) {
  constexpr Nanos kLongestWait = kSecond / 2;
  Scheduler& scheduler = memory_.scheduler();
  const Nanos spare =
      std::min(memory_.time_left(operation) - memory_.deadline() / 4 * 3, kLongestWait);
  if (spare <= 0) co_return;
  const WalkBackoff::Wait wait{.began = scheduler.now(), .until = scheduler.now() + spare};
  for (;;) {
    const Nanos before = scheduler.now();
    co_await memory_.pause(operation, WalkBackoff::kLook);
    const Nanos now = scheduler.now();
    // If the turn is not cold, it was the caller that kept this task waiting, and not the core.
    const Nanos waited = scheduler.cold() ? now - before : 0;
    const std::optional<Nanos> sleep = backoff_.after_look(wait, now, waited, memory_.random());
    if (!sleep) co_return;
    co_await memory_.pause(operation, *sleep);
  }
}

// For a batch that has ended before its caller's limit.
Walker::Headway Walker::extend_trail(std::optional<Trail> trail, const Cursor& cursor, Nanos began,
                                     Era oldest_claim) {
  const Nanos now = memory_.scheduler().active_time();
  if (!trail) trail = {.list = cursor.list, .began = memory_.homes().era()};
  const Nanos chased = oldest_claim <= trail->began ? 0 : trail->chased + now - began;
  if (chased > kLeastUntilOutrun && chased / kDeadlinesUntilOutrun > memory_.deadline()) {
    return Headway::kOutrun;
  }
  trail->chased = chased;
  trail->next = *cursor.from;
  trail->left_at = now;
  trails_.leave(*trail);
  return Headway::kGetsOn;
}

}  // namespace farlist
