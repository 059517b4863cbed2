// All that a run, or one part of it, found out.
#pragma once

#include <string>
#include <vector>

#include "floor/check/history.h"
#include "floor/check/verdict.h"
#include "floor/report/tally.h"

namespace farlist::floor {

// A fault as it happened, timed from the start of the measured seconds.
struct Incident {
  std::string kind;
  std::string target;
  bool of_machine = false;
  Nanos from = 0;
  Nanos until = kNever;
};

// What one node served.
struct NodeLoad {
  uint32_t id = 0;
  std::string machine;
  uint64_t messages = 0;
  uint64_t verbs = 0;
};

// What is the same for all parts of a floor.
struct Setting {
  std::string workload;
  uint64_t seed = 0;
  std::string transport;
  uint32_t nodes = 0;
  uint32_t memory_mib = 0;  // Zero: the cluster was not the run's own.
  uint32_t gateways = 0;
  uint32_t checkers = 0;
  uint32_t lists = 0;
  uint32_t lanes = 1;  // Of the busiest book.
  uint32_t parts = 1;
  uint64_t run = 0;  // Tells one floor's parts from another's.
  Nanos warmup = 0;
  Nanos measured = 0;
  Nanos moment = 0;

  bool operator==(const Setting&) const = default;
};

// What is particular to the machine that ran one part.
struct Host {
  uint32_t part = 0;
  uint32_t cores = 0;
  double busy_cores = 0;   // All of the machine's work during the measured seconds.
  Nanos round_trip = 0;    // The median on the idle cluster.
  Nanos clock_offset = 0;  // Of its wall clock from part 0's, which has been corrected for...
  Nanos clock_error = 0;   // ...to within this.
};

struct MemoryUse {
  uint64_t slots = 0;
  uint64_t awaiting_reuse_peak = 0;
  uint64_t leaked_slots = 0;
  uint32_t busiest_list_nodes = 0;
};

struct Findings {
  void merge(Findings&& part);
  // Checks the history and the ledger, and gives up their memory.
  void judge(Nanos allowed_clock_error);

  Setting setting;
  std::vector<Host> hosts;
  UpdateTally updates;
  std::vector<uint64_t> acked_by_gateway;
  WalkTally walks;
  MemoryUse memory;
  std::vector<NodeLoad> nodes;  // During the measured seconds.
  std::vector<Incident> incidents;

  History history;  // Timed from the start of trading.
  std::vector<LedgerLine> ledger;
  Verdict verdict;
  Nanos clock_error = 0;
};

}  // namespace farlist::floor
