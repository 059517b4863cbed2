// Tells when a node serves *in bulk*: so many verbs that its clients wait for their own processors,
// and not for its votes. Cores are then worth more than microseconds, so the batches of held
// replies are further apart, and the threads for votes no longer poll (errand.h).
// journal/desks.md
#pragma once

#include <cstdint>
#include <utility>

#include "base/time.h"

namespace farlist::fabric::tcp {

class BulkMeter {
 public:
  static constexpr Nanos kPeriod = 20 * kMillisecond;
  // A node has that many if its share of the updates is about 45,000 a second.
  static constexpr uint64_t kLeastVerbsInAPeriod = 160'000;

  // `verbs` are all that the node has run.
  bool is_in_bulk(uint64_t verbs, Nanos now) {
    if (now < began_ + kPeriod) return is_in_bulk_;
    const auto periods = static_cast<uint64_t>((now - std::exchange(began_, now)) / kPeriod);
    return is_in_bulk_ = (verbs - std::exchange(verbs_, verbs)) / periods >= kLeastVerbsInAPeriod;
  }

 private:
  Nanos began_ = 0;
  uint64_t verbs_ = 0;
  bool is_in_bulk_ = false;
};

}  // namespace farlist::fabric::tcp
