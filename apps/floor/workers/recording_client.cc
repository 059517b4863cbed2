#include "floor/workers/recording_client.h"

#include <fmt/format.h>

namespace farlist::floor {
namespace {

using Line = LedgerLine::Kind;
using Outcome = Operation::Outcome;

Outcome outcome_of(Error error) {
  switch (error) {
    case Error::kUnknown:
      return Outcome::kInDoubt;
    case Error::kExists:
      return Outcome::kExists;
    case Error::kAbsent:
      return Outcome::kAbsent;
    default:
      return Outcome::kFailed;
  }
}

}  // namespace

RecordingClient::RecordingClient(const SharedState& shared, GatewayState& state, UpdateCalls& calls)
    : shared_(shared),
      state_(state),
      calls_(calls),
      open_orders_(shared.market(), state.worker.number, state.records, shared.forecast().records) {
  state.ledger.prefault_first(shared.forecast().ledger_lines);
  state.operations.prefault_first(shared.forecast().operations);
  prefault(std::as_bytes(std::span(&state, 1)));
  void_lines_.reserve(shared.workload().gateways.in_flight);
}

Task<Result<RecordId>> RecordingClient::insert(Order order, Measurement& call) {
  const List list = shared_.list_of(order);
  const RecordId id = open_orders_.begin_insert(order);
  open_orders_.prefetch(order.book);
  for (bool in_doubt = false;;) {
    Operation* const operation = begin(Operation::Kind::kInsert, order, call);
    const Result<Handle> answer =
        co_await calls_.insert(list, order.key, value_of(order.book, order.key), &call.cost);
    end(operation, answer, order, call);
    if (answer || (in_doubt && answer.error() == Error::kExists)) {
      open_orders_.set_resting(id, answer.value_or(Handle{.list = list, .key = order.key}));
      co_return id;
    }
    in_doubt |= answer.error() == Error::kUnknown;
    if (answer.error() == Error::kExists) {
      report(Violation::kWrongAnswer, order, "was new, yet `exists`");
    }
    if (!should_repeat(answer.error(), in_doubt, call)) {
      if (!in_doubt) open_orders_.release(id);
      co_return tl::unexpected(answer.error());
    }
    if (answer.error() == Error::kUnknown) note(order, Line::kRepeated);
  }
}

Task<RecordingClient::Cancelled> RecordingClient::cancel(RecordId id, bool by_key,
                                                         Measurement& call) {
  const Handle handle = open_orders_[id].handle;
  const Order order = {open_orders_[id].book, handle.key};
  open_orders_.begin_cancel(id);
  for (bool in_doubt = false;;) {
    Operation* const operation = begin(Operation::Kind::kCancel, order, call);
    Task<Result<void>> task = by_key ? calls_.cancel(handle.list, handle.key, &call.cost)
                                     : calls_.cancel(handle, &call.cost);
    const Result<void> answer = co_await task;
    end(operation, answer, order, call);
    if (answer || answer.error() == Error::kAbsent) {
      if (!answer) note(order, in_doubt ? Line::kGoneInDoubt : Line::kMissed);
      open_orders_.release(id);
      co_return answer || in_doubt ? Cancelled::kDone : Cancelled::kMissed;
    }
    in_doubt |= answer.error() == Error::kUnknown;
    if (!should_repeat(answer.error(), in_doubt, call)) {
      if (!in_doubt) open_orders_.set_resting(id, handle);
      co_return Cancelled::kFailed;
    }
  }
}

Task<RecordingClient::Cancelled> RecordingClient::fill(BookId book, Measurement& call) {
  Order order = {.book = book};
  Operation* const look = begin(Operation::Kind::kFirst, order, call);
  const Result<Entry> first = co_await first_of(calls_.client(), shared_.lanes(book), &call.cost);
  if (first) order.key = first->key;
  end(look, first, order, call);
  if (!first) co_return first.error() == Error::kAbsent ? Cancelled::kDone : Cancelled::kFailed;
  if (first->value != value_of(book, first->key)) report(Violation::kGarbage, order, "is garbage");

  const List list = shared_.list_of(order);
  LedgerLine& line = note(order, Line::kFillInDoubt);
  for (bool in_doubt = false;;) {
    Operation* const operation = begin(Operation::Kind::kCancel, order, call);
    const Result<void> answer = co_await calls_.cancel(list, order.key, &call.cost);
    end(operation, answer, order, call);
    if (answer) {
      store_ordered(line.kind, Line::kFilled);
      co_return Cancelled::kDone;
    }
    in_doubt |= answer.error() == Error::kUnknown;
    if (should_repeat(answer.error(), in_doubt, call)) continue;
    if (!in_doubt) {
      store_ordered(line.kind, Line::kVoid);
      void_lines_.push_back(&line);
    }
    if (answer.error() != Error::kAbsent) co_return Cancelled::kFailed;
    co_return in_doubt ? Cancelled::kDone : Cancelled::kMissed;
  }
}

bool RecordingClient::should_repeat(Error error, bool in_doubt, const Measurement& call) const {
  return in_doubt && is_passing(error) && call.clock < give_up_at_;
}

// Logs a call before it is made, as in doubt, so that the log is right even if the gateway is
// killed during the call. Returns null if the call is not logged.
Operation* RecordingClient::begin(Operation::Kind kind, const Order& order,
                                  const Measurement& call) {
  if (!shared_.is_sampled(order.book)) return nullptr;
  if (state_.operations.room_left() == 0) {
    state_.operations_full_at = std::min(state_.operations_full_at, call.clock);
    return nullptr;
  }
  return &state_.operations.append(
      {.key = order.key, .began = call.clock, .book = order.book, .kind = kind});
}

template <typename T>
void RecordingClient::end(Operation* operation, const Result<T>& answer, const Order& order,
                          Measurement& call) {
  call.clock = monotonic_now();
  if (!answer) {
    const Error error = answer.error();
    ++state_.counters.answers.at(static_cast<size_t>(error));
    if (error == Error::kInvalid || error == Error::kNoSuchList) {
      report(Violation::kWrongAnswer, order, fmt::format("was answered `{}`", code(error)));
    }
  }
  const Outcome outcome = answer ? Outcome::kOk : outcome_of(answer.error());
  if (operation == nullptr || outcome == Outcome::kInDoubt) return;
  operation->key = order.key;
  operation->ended = call.clock;
  store_ordered(operation->outcome, outcome);
}

void RecordingClient::report(Violation violation, const Order& order, std::string_view why) {
  state_.worker.report(violation, fmt::format("{} {}", describe(order), why));
}

LedgerLine& RecordingClient::note(const Order& order, Line kind) {
  if (void_lines_.empty()) return state_.ledger.append({order.key.id, order.book, kind});
  LedgerLine& line = *void_lines_.back();
  void_lines_.pop_back();
  line.order = order.key.id;
  line.book = order.book;
  store_ordered(line.kind, kind);
  return line;
}

}  // namespace farlist::floor
