#pragma once

#include <absl/container/inlined_vector.h>

#include <queue>

#include "cost/client.h"

namespace farlist::meter {

// A gateway's calls since the measuring began.
struct Tally {
  uint64_t inserts = 0;
  uint64_t others = 0;
  uint64_t errors = 0;
  Cost of_inserts;
  Cost of_others;
};

// Trades as the floor's gateway does, but keeps no history. Like that one, and like every caller in
// C, Python or the shell, it passes a Doubt to each update, on which the cost may depend.
class Gateway final : public Client {
 public:
  Gateway(Cluster& cluster, const floor::Market& market, uint32_t number);

  Tally tally;

 private:
  // An order of this gateway.
  struct alignas(64) Record {
    Handle handle;
    uint64_t value = 0;
    floor::BookId book = 0;
    uint32_t place = 0;  // In `resting_`.
    bool resting = false;
  };
  // The cancel or replacement that follows an insert after a while.
  struct FollowUp {
    bool operator<(const FollowUp& other) const { return due > other.due; }
    Nanos due;
    uint64_t id;
    uint32_t record;
    floor::BookId book;
  };

  void admit() override;
  Task<> load();
  Task<> look_up();
  Task<> look_up_one(floor::BookId book);
  uint32_t rest(floor::BookId book, const Handle& handle, uint64_t value);
  std::optional<Record> take_own(const FollowUp& follow_up, floor::Victim victim);
  Task<> insert(floor::Order order, bool traded);
  Task<> cancel(FollowUp follow_up);
  Task<> replace(FollowUp follow_up);

  Cluster& cluster_;
  const floor::Market& market_;
  floor::OrderFlow flow_;
  Phase phase_ = kEnd;
  Nanos start_ = 0;
  Nanos next_insert_ = 0;  // From the start, unless the flow is flat out.
  uint32_t open_ = 0;      // Calls.
  uint64_t serial_ = 0;
  std::vector<Record> records_;
  std::vector<uint32_t> free_;
  std::vector<absl::InlinedVector<uint32_t, 6>> resting_;  // By book: its records.
  std::priority_queue<FollowUp> follow_ups_;
};

}  // namespace farlist::meter
