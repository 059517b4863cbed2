#include "batch/matcher.h"

#include <algorithm>

namespace farlist {

// In full memory a plain take still has the spare slots, and a small batch may find enough.
Task<Result<Matcher::Share>> Matcher::attempt(Attempt attempt, Order& order) {
  if (order.has_met_full_memory_ && !order.demand_.terms.into) {
    leave(order);
    co_return co_await take_one(attempt, order);
  }
  if (must_wait(order, attempt.operation())) {
    co_await order.turn_.wait();
  } else {
    const Step<void> step = co_await attempt.run(lead(attempt, order));
    const bool may_do_with_less = !step && step.error().fatal == Error::kFull &&
                                  !order.demand_.terms.all &&
                                  !std::exchange(order.has_met_full_memory_, true);
    if (!step && !may_do_with_less) co_await attempt.interrupt(step.error());
  }
  if (!order.answer_) co_await attempt.interrupt();  // It is now the first, or its maker was gone.
  co_return *std::exchange(order.answer_, std::nullopt);
}

// One that is more pressed than the first goes by itself, outside the line (I1).
bool Matcher::must_wait(Order& order, Operation& operation) {
  Line& line = lines_[order.list_.number()];
  if (order.operation_ == nullptr) {
    const auto is_later = [&](const Order* other) {
      return other->operation_->deadline > operation.deadline;
    };
    if (!line.empty() && is_later(line.front())) return false;
    line.insert(std::find_if_not(line.rbegin(), line.rend(), is_later).base(), &order);
    order.operation_ = &operation;
  }
  return line.front() != &order;
}

void Matcher::leave(Order& order) {
  if (std::exchange(order.operation_, nullptr) == nullptr) return;
  const auto line = lines_.find(order.list_.number());
  const bool was_first = line->second.front() == &order;
  line->second.erase(std::ranges::find(line->second, &order));
  if (line->second.empty()) {
    lines_.erase(line);
  } else if (was_first) {
    line->second.front()->turn_.notify_all(scheduler_);
  }
}

// Those with another list for their records wait, or its drop would fail them all.
std::vector<Matcher::Order*> Matcher::company_of(Order& order) {
  std::vector<Order*> orders(1, &order);
  if (!order.demand_.is_a_take || order.operation_ == nullptr || order.has_met_full_memory_)
    return orders;
  for (Order* const other : lines_.at(order.list_.number())) {
    const bool fits = other != &order && other->demand_.is_a_take &&
                      other->demand_.terms.into->list == order.demand_.terms.into->list;
    if (fits && orders.size() < kMostBatchSteps) orders.push_back(other);
  }
  return orders;
}

Task<> Matcher::lead(Attempt attempt, Order& order) {
  co_await scheduler_.yield();                           // For the other calls of this turn.
  const std::vector<Order*> orders = company_of(order);  // I2
  std::vector<Demand*> demands;
  for (Order* const one : orders) demands.push_back(&one->demand_);
  Leg leg(order.list_, demands, order.has_met_full_memory_ ? 1 : kMostBatchSteps,
          last_leg_in(order.list_).memo, order.vigil_);

  // The others may want a Doubt, even if this call does not.
  Operation& operation = attempt.operation();
  Doubt doubt;
  Doubt* const own = std::exchange(operation.doubt, &doubt);
  const uint32_t round_trips = operation.cost.round_trips;
  const Step<void> step = co_await attempt.run(leg.run(attempt, lists_, order.tries_));
  operation.doubt = own;
  for (Order* const other : std::span(orders).subspan(1)) {
    other->operation_->cost.round_trips += operation.cost.round_trips - round_trips;
  }
  if (!step) co_await attempt.interrupt(step.error());

  order.tries_ = Tries();
  order.vigil_.end(attempt.memory());
  order.vigil_ = Vigil(order.list_);
  last_leg_in(order.list_).memo = leg.memo();
  const std::optional<Lists::Question> in_doubt = lists_.question(doubt);
  FARLIST_CHECK(in_doubt.has_value() == leg.is_in_doubt());
  answer(order, leg, 0, operation, in_doubt);
  for (size_t i = 1; i < orders.size(); ++i) {
    answer(*orders[i], leg, i, *orders[i]->operation_, in_doubt);
    if (!orders[i]->answer_) continue;
    leave(*orders[i]);
    orders[i]->turn_.notify_all(scheduler_);
  }
}

// It leaves an order without an answer if the leg has brought it nothing.
void Matcher::answer(Order& order, const Leg& leg, size_t taker, Operation& own,
                     std::optional<Lists::Question> in_doubt) {
  using End = SweepPlan::End;
  Share share{.fills = leg.fills_of(taker)};
  if (in_doubt) {
    if (share.fills.empty()) return;
    in_doubt->answer = share.fills;
    if (order.demand_.is_a_take) in_doubt->answer = share.fills.front();
    lists_.add_doubt(own, *in_doubt);
    order.answer_ = tl::unexpected(Error::kUnknown);
    return;
  }
  const End end = leg.end_of(taker);
  for (const Taken& fill : share.fills) order.demand_.terms.quantity -= fill.quantity;
  if (end == End::kSelf && order.demand_.terms.quantity != 0) share.self = leg.taker(taker).self;
  share.is_last = end == End::kNoMore || end == End::kSelf || order.demand_.terms.quantity == 0;
  if (share.is_last || !share.fills.empty()) {
    order.answer_ = std::move(share);
  } else if (end == End::kRecordExists) {
    order.answer_ = tl::unexpected(Error::kExists);
  }
}

Task<Result<Matcher::Share>> Matcher::take_one(Attempt attempt, Order& order) {
  SweepTerms& terms = order.demand_.terms;
  const TakeTerms of_one{terms.limit_price, terms.quantity, terms.account};
  const Result<Taken> taken = co_await lists_.take(attempt, order.list_, of_one);
  if (!taken && taken.error() == Error::kUnknown && attempt.operation().doubt != nullptr) {
    const std::vector fills(1,
                            std::get<Taken>(lists_.question(*attempt.operation().doubt)->answer));
    lists_.set_answer(attempt.operation(), fills);
  }
  if (!taken && taken.error() != Error::kAbsent) co_return tl::unexpected(taken.error());
  Share share{.is_last = true};
  if (taken && taken->self) share.self = *taken;
  if (taken && !taken->self) {
    share.fills.push_back(*taken);
    terms.quantity -= taken->quantity;
    share.is_last = terms.quantity == 0;
  }
  co_return share;
}

Matcher::LastLeg& Matcher::last_leg_in(List list) {
  LastLeg& last = last_legs_[mix(list.id) % last_legs_.size()];
  if (last.list != list) last = {list};
  return last;
}

}  // namespace farlist
