#include "list/core/closer.h"

#include "base/log.h"
#include "list/tuning.h"
#include "list/walk/wholeness.h"

namespace farlist {
namespace {

// Between two walks of a closed list by one client.
constexpr Nanos kLeastRest = kSecond;
constexpr Nanos kRestInWalks = 16;

Task<Slot> read_head(Attempt attempt, List list) {
  Slot head{.self = head_of(list)};
  Round round(attempt);
  read_slot(round, head);
  co_await round.run();
  co_return head;
}

// A head that is held is not reused during the attempt, and all who write this word write the same.
// No answer rests on the bit being on both copies, and if a failover loses it, the sweep sets it
// again.
Task<> close_head(Attempt attempt, List list) {
  const Slot head = co_await read_head(attempt, list);
  if (!head.heads(list) || head.is_closed()) co_return;
  const uint64_t value = head.value | Slot::kClosed;
  Round round(attempt);
  round.write(slot_word(head.self, Slot::kValueWord), std::span(&value, 1));
  co_await round.run();
  static log::RateLimit limit;
  log::error(limit, "The list {} takes no more entries, since a part of it is lost.", list.id);
}

// If this undoes a closing for another loss, the next unlink that fails repeats that.
Task<Result<void>> open_head(Attempt attempt, List list) {
  const Slot head = co_await read_head(attempt, list);
  if (!head.heads(list) || !head.is_closed()) co_return Result<void>();
  const uint64_t value = head.value & ~Slot::kClosed;
  Round round(attempt);
  round.write(slot_word(head.self, Slot::kValueWord), std::span(&value, 1));
  co_await round.run();
  static log::RateLimit limit;
  log::info(limit, "The list {} is whole, and takes entries again.", list.id);
  co_return Result<void>();
}

// As for closing, no answer rests on this note. If it overwrites the bit of a rival who has just
// closed the list, the sweep sets that again.
Task<> block_head(Attempt attempt, List list, Blockage blockage) {
  const Slot head = co_await read_head(attempt, list);
  if (!head.heads(list) || head.is_closed() || Blockage(head.value) == blockage) co_return;
  const uint64_t value = blockage.put_into(head.value);
  Round round(attempt);
  round.write(slot_word(head.self, Slot::kValueWord), std::span(&value, 1));
  co_await round.run();
  static log::RateLimit limit;
  log::error(limit, "The list {} takes no entries while home {} is unproven.", list.id,
             blockage.home());
}

}  // namespace

// Background work has no birth, and speaks of whichever list has the id.
Closer::Knowledge& Closer::knowledge_of(List list) {
  Knowledge& known = lists_[list.id];
  if (list.birth != 0 && known.birth != list.birth)
    known = {.birth = list.birth, .closing = known.closing};
  return known;
}

void Closer::close_if_broken(List list, const Key& key) {
  if (is_catalogue(list) || !could_be_list(memory_, list)) return;
  Knowledge& known = knowledge_of(list);
  const bool has_told = known.closed || known.blockage != Blockage();
  if (known.closing || (has_told && known.told_in == memory_.homes().era())) return;
  known.closing = true;
  known.told_in = memory_.homes().era();
  memory_.scheduler().spawn_background(close(list, key));
}

bool Closer::knows_unproven_home() const {
  const Homes& homes = memory_.homes();
  for (size_t home = 0; home < homes.count(); ++home) {
    if (homes.route(home).at.unproven) return true;
  }
  return false;
}

Task<> Closer::close(List list, Key key) {
  Blockage met;
  const auto body = [&](Attempt attempt) { return try_to_close(attempt, list, key, met); };
  const Result<void> done = co_await memory_.retry(memory_.begin(), body);
  // The list may be whole, but too long to be searched without its index. That strands slots too.
  if (!done && met != Blockage()) {
    const auto give_up = [&](Attempt attempt) { return block(attempt, list, met); };
    std::ignore = co_await memory_.retry(memory_.begin(), give_up);
  }
  lists_[list.id].closing = false;
}

Task<Result<void>> Closer::block(Attempt attempt, List list, Blockage blockage) {
  knowledge_of(list).blockage = blockage;
  co_await block_head(attempt, list, blockage);
  co_return Result<void>();
}

// The caller's `lost` proves nothing: it may have read its way before the loss, and the list may
// have left that home in between. So this searches afresh, and believes only a search that knew of
// the loss when it began. It notes in `met` an unproven home that it comes to.
Task<Result<void>> Closer::try_to_close(Attempt attempt, List list, Key key, Blockage& met) {
  const uint64_t news = memory_.homes().news();
  Position at(list, key, Position::Goal::kGap);
  const Step<bool> found = co_await attempt.run(list_.find(attempt, at));
  if (found) co_return Result<void>();
  if (found.error().fatal != Error::kLost) {
    for (const HomeId home : std::span(found.error().homes).first(found.error().home_count)) {
      const Placement placement = memory_.homes().route(home).at;
      if (!placement.unproven) continue;
      met = Blockage(home, placement.epoch);
      // At first it may be only the index that needs the home. The next attempt follows the links.
      if (attempt.operation().has_met_unproven_home) co_return co_await block(attempt, list, met);
    }
    co_await attempt.interrupt(found.error());
  }
  if (memory_.homes().news() != news) co_await attempt.interrupt();
  knowledge_of(list).closed = true;
  co_await close_head(attempt, list);
  co_return Result<void>();
}

void Closer::glance_at(List list) {
  updates_until_glance_ = tuning::kUpdatesBetweenGlancesAtAHead;
  if (is_catalogue(list)) return;
  memory_.try_in_background(Urgency::kSoon, memory_.homes().era(), [this, list](Attempt attempt) {
    return search_.sight(attempt, list);  // The search notes a head that is closed.
  });
}

Task<> Closer::fail_if_closed(Attempt attempt, List list) {
  Knowledge& known = knowledge_of(list);
  // A list that is known to refuse updates may have been dropped since.
  const bool refuses = known.closed || known.blockage != Blockage();
  if ((refuses && attempt.operation().cost.round_trips == 0) || known.updates_until_look-- == 0) {
    known.updates_until_look = tuning::kUpdatesBetweenLooksAtAHead;
    // The map may move `known` meanwhile.
    const Step<Slot> head = co_await attempt.run(search_.sight(attempt, list));
    // The next attempt does without the head only if that is out of reach.
    if (!head && head.error().home_count == 0) knowledge_of(list).updates_until_look = 0;
    if (!head) co_await attempt.interrupt(head.error());
    const bool was_closed = std::exchange(knowledge_of(list).closed_in_head, head->is_closed());
    if (was_closed || head->is_closed()) knowledge_of(list).closed = head->is_closed();
    const Blockage noted(head->value);
    if (noted != Blockage()) knowledge_of(list).blockage = noted;
  }
  if (knowledge_of(list).closed) co_await try_to_open(attempt, list);
  if (knowledge_of(list).closed) co_await attempt.fail(Error::kLost);
  if (knowledge_of(list).blockage != Blockage()) co_await await_blocking_home(attempt, list);
}

// Interrupts the attempt if the list has been opened meanwhile. Without a loss it was closed for
// damage, which a walk need not meet, and which nothing mends.
Task<> Closer::try_to_open(Attempt attempt, List list) {
  Knowledge& known = knowledge_of(list);
  if (!memory_.homes().some_may_be_lost() || memory_.scheduler().now() < known.broken_until)
    co_return;
  if (!std::exchange(known.opening, true)) memory_.scheduler().spawn(open_if_whole(list));
  Operation& operation = attempt.operation();
  while (knowledge_of(list).opening && memory_.time_left(operation) > memory_.deadline() / 2) {
    co_await memory_.pause(operation, std::max(kMillisecond, memory_.rtt().round_trip()));
  }
  if (!knowledge_of(list).closed) co_await attempt.interrupt();
}

Task<> Closer::open_if_whole(List list) {
  const Nanos began = memory_.scheduler().active_time();
  Result<void> is_open = co_await check_whole(memory_, walker_, list);
  const auto open = [list](Attempt attempt) { return open_head(attempt, list); };
  if (is_open) is_open = co_await memory_.retry(memory_.begin(), open);
  Knowledge& known = lists_[list.id];
  if (known.birth != list.birth) co_return;
  known.opening = false;
  known.closed &= !is_open;
  const Nanos took = memory_.scheduler().active_time() - began;
  known.broken_until = memory_.scheduler().now() + std::max(kLeastRest, kRestInWalks * took);
}

// Reads a word of that home, which interrupts the attempt unless the home serves again. So the
// client learns of the operator's decision just as it would if it needed the home.
Task<> Closer::await_blocking_home(Attempt attempt, List list) {
  const Blockage blockage = knowledge_of(list).blockage;
  const HomeId home = blockage.home();
  if (!memory_.homes().lost(home) && blockage.may_hold_in(memory_.homes().route(home).at.epoch)) {
    co_await memory_.read(attempt, {home, header::kSafeEra});
  }
  knowledge_of(list).blockage = Blockage();
}

}  // namespace farlist
