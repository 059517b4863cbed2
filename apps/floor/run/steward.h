// The work before, beside and after trading: readying the lists, watching memory, and the last
// walk. Each call runs in a process of its own, and leaves what it finds in the steward's seat.
#pragma once

#include <tuple>

#include <absl/container/flat_hash_set.h>

#include "floor/report/findings.h"
#include "floor/run/crew.h"

namespace farlist::floor {

// The median of a lone 8-byte read, or zero if none was answered.
Nanos measure_round_trip(AsyncClient& client);
// The same, in a process of its own.
Answer<Nanos> measure_round_trip(const Address& address);

class Steward {
 public:
  Steward(Stage& stage, Address address);

  // Creates this part's lists, or empties them of what an earlier floor left.
  Answer<void> prepare_lists();
  // Requires: every part has prepared its lists.
  Answer<void> open_lists();
  // Follows the slots that await reuse, until the measured seconds end.
  Worker memory_watcher(const Schedule& schedule);
  // Requires: every part has stopped trading.
  Answer<void> audit();

  Nanos round_trip() const { return seat_.round_trip; }
  void report(Findings& findings) const;

 private:
  struct StewardSeat {
    Log<LedgerLine> ledger;
    Seat seat;
    Nanos round_trip = 0;
    uint64_t strangers = 0;  // Entries of lists that are not this floor's.
    MemoryUse memory;
  };

  Answer<void> in_process(std::string name, Worker::Body body);
  std::string name_of_list(uint32_t number) const;
  Task<Result<void>> prepare(AsyncClient& client, uint32_t number);
  Task<Result<void>> open(AsyncClient& client, uint32_t number);
  Answer<void> read_books(AsyncClient& client);
  Task<Result<void>> read_book(AsyncClient& client, BookId book);
  Answer<void> count_leaks(AsyncClient& client);

  Stage& stage_;
  Address address_;
  StewardSeat& seat_;
  std::vector<Handle> leftovers_;
  absl::flat_hash_set<std::tuple<OrderId, BookId, LedgerLine::Kind>>
      noted_before_;           // By earlier readings.
  uint64_t entries_read_ = 0;  // By the latest.
};

}  // namespace farlist::floor
