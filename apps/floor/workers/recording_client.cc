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

// Asks once what became of an update. One that was not done gives kUnavailable, and is no longer
// in doubt. One that is forgotten stays in doubt, but has no `doubt` left to ask about.
template <typename T>
Task<Result<T>> resolve(AsyncClient& client, PendingUpdate& update) {
  constexpr std::chrono::milliseconds kPause(10);
  const Result<Resolution> resolution = co_await client.resolve(update.doubt, &update.cost);
  if (!resolution) {
    co_await client.sleep(kPause);
    co_return tl::unexpected(resolution.error());
  }
  update.doubt = {};
  if (resolution->verdict == Resolution::kForgotten) co_return tl::unexpected(Error::kUnknown);
  update.in_doubt = false;
  if (resolution->verdict == Resolution::kNotDone) co_return tl::unexpected(Error::kUnavailable);
  if constexpr (std::is_void_v<T>) {
    co_return Result<void>();
  } else {
    co_return std::get<T>(resolution->answer);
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

void RecordingClient::begin_insert(PendingUpdate& update, const Order& order) {
  open_orders_.prefetch(order.book);
  update.order = order;
  update.list = shared_.list(order.book);
  update.record = open_orders_.begin_insert(order);
}

Task<Result<Handle>> RecordingClient::send_insert(PendingUpdate& update) {
  if (update.in_doubt) return resolve<Handle>(calls_.client(), update);
  log_call(Operation::Kind::kInsert, update);
  const Order& order = update.order;
  return calls_.insert(update.list, order.key, value_of(order.book, order.key), &update.cost,
                       &update.doubt);
}

void RecordingClient::on_insert(PendingUpdate& update, const Result<Handle>& answer) {
  open_orders_.prefetch(update.order.book, update.record);
  log_answer(update, answer);
  if (answer) {
    open_orders_.set_resting(update.record, *answer);
    state_.latest.add(update.record);
    update.status = PendingUpdate::Status::kDone;
    return;
  }
  if (answer.error() == Error::kExists) {
    report(Violation::kWrongAnswer, update.order, "was new, yet `exists`");
  }
  if (fails_on(answer.error(), update) && !update.in_doubt) open_orders_.release(update.record);
}

void RecordingClient::begin_cancel(PendingUpdate& update, RecordId id) {
  select(update, id);
  open_orders_.begin_cancel(id);
}

Task<Result<void>> RecordingClient::send_cancel(PendingUpdate& update, bool by_key) {
  if (update.in_doubt) return resolve<void>(calls_.client(), update);
  log_call(Operation::Kind::kCancel, update);
  return by_key ? calls_.cancel(update.list, update.order.key, &update.cost, &update.doubt)
                : calls_.cancel(open_orders_[update.record].handle, &update.cost, &update.doubt);
}

void RecordingClient::on_cancel(PendingUpdate& update, const Result<void>& answer) {
  log_answer(update, answer);
  if (answer || answer.error() == Error::kAbsent) {
    if (!answer) add_line(update.order, Line::kMissed);
    open_orders_.release(update.record);
    update.status = answer ? PendingUpdate::Status::kDone : PendingUpdate::Status::kMissed;
  } else if (fails_on(answer.error(), update) && !update.in_doubt) {
    open_orders_.set_resting(update.record, open_orders_[update.record].handle);
  }
}

void RecordingClient::begin_replace(PendingUpdate& update, RecordId id) {
  select(update, id);
  update.revision = open_orders_[id].revision + 1;
  open_orders_.begin_replace(id);
}

Task<Result<Replaced>> RecordingClient::send_replace(PendingUpdate& update) {
  if (update.in_doubt) return resolve<Replaced>(calls_.client(), update);
  log_call(Operation::Kind::kReplace, update);
  const uint64_t value = value_of(update.order.book, update.order.key, update.revision);
  return calls_.replace(update.list, update.order.key, value - 1, value, &update.cost,
                        &update.doubt);
}

void RecordingClient::on_replace(PendingUpdate& update, const Result<Replaced>& answer) {
  log_answer(update, answer);
  if (answer) {
    // Nobody else replaces this order.
    const uint64_t wanted = value_of(update.order.book, update.order.key, update.revision);
    if (answer->value != wanted || !answer->done) {
      report(Violation::kWrongAnswer, update.order,
             "did not have the value that its gateway last wrote");
    }
    open_orders_.set_replaced(update.record, answer->handle);
    update.status = PendingUpdate::Status::kDone;
  } else if (answer.error() == Error::kAbsent) {
    add_line(update.order, Line::kMissed);
    open_orders_.release(update.record);
    update.status = PendingUpdate::Status::kMissed;
  } else if (fails_on(answer.error(), update) && !update.in_doubt) {
    open_orders_.set_resting(update.record, open_orders_[update.record].handle);
  }
}

Task<> RecordingClient::fill(PendingUpdate& update, BookId book) {
  update.order = {.book = book};
  log_call(Operation::Kind::kFirst, update);
  const Result<Entry> first = co_await calls_.client().first(shared_.list(book), &update.cost);
  const std::optional<Revision> revision = first ? revision_of(book, *first) : std::nullopt;
  if (first) update.order.key = first->key;
  update.revision = revision.value_or(0);
  log_answer(update, first);
  if (!first) {
    update.status = first.error() == Error::kAbsent ? PendingUpdate::Status::kDone
                                                    : PendingUpdate::Status::kFailed;
    co_return;
  }
  if (!revision) report(Violation::kGarbage, update.order, "is garbage");

  update.list = shared_.list(book);
  LedgerLine& line = add_line(update.order, Line::kFillInDoubt);
  while (update.pending()) {
    const Result<void> answer = co_await send_cancel(update, true);
    log_answer(update, answer);
    if (answer) {
      store_ordered(line.kind, Line::kFilled);
      update.status = PendingUpdate::Status::kDone;
    } else if (answer.error() == Error::kAbsent) {
      update.status = PendingUpdate::Status::kMissed;
    } else {
      fails_on(answer.error(), update);
    }
  }
  if (update.status != PendingUpdate::Status::kDone && !update.in_doubt) {
    store_ordered(line.kind, Line::kVoid);
    void_lines_.push_back(&line);
  }
}

Task<> RecordingClient::take(PendingUpdate& update, BookId book) {
  update.order = {.book = book};
  update.list = shared_.list(book);
  LedgerLine& line = add_line(update.order, Line::kTakeInDoubt);
  while (update.pending()) {
    const Result<Taken> answer = co_await send_take(update);
    if (answer) log_taken(update, *answer);
    log_answer(update, answer);
    if (answer || answer.error() == Error::kAbsent) {
      update.status = PendingUpdate::Status::kDone;
    } else {
      fails_on(answer.error(), update);
    }
  }
  if (update.in_doubt) co_return;
  store_ordered(line.kind, Line::kVoid);
  void_lines_.push_back(&line);
}

Task<Result<Taken>> RecordingClient::send_take(PendingUpdate& update) {
  if (update.in_doubt) return resolve<Taken>(calls_.client(), update);
  log_call(Operation::Kind::kTake, update);
  return calls_.client().take(update.list, INT64_MAX, UINT64_MAX, std::nullopt, &update.cost,
                              &update.doubt);
}

// To the history a take is a `first` and a cancel, which both last as long as it does.
void RecordingClient::log_taken(PendingUpdate& update, const Taken& taken) {
  update.order.key = taken.key;
  const std::optional<Revision> revision =
      revision_of(update.order.book, {taken.key, taken.quantity});
  if (!revision || taken.left != 0) report(Violation::kGarbage, update.order, "is garbage");
  update.revision = revision.value_or(0);
  add_line(update.order, Line::kFilled);
  if (update.operation == nullptr) return;
  PendingUpdate cancel = {.clock = update.operation->began, .order = update.order};
  log_call(Operation::Kind::kCancel, cancel);
  log_answer(cancel, Result<void>());
}

// Only an update that has been in doubt goes on after a temporary error, until `give_up_at_`.
bool RecordingClient::fails_on(Error error, PendingUpdate& update) const {
  update.error = error;
  update.in_doubt |= error == Error::kUnknown;
  update.was_in_doubt |= update.in_doubt;
  const bool can_go_on = update.in_doubt ? update.doubt.id != 0 : update.was_in_doubt;
  if (can_go_on && is_retryable(error) && update.clock < give_up_at_) return false;
  update.status = PendingUpdate::Status::kFailed;
  return true;
}

void RecordingClient::select(PendingUpdate& update, RecordId id) const {
  const OrderRecord& record = open_orders_[id];
  update.order = {record.book, record.handle.key};
  update.list = record.handle.list;
  update.record = id;
}

// Logs a call before it is made, as in doubt, so that the log is right even if the gateway is
// killed during the call.
void RecordingClient::log_call(Operation::Kind kind, PendingUpdate& update) {
  const Order& order = update.order;
  update.operation = nullptr;
  if (!shared_.is_sampled(order.book)) return;
  if (state_.operations.room_left() == 0) {
    state_.operations_full_at = std::min(state_.operations_full_at, update.clock);
    return;
  }
  update.operation = &state_.operations.append({.key = order.key,
                                                .began = update.clock,
                                                .book = order.book,
                                                .kind = kind,
                                                .revision = update.revision});
}

template <typename T>
void RecordingClient::log_answer(PendingUpdate& update, const Result<T>& answer) {
  update.clock = worker_time();
  if (!answer) {
    const Error error = answer.error();
    ++state_.counters.answers.at(static_cast<size_t>(error));
    if (error == Error::kInvalid || error == Error::kNoSuchList) {
      report(Violation::kWrongAnswer, update.order, fmt::format("was answered `{}`", code(error)));
    }
  }
  const Outcome outcome = answer ? Outcome::kOk : outcome_of(answer.error());
  if (update.operation == nullptr || outcome == Outcome::kInDoubt || update.in_doubt) return;
  update.operation->key = update.order.key;
  update.operation->revision = update.revision;
  update.operation->ended = update.clock;
  store_ordered(update.operation->outcome, outcome);
}

void RecordingClient::report(Violation violation, const Order& order, std::string_view why) {
  state_.worker.report(violation, fmt::format("{} {}", describe(order), why));
}

LedgerLine& RecordingClient::add_line(const Order& order, Line kind) {
  if (void_lines_.empty()) return state_.ledger.append({order.key.id, order.book, kind});
  LedgerLine& line = *void_lines_.back();
  void_lines_.pop_back();
  line.order = order.key.id;
  line.book = order.book;
  store_ordered(line.kind, kind);
  return line;
}

}  // namespace farlist::floor
