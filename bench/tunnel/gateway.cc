#include "tunnel/gateway.h"

namespace farlist::tunnel {
namespace {

using floor::BookId;
using floor::Victim;

template <typename T>
bool has_failed(const Result<T>& result) {
  return !result && result.error() != Error::kAbsent;
}

}  // namespace

// Few inserts are open while the lists are short, since they would only race.
Task<> Gateway::load_books() {
  constexpr size_t kWidest = 64;
  const std::vector<floor::Order> orders = flow_.resting_orders();
  serial_ = orders.size();
  const auto job = [&](size_t i) { return insert_resting(orders[i]); };
  co_await client->sleep(std::chrono::milliseconds(flow_.pick(500)));
  co_await for_each(*client, orders.size(), std::min(1 + orders.size() / 256, kWidest), job);
}

Task<> Gateway::insert_resting(floor::Order order) {
  constexpr int kMostTries = 10;
  Cost cost;
  for (int tries = 1;; ++tries) {
    const bool entered = co_await enter(order, cost);
    if (entered) co_return;
    FARLIST_CHECK(tries < kMostTries);
  }
}

Task<> Gateway::warm_caches() {
  constexpr size_t kWidth = 256;
  const auto job = [&](size_t book) { return look_up(book); };
  co_await for_each(*client, floor_.market.books(), kWidth, job);
  client->limit_begun_calls(floor_.market.workload().gateways.in_flight);
}

Task<> Gateway::look_up(BookId book) {
  std::ignore = co_await client->find(floor_.cluster.lists[book], flow_.end_of_best_level(book));
}

void Gateway::begin_due_calls() {
  if (floor_.now() < floor_.start) return;
  if (!next_insert_) next_insert_ = flow_.next_arrival(0);
  while (*next_insert_ <= floor_.now() - floor_.start) {
    const Nanos due = std::exchange(*next_insert_, flow_.next_arrival(*next_insert_));
    if (due < floor_.ramp && flow_.pick(1000) >= 1000 * due / floor_.ramp) continue;
    client->spawn(insert(flow_.next_order(due, serial_++), floor_.start + due));
  }
  while (!follow_ups_.empty() && follow_ups_.top().due <= floor_.now()) {
    const FollowUp next = follow_ups_.top();
    follow_ups_.pop();
    client->spawn(flow_.next_is_replace() ? replace(next) : cancel(next));
  }
}

Task<bool> Gateway::enter(floor::Order order, Cost& cost) {
  const List list = floor_.cluster.lists[order.book];
  const uint64_t value = floor::value_of(order.book, order.key);
  Result<Handle> handle = tl::unexpected(Error::kUnknown);
  while (!handle && handle.error() == Error::kUnknown) {
    handle = co_await client->insert(list, order.key, value, &cost);
  }
  if (!handle && handle.error() != Error::kExists) co_return false;
  floor_.ledger.inserted(order.book, order.key, floor_.now());
  rest(order.book, {handle.value_or(Handle{.list = list, .key = order.key}), value});
  co_return true;
}

Task<> Gateway::insert(floor::Order order, Nanos due) {
  Cost cost;
  const bool entered = co_await enter(order, cost);
  count(kInsert, due, cost, !entered);
  if (entered) follow_ups_.push({floor_.now() + flow_.next_delay(), order.key.id, order.book});
}

// A cancel that finds its order gone is followed by another, so that the book keeps its depth.
Task<> Gateway::cancel(FollowUp follow_up) {
  const BookId book = follow_up.book;
  for (Nanos due = follow_up.due;; due = floor_.now()) {
    Cost cost;
    Handle handle{.list = floor_.cluster.lists[book]};
    const std::optional<Resting> own = take_own(follow_up, flow_.next_victim());
    if (own) {
      handle.key = own->handle.key;
      if (!flow_.next_is_by_key()) handle = own->handle;
    } else {
      const Nanos began = floor_.now();
      const Result<Entry> first = co_await client->first(handle.list, &cost);
      if (!first) co_return count(kFill, due, cost, has_failed(first));
      floor_.ledger.judge(book, began, Key::min(), first->key.successor(), {&*first, 1});
      handle.key = first->key;
    }
    floor_.ledger.cancel_begins(book, handle.key);
    Result<void> gone = tl::unexpected(Error::kUnknown);
    while (!gone && gone.error() == Error::kUnknown) gone = co_await client->cancel(handle, &cost);
    count(own ? kCancel : kFill, due, cost, has_failed(gone));
    if (!has_failed(gone)) floor_.ledger.cancelled(handle.key, floor_.now());
    if (has_failed(gone) && own) rest(book, *own);
    if (gone || has_failed(gone)) co_return;
  }
}

Task<> Gateway::replace(FollowUp follow_up) {
  if (const std::optional<Resting> own = take_own(follow_up, flow_.next_own_victim())) {
    Cost cost;
    const Result<Replaced> replaced = co_await client->replace(own->handle.list, own->handle.key,
                                                               own->value, own->value + 1, &cost);
    count(kReplace, follow_up.due, cost, has_failed(replaced));
    if (replaced) rest(follow_up.book, {replaced->handle, replaced->value});
    if (has_failed(replaced)) rest(follow_up.book, *own);
  }
  follow_up.due = floor_.now() + flow_.next_delay();
  follow_ups_.push(follow_up);
}

void Gateway::rest(BookId book, const Resting& order) {
  std::vector<Resting>& own = resting_[book];
  places_[order.handle.key.id] = own.size();
  own.push_back(order);
}

// Chooses and forgets one of its own orders in the book, unless the victim is the book's first.
std::optional<Gateway::Resting> Gateway::take_own(const FollowUp& follow_up, Victim victim) {
  std::vector<Resting>& own = resting_[follow_up.book];
  if (victim == Victim::kFirst || own.empty()) return std::nullopt;
  const auto young = victim == Victim::kYoung ? places_.find(follow_up.order) : places_.end();
  const size_t place = young != places_.end() ? young->second : flow_.pick(own.size());
  const Resting taken = std::exchange(own[place], own.back());
  places_[own.back().handle.key.id] = place;
  places_.erase(taken.handle.key.id);
  own.pop_back();
  return taken;
}

void Gateway::count(Update kind, Nanos due, const Cost& cost, bool failed) {
  if (floor_.network.tracer) floor_.network.tracer->note_end(kNames[kind], cost);
  Updates& updates = floor_.tally.updates[kind];
  updates.waits.add(floor_.now() - due);
  updates.round_trips.add(cost.round_trips);
  updates.lost_cases += cost.failed_cas;
  updates.errors += static_cast<uint64_t>(failed);
}

}  // namespace farlist::tunnel
