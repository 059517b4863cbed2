// The work around trading: it prepares the lists, watches the cluster's memory, and reads the lists
// at the end. Each call runs in a worker process, which leaves its results in shared memory.
#pragma once

#include <utility>

#include <absl/container/flat_hash_set.h>

#include "floor/report/results.h"
#include "floor/run/worker.h"

namespace farlist::floor {

// The median of a lone 8-byte read, or zero if none was answered.
Nanos measure_round_trip(AsyncClient& client);

class Fixture {
 public:
  // Its workers' crashes and wrong answers go into `findings`.
  Fixture(SharedState& shared, ClusterAddress address, CheckResult& findings);

  // Creates this part's lists, or empties them of what an earlier floor left.
  Answer<void> prepare_lists();
  // Requires: every part has prepared its lists.
  Answer<void> open_lists();
  // A worker that samples the number of slots awaiting reuse, until the measured seconds end.
  Worker memory_watcher(const Schedule& schedule);
  bool counts_slots() const {
    return shared_.part().index == 0 && shared_.workload().count_slots != 0;
  }
  // Reads the lists and counts the leaked slots. Whatever goes wrong in that is a violation, so it
  // fails only if it is interrupted. Requires: every part has stopped trading.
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
    std::array<BookSide, 2> book;
  };

  // How far the final reading of one book has come.
  struct Reading {
    bool open = false;    // A walk of it is under way, or was when its process died.
    bool ended = false;   // A walk of it has come to an end, of whatever kind.
    bool failed = false;  // Some walk did not reach the end of the list.
    bool broken = false;  // And that was not just because something was out of reach.
    bool fatal = false;   // Its walk crashes or hangs, and is not tried again.
    uint64_t entries = 0;
  };

  enum class Again : bool { kNo, kYes };

  Answer<void> set_up(std::string name, Worker::Body body);
  bool inspect(std::string name, Nanos patience, Worker::Body body);
  void read_all_that_can_be_read();
  uint64_t entries_read() const;
  Task<Result<void>> prepare(AsyncClient& client, BookId book);
  Task<Result<void>> open(AsyncClient& client, BookId book);
  void recall_ledger();
  Answer<void> read_books(AsyncClient& client, Again again);
  Task<Result<void>> read_book(AsyncClient& client, BookId book);
  Answer<void> count_leaks(AsyncClient& client);

  SharedState& shared_;
  ClusterAddress address_;
  CheckResult& findings_;
  FixtureState& state_;
  std::span<Reading> readings_;  // By book.
  std::vector<Handle> leftovers_;
  absl::flat_hash_set<std::pair<OrderId, BookId>>
      noted_before_;  // The ledger lines of earlier readings.
};

}  // namespace farlist::floor
