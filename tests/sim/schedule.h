// One random schedule, from the bootstrap of a cluster to the verdict.
#pragma once

#include <optional>
#include <string>

#include "sim/tally.h"

namespace farlist::sim {

struct Verdict {
  std::optional<std::string> failure;
  Tally tally;
  uint64_t events = 0;

  bool operator==(const Verdict&) const = default;
};

bool is_a_rush(uint64_t seed);  // See Plan::rush.
Verdict run_schedule(uint64_t seed, bool traced = false);

}  // namespace farlist::sim
