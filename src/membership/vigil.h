// How a node without a lease shows that the cluster has not gone on without it. To be given up, it
// must miss a roll call and wait out a fence, which takes longer than the gap below. So it is
// current if it has read its record without such a gap ever since it last had a lease. For as long
// as that *vigil* lasts, it keeps changing a word of its own ledger.
#pragma once

#include "base/time.h"

namespace farlist {

class Vigil {
 public:
  static constexpr uint32_t kOffset = 48;  // Beside the words of directory/ledgers.h.
  static constexpr Nanos kLongestGap = 5 * kSecond;

  // To be called after each reading of the record, with the lease's clock. Gives whether it lasts.
  bool note(Nanos now, bool has_lease, bool was_answered) {
    const bool lasts = has_lease || (was_answered && now <= breaks_at_);
    if (lasts) breaks_at_ = now + kLongestGap;
    return lasts;
  }

 private:
  Nanos breaks_at_ = 0;
};

}  // namespace farlist
