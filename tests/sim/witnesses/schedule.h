// Random schedules. The seed picks a cluster's shape and one of these kinds:
//
//   in turn   One machine fails after another, each as soon as `Quorums` says that it may. All
//             other nodes and the directory must go on answering.
//   relay     Three machines crash in turn, each at the instant at which the last is started again.
//   weather   Faults overlap, but no ledger is lost unnoticed. Afterwards the cluster must serve
//             again by itself, and come to rest.
//   lopsided  A cut that works in one direction only stays. The seats must stop changing.
//   havoc     Nodes and etcd are also put back in time, cloned and retired.
//   outage    As weather, but nodes have disks, which may stall or fail, and any machines lose
//   their
//             power. One disk may come back old, damaged or empty.
//   rot       As havoc, with disks, of which any may be spoilt, or be copied for a twin.
//
// In all of them the judge watches (judge.h).
#pragma once

#include <optional>
#include <string>

#include "sim/witnesses/tally.h"

namespace farlist::witnesses {

struct Verdict {
  std::optional<std::string> failure;
  Tally tally;
  uint64_t events = 0;

  bool operator==(const Verdict&) const = default;
};

Verdict run_schedule(uint64_t seed, bool traced = false);

}  // namespace farlist::witnesses
