#include "floor/workers/desk.h"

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

Desk::Desk(const Stage& stage, GatewaySeat& seat, Books& books)
    : stage_(stage),
      seat_(seat),
      books_(books),
      blotter_(stage.market(), seat.seat.number, seat.tickets, stage.forecast().tickets) {
  seat.ledger.prefault_first(stage.forecast().ledger_lines);
  seat.operations.prefault_first(stage.forecast().operations);
  prefault(std::as_bytes(std::span(&seat, 1)));
  void_lines_.reserve(stage.workload().gateways.in_flight);
}

Task<Result<TicketId>> Desk::insert(Order order, Call& call) {
  const List list = stage_.list_of(order);
  const TicketId id = blotter_.open_new(order);
  blotter_.prefetch(order.book);
  for (bool in_doubt = false;;) {
    Operation* const operation = begin(Operation::Kind::kInsert, order, call);
    const Result<Handle> answer =
        co_await books_.insert(list, order.key, value_of(order.book, order.key), &call.cost);
    end(operation, answer, order, call);
    if (answer || (in_doubt && answer.error() == Error::kExists)) {
      blotter_.rest(id, answer.value_or(Handle{.list = list, .key = order.key}));
      co_return id;
    }
    in_doubt |= answer.error() == Error::kUnknown;
    if (answer.error() == Error::kExists) {
      object(Breach::kWrongAnswer, order, "was new, yet `exists`");
    }
    if (!should_repeat(answer.error(), in_doubt, call)) {
      if (!in_doubt) blotter_.free(id);
      co_return tl::unexpected(answer.error());
    }
    if (answer.error() == Error::kUnknown) note(order, Line::kRepeated);
  }
}

Task<Desk::Cancelled> Desk::cancel(TicketId id, bool by_key, Call& call) {
  const Handle handle = blotter_[id].handle;
  const Order order = {blotter_[id].book, handle.key};
  blotter_.open(id);
  for (bool in_doubt = false;;) {
    Operation* const operation = begin(Operation::Kind::kCancel, order, call);
    Task<Result<void>> task = by_key ? books_.cancel(handle.list, handle.key, &call.cost)
                                     : books_.cancel(handle, &call.cost);
    const Result<void> answer = co_await task;
    end(operation, answer, order, call);
    if (answer || answer.error() == Error::kAbsent) {
      if (!answer) note(order, in_doubt ? Line::kGoneInDoubt : Line::kMissed);
      blotter_.free(id);
      co_return answer || in_doubt ? Cancelled::kDone : Cancelled::kMissed;
    }
    in_doubt |= answer.error() == Error::kUnknown;
    if (!should_repeat(answer.error(), in_doubt, call)) {
      if (!in_doubt) blotter_.rest(id, handle);
      co_return Cancelled::kFailed;
    }
  }
}

Task<Desk::Cancelled> Desk::fill(BookId book, Call& call) {
  Order order = {.book = book};
  Operation* const look = begin(Operation::Kind::kFirst, order, call);
  const Result<Entry> first = co_await first_of(books_.client(), stage_.lanes(book), &call.cost);
  if (first) order.key = first->key;
  end(look, first, order, call);
  if (!first) co_return first.error() == Error::kAbsent ? Cancelled::kDone : Cancelled::kFailed;
  if (first->value != value_of(book, first->key)) object(Breach::kGarbage, order, "is garbage");

  const List list = stage_.list_of(order);
  LedgerLine& line = note(order, Line::kFillInDoubt);
  for (bool in_doubt = false;;) {
    Operation* const operation = begin(Operation::Kind::kCancel, order, call);
    const Result<void> answer = co_await books_.cancel(list, order.key, &call.cost);
    end(operation, answer, order, call);
    if (answer) {
      commit(line.kind, Line::kFilled);
      co_return Cancelled::kDone;
    }
    in_doubt |= answer.error() == Error::kUnknown;
    if (should_repeat(answer.error(), in_doubt, call)) continue;
    if (!in_doubt) {
      commit(line.kind, Line::kVoid);
      void_lines_.push_back(&line);
    }
    if (answer.error() != Error::kAbsent) co_return Cancelled::kFailed;
    co_return in_doubt ? Cancelled::kDone : Cancelled::kMissed;
  }
}

bool Desk::should_repeat(Error error, bool in_doubt, const Call& call) const {
  return in_doubt && is_passing(error) && call.clock < give_up_at_;
}

// The record is made before the call, as in doubt, which is the truth if the gateway is killed.
Operation* Desk::begin(Operation::Kind kind, const Order& order, const Call& call) {
  if (!stage_.is_sampled(order.book)) return nullptr;
  if (seat_.operations.room_left() == 0) {
    seat_.operations_full_at = std::min(seat_.operations_full_at, call.clock);
    return nullptr;
  }
  return &seat_.operations.append(
      {.key = order.key, .began = call.clock, .book = order.book, .kind = kind});
}

template <typename T>
void Desk::end(Operation* operation, const Result<T>& answer, const Order& order, Call& call) {
  call.clock = monotonic_now();
  if (!answer) {
    const Error error = answer.error();
    ++seat_.tally.answers.at(static_cast<size_t>(error));
    if (error == Error::kInvalid || error == Error::kNoSuchList) {
      object(Breach::kWrongAnswer, order, fmt::format("was answered `{}`", code(error)));
    }
  }
  const Outcome outcome = answer ? Outcome::kOk : outcome_of(answer.error());
  if (operation == nullptr || outcome == Outcome::kInDoubt) return;
  operation->key = order.key;
  operation->ended = call.clock;
  commit(operation->outcome, outcome);
}

void Desk::object(Breach breach, const Order& order, std::string_view why) {
  seat_.seat.object(breach, fmt::format("{} {}", describe(order), why));
}

LedgerLine& Desk::note(const Order& order, Line kind) {
  if (void_lines_.empty()) return seat_.ledger.append({order.key.id, order.book, kind});
  LedgerLine& line = *void_lines_.back();
  void_lines_.pop_back();
  line.order = order.key.id;
  line.book = order.book;
  commit(line.kind, kind);
  return line;
}

}  // namespace farlist::floor
