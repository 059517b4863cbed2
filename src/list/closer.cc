#include "list/closer.h"

#include "base/log.h"
#include "list/tuning.h"

namespace farlist {
namespace {

Task<Slot> read_head(Attempt attempt, List list) {
  Slot head{.self = head_of(list)};
  Round round(attempt);
  read_slot(round, head);
  co_await round.run();
  co_return head;
}

}  // namespace

void Closer::close(List list) {
  if (is_catalogue(list) || !could_be_list(memory_, list)) return;
  Knowledge& known = lists_[list.id];
  known.closed = true;
  const Era era = memory_.homes().era();
  if (std::exchange(known.told_in, era) == era) return;
  memory_.try_in_background(Urgency::kNow, era,
                            [list](Attempt attempt) { return close_head(attempt, list); });
}

// A head that has entries is never reused, and all who write this word write the same. No answer
// rests on the bit being on both copies, and if a failover loses it, the sweep sets it again.
Task<> Closer::close_head(Attempt attempt, List list) {
  const Slot head = co_await read_head(attempt, list);
  if (!head.is_head_of(list) || head.is_closed()) co_return;
  const uint64_t value = head.value | Slot::kClosed;
  Round round(attempt);
  round.write(slot_word(head.self, Slot::kValueWord), std::span(&value, 1));
  co_await round.run();
  static log::RateLimit limit;
  log::error(limit, "The list {} takes no more entries, since a part of it is lost.", list.id);
}

Task<> Closer::fail_if_closed(Attempt attempt, List list) {
  Knowledge& known = lists_[list.id];
  if (!known.closed && known.updates_until_look-- == 0) {
    known.updates_until_look = tuning::kUpdatesBetweenLooksAtAHead;
    // The map may move `known` meanwhile.
    const Step<Slot> head = co_await attempt.run(read_head(attempt, list));
    // The next attempt does without the head only if that is out of reach.
    if (!head && head.error().home_count == 0) lists_[list.id].updates_until_look = 0;
    if (!head) co_await attempt.interrupt(head.error());
    if (head->is_head_of(list) && head->is_closed()) lists_[list.id].closed = true;
  }
  if (lists_[list.id].closed) co_await attempt.fail(Error::kLost);
}

}  // namespace farlist
