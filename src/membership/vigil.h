// How a node without a lease shows that the cluster has not gone on without it. To be given up, it
// must miss a roll call and wait out a fence, which takes longer than the gap below. So it is
// current if it has read its record without such a gap ever since it last had a lease. For as long
// as that *vigil* lasts, it keeps putting the time of day into a word of its own ledger.
//
// A machine that is frozen with its clocks sees no gap. But its time of day is then behind that of
// whoever reads the word, or it leaps when it is set right, which ends the vigil.
#pragma once

#include <cstdlib>
#include <optional>

#include "membership/lease.h"

namespace farlist {

class Vigil {
 public:
  static constexpr uint32_t kOffset = 48;  // Beside the words of directory/ledgers.h.
  static constexpr Nanos kLongestGap = 5 * kSecond;

  static bool is_recent(uint64_t word, UnixTime time_of_day) {
    return std::abs(static_cast<int64_t>(word - time_of_day)) <= kLongestGap / kSecond;
  }

  // To be called after each reading of the record, with the lease's clock. Gives whether it lasts.
  bool note(Nanos now, bool has_lease, bool was_answered, UnixTime time_of_day = unix_now()) {
    const Nanos lead = time_of_day * kSecond - now;
    if (lead_ && lead > *lead_ + kLongestGap) {
      breaks_at_ = 0;
      trusts_lease_at_ = now + Lease::kLength;  // That may be from before the freeze.
    }
    lead_ = lead;
    const bool lasts = was_answered && (now <= breaks_at_ || (has_lease && now > trusts_lease_at_));
    if (lasts) breaks_at_ = now + kLongestGap;
    return lasts;
  }

 private:
  Nanos breaks_at_ = 0;
  Nanos trusts_lease_at_ = 0;
  std::optional<Nanos> lead_;  // Of the time of day over the lease's clock.
};

}  // namespace farlist
