// Makes a gateway's updates, repeats each until its outcome is known, and records every call for
// the check.
#pragma once

#include <vector>

#include "floor/workers/shared_state.h"
#include "floor/workers/update_calls.h"

namespace farlist::floor {

class RecordingClient {
 public:
  enum class Cancelled : uint8_t {
    kDone,    // The order is gone, perhaps by this very cancel; or there was none to fill.
    kMissed,  // Somebody else had taken it.
    kFailed,
  };

  // One update, from when it is sent to when its outcome is known.
  struct Measurement {
    Nanos clock = 0;  // At first, no later than the sending. Afterwards, when the last answer came.
    Cost cost;
  };

  RecordingClient(const SharedState& shared, GatewayState& state, UpdateCalls& calls);

  const OpenOrders& open_orders() const { return open_orders_; }
  // After `time`, an update whose outcome is unknown is no longer repeated.
  void give_up_at(Nanos time) { give_up_at_ = time; }

  Task<Result<RecordId>> insert(Order order, Measurement& call);
  // Requires: the record is resting.
  Task<Cancelled> cancel(RecordId id, bool by_key, Measurement& call);
  // Cancels the list's first entry.
  Task<Cancelled> fill(BookId book, Measurement& call);

 private:
  // An update whose outcome is unknown is repeated after any temporary error, until `give_up_at_`.
  bool should_repeat(Error error, bool in_doubt, const Measurement& call) const;

  Operation* begin(Operation::Kind kind, const Order& order, const Measurement& call);
  template <typename T>
  void end(Operation* operation, const Result<T>& answer, const Order& order, Measurement& call);
  void report(Violation violation, const Order& order, std::string_view why);
  LedgerLine& note(const Order& order, LedgerLine::Kind kind);

  const SharedState& shared_;
  GatewayState& state_;
  UpdateCalls& calls_;
  OpenOrders open_orders_;
  std::vector<LedgerLine*> void_lines_;
  Nanos give_up_at_ = kNever;
};

}  // namespace farlist::floor
