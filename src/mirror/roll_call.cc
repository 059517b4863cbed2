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

}  // namespace farlist
