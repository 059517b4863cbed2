// Judges a call that only adds entries up: a count, a depth, or the number that a clear gives.
//
// A key is *steady* if its value is certain, and no other update of it overlaps the call. Those
// must be in the sum as they are. Any other key may be in it or not.
#pragma once

#include <map>
#include <span>

#include "key_history.h"

namespace outside {

class Census {
 public:
  enum class Verdict : uint8_t { kWrong, kWithinBounds, kExact };

  // At the call's beginning, before its own claims.
  Census(const Call& call, std::span<const KeyHistory> keys);
  // At its end. `seen` is its record's.
  Verdict end(const Sighting* seen) const;

 private:
  struct Sum {
    uint64_t orders = 0;
    uint64_t quantity = 0;
    uint64_t unsteady = 0;
  };
  using Sums = std::map<uint32_t, Sum>;  // By price for a depth, and otherwise all under 0.

  Sums add_up() const;
  Verdict judge_number(const Sum& sum) const;
  Verdict judge_levels(const Sums& sums, std::span<const Sighting> levels) const;

  const Call& call_;
  std::span<const KeyHistory> keys_;
  std::vector<std::optional<uint64_t>> values_;
  std::vector<uint64_t> updates_begun_;
};

}  // namespace outside
