#include "sim/deadline_monitor.h"

namespace farlist::sim {

void DeadlineMonitor::check(Nanos timeout) {
  for (Call& call : open_) {
    call.longest_timeout = std::max(call.longest_timeout, timeout);
    const Nanos overstay = now() - call.due;
    if (overstay <= call.timeouts_allowed * call.longest_timeout) continue;
    return timeline_.fail(
        "p{}'s {} has overstayed by {} ms, with a deadline of {} ms and a timeout of {} ms",
        process_, call.what, overstay / kMillisecond, deadline_ / kMillisecond,
        call.longest_timeout / kMillisecond);
  }
}

}  // namespace farlist::sim
