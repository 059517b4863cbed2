#include "mirror/roll_call.h"

namespace farlist {

Task<bool> RollCall::call(NodeId node) {
  if (!calling_.insert(node).second) co_return false;
  const bool absent = co_await keep_calling(node);
  calling_.erase(node);
  co_return absent;
}

Task<bool> RollCall::keep_calling(NodeId node) {
  for (;;) {
    const NodeInfo seen = *homes_.node(node);
    if (seen.ended || is_absent(seen)) co_return true;
    batcher_.probe(node);
    co_await batcher_.scheduler().sleep(kCallPeriod);
    if (!batcher_.suspected(node)) co_return false;
    const bool reached = co_await homes_.call(seen);
    if (!reached || homes_.node(node)->missed_calls <= seen.missed_calls) co_return false;
  }
}

bool RollCall::has_vouched(NodeId node, Nanos since) {
  Vouching& known = vouchings_[node];
  if (known.by == homes_.incarnation(node) && known.as_of >= since) return true;
  if (!std::exchange(known.is_sought, true)) batcher_.scheduler().spawn(seek_vouching(node));
  return false;
}

// Only the node lowers the count of missed calls. This shares a call that is open already, so that
// it makes nobody absent, and it lets an answer stand for a while, so that others see it too.
Task<> RollCall::seek_vouching(NodeId node) {
  constexpr Nanos kLookPeriod = kAnswerPeriod / 10;
  constexpr int kLooks = 20;
  Scheduler& scheduler = batcher_.scheduler();
  for (int look = 0; look < kLooks; ++look) {
    const NodeInfo seen = *homes_.node(node);
    const Nanos seen_at = scheduler.now();
    const bool is_open = seen.missed_calls != 0;
    co_await scheduler.sleep(is_open ? kLookPeriod : 2 * kLookPeriod);
    Task<bool> visit = is_open ? homes_.reload_node(node) : homes_.call(seen);
    if (const bool reached = co_await std::move(visit); !reached) break;
    if (homes_.node(node)->missed_calls >= seen.missed_calls) continue;
    vouchings_[node] = {seen.incarnation, seen_at};
    break;
  }
  vouchings_[node].is_sought = false;
}

}  // namespace farlist
