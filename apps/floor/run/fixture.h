// The work around trading: it prepares the lists, watches the cluster's memory, and reads the lists
// at the end. Each call runs in a worker process, which leaves its results in shared memory.
#pragma once

#include <tuple>

#include <absl/container/flat_hash_set.h>

#include "floor/report/results.h"
#include "floor/run/worker.h"

namespace farlist::floor {

// The median of a lone 8-byte read, or zero if none was answered.
Nanos measure_round_trip(AsyncClient& client);

class Fixture {
 public:
  Fixture(SharedState& shared, ClusterAddress address);

  // Creates this part's lists, or empties them of what an earlier floor left.
  Answer<void> prepare_lists();
  // Requires: every part has prepared its lists.
  Answer<void> open_lists();
  // A worker that samples the number of slots awaiting reuse, until the measured seconds end.
  Worker memory_watcher(const Schedule& schedule);
  // Requires: every part has stopped trading.
  Answer<void> audit();

  Nanos round_trip() const { return state_.round_trip; }
  void report(Results& results) const;

 private:
  struct FixtureState {
    AppendLog<LedgerLine> ledger;
    WorkerState worker;
    Nanos round_trip = 0;
    uint64_t foreign_entries = 0;  // Entries of lists that are not this floor's.
    MemoryUse memory;
  };

  Answer<void> in_process(std::string name, Worker::Body body);
  Task<Result<void>> prepare(AsyncClient& client, BookId book);
  Task<Result<void>> open(AsyncClient& client, BookId book);
  Answer<void> read_books(AsyncClient& client);
  Task<Result<void>> read_book(AsyncClient& client, BookId book);
  Answer<void> count_leaks(AsyncClient& client);

  SharedState& shared_;
  ClusterAddress address_;
  FixtureState& state_;
  std::vector<Handle> leftovers_;
  absl::flat_hash_set<std::tuple<OrderId, BookId, LedgerLine::Kind>>
      noted_before_;           // The ledger lines of earlier calls of `read_books`.
  uint64_t entries_read_ = 0;  // By the latest call of `read_books`.
};

}  // namespace farlist::floor
