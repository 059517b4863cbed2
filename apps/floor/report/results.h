// Everything that a run measured and recorded. A floor that runs on several machines has one part
// on each, and their results are merged.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "floor/check/check_result.h"
#include "floor/check/history.h"
#include "floor/report/counters.h"

namespace farlist::floor {

// A fault as it happened, timed from the start of the measured seconds.
struct FaultRecord {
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

// The facts that are the same for all parts of a floor.
struct RunInfo {
  // Those that the workload gives.
  static RunInfo of(const Workload& workload);

  std::string workload;
  uint64_t seed = 0;
  std::string transport;
  uint32_t nodes = 0;
  uint32_t memory_mib = 0;  // Zero: the cluster was not the run's own.
  uint32_t gateways = 0;
  uint32_t checkers = 0;
  uint32_t walks_in_flight = 1;  // Of each checker.
  uint32_t lists = 0;
  uint32_t sampled_lists = 0;  // Those whose full history is checked.
  uint32_t parts = 1;
  uint64_t run = 0;  // Keeps `merge` from mixing the parts of different runs.
  Nanos warmup = 0;
  Nanos measured = 0;
  Nanos row_width = 0;

  bool operator==(const RunInfo&) const = default;
};

// The facts about the machine that ran one part.
struct HostInfo {
  uint32_t part = 0;
  uint32_t cores = 0;
  double busy_cores = 0;    // All of the machine's work during the measured seconds.
  Nanos round_trip = 0;     // The median on the idle cluster.
  Nanos clock_offset = 0;   // How far its wall clock is from part 0's. This has been corrected for.
  Nanos clock_error = 0;    // The most by which that correction may be wrong.
  double stolen_cores = 0;  // The part of `busy_cores` that a virtual machine's host has taken.
  // Of its own gateways.
  uint64_t errors = 0;
  Nanos p99_wait = 0;
  Nanos loaded_round_trip = 0;
};

struct MemoryUse {
  uint64_t slots = 0;
  uint64_t awaiting_reuse_peak = 0;
  uint64_t leaked_slots = 0;
  uint32_t busiest_list_nodes = 0;
};

// The best prices of one side of the busiest instrument, when trading had ended.
struct BookSide {
  static constexpr size_t kLevels = 10;
  std::array<Level, kLevels> levels{};  // Those without orders are not there.
};

struct Results {
  void merge(Results&& part);
  // Checks the history and the ledger into `check_result`, and frees their memory.
  void check(Nanos allowed_clock_error);

  RunInfo info;
  std::vector<HostInfo> hosts;
  UpdateCounters updates;
  std::vector<uint64_t> acked_by_gateway;
  WalkCounters walks;
  MemoryUse memory;
  std::array<BookSide, 2> book;  // The bids and the asks.
  std::vector<NodeLoad> nodes;   // During the measured seconds.
  std::vector<FaultRecord> fault_records;

  History history;  // Timed from the start of trading.
  std::vector<LedgerLine> ledger;
  CheckResult check_result;
  Nanos clock_error = 0;
};

}  // namespace farlist::floor
