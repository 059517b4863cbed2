// Makes a gateway's calls, decides from each answer whether the update must be resolved or
// made again, and records every call for the check.
#pragma once

#include <vector>

#include "floor/workers/shared_state.h"
#include "floor/workers/update_calls.h"

namespace farlist::floor {

// One update, from its first call until its outcome is known.
struct PendingUpdate {
  enum class Status : uint8_t {
    kPending,  // It needs another call.
    kDone,     // For a cancel: the order is gone, perhaps by this cancel, or the list was empty.
    kMissed,   // Another gateway's fill had taken the order.
    kFailed,
  };

  bool pending() const { return status == Status::kPending; }

  Nanos clock = 0;  // At first, no later than the first call. Later, when the last answer came.
  Cost cost;
  Order order;
  List list;
  RecordId record = 0;
  Operation* operation = nullptr;  // The history's entry for the current call, if it has one.
  Revision revision = 0;           // The one that a replace writes, or that a fill found.
  Status status = Status::kPending;
  Error error = Error::kUnavailable;  // The last one.
  bool in_doubt = false;              // It may have taken effect, so its next call is a `resolve`.
  bool was_in_doubt = false;
  Doubt doubt;
};

// The caller awaits the library's task itself, because a coroutine in between would cost cache
// misses on every update:
//
//   recorder.begin_insert(update, order);
//   while (update.pending()) {
//     const Result<Handle> answer = co_await recorder.send_insert(update);
//     recorder.on_insert(update, answer);
//   }
class RecordingClient {
 public:
  RecordingClient(const SharedState& shared, GatewayState& state, UpdateCalls& calls);

  const OpenOrders& open_orders() const { return open_orders_; }
  // After `time`, an update whose outcome is unknown is no longer resolved.
  void give_up_at(Nanos time) { give_up_at_ = time; }

  void begin_insert(PendingUpdate& update, const Order& order);
  Task<Result<Handle>> send_insert(PendingUpdate& update);
  void on_insert(PendingUpdate& update, const Result<Handle>& answer);

  // Requires: the record is resting.
  void begin_cancel(PendingUpdate& update, RecordId id);
  Task<Result<void>> send_cancel(PendingUpdate& update, bool by_key);
  void on_cancel(PendingUpdate& update, const Result<void>& answer);

  // Gives the order its next revision. Requires: the record is resting, below kMaxRevision.
  void begin_replace(PendingUpdate& update, RecordId id);
  Task<Result<Replaced>> send_replace(PendingUpdate& update);
  void on_replace(PendingUpdate& update, const Result<Replaced>& answer);

  // Cancels the book's first entry, whoever inserted it. The task ends when the update has.
  Task<> fill(PendingUpdate& update, BookId book);
  // The same by one `take` of all of it.
  Task<> take(PendingUpdate& update, BookId book);

 private:
  Task<Result<Taken>> send_take(PendingUpdate& update);
  void log_taken(PendingUpdate& update, const Taken& taken);
  void select(PendingUpdate& update, RecordId id) const;
  void log_call(Operation::Kind kind, PendingUpdate& update);
  template <typename T>
  void log_answer(PendingUpdate& update, const Result<T>& answer);
  // Takes in an error that does not settle the update, and returns whether the update has failed.
  bool fails_on(Error error, PendingUpdate& update) const;
  void report(Violation violation, const Order& order, std::string_view why);
  LedgerLine& add_line(const Order& order, LedgerLine::Kind kind);

  const SharedState& shared_;
  GatewayState& state_;
  UpdateCalls& calls_;
  OpenOrders open_orders_;
  std::vector<LedgerLine*> void_lines_;  // Ledger lines that can be used again.
  Nanos give_up_at_ = kNever;
};

}  // namespace farlist::floor
