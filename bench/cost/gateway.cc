#include "cost/gateway.h"

namespace farlist::meter {
namespace {

using floor::BookId;
using floor::Victim;

template <typename Job>
Task<> work(size_t& next, size_t end, Job& job) {
  while (next < end) {
    const size_t number = next++;
    co_await job(number);
  }
}

// Awaits `job` of each number below `end`, some side by side.
template <typename Job>
Task<> for_each(AsyncClient& client, size_t end, Job job) {
  constexpr size_t kSideBySide = 64;
  size_t next = 0;
  Group group(client.engine().scheduler());
  for (size_t i = 0; i < kSideBySide; ++i) group.spawn(work(next, end, job));
  co_await group.join();
}

}  // namespace

Gateway::Gateway(Cluster& cluster, const floor::Market& market, uint32_t number)
    : Client(cluster, 100 + number),
      cluster_(cluster),
      market_(market),
      flow_(market, number),
      resting_(market.books()) {}

void Gateway::admit() {
  const Nanos now = port->now();
  const Phase phase = port->phase();
  if (phase != std::exchange(phase_, phase)) {
    if (phase == kLoad) client->spawn(load());
    if (phase == kLookUp) client->spawn(look_up());
    if (phase == kWarm) start_ = now;
    if (phase == kWarm && !flow_.flat_out()) next_insert_ = flow_.next_arrival(0);
  }
  while (phase >= kWarm && open_ < market_.workload().gateways.in_flight) {
    if (follow_ups_.empty() || follow_ups_.top().due > now) {
      const Nanos due = flow_.flat_out() ? now - start_ : next_insert_;
      if (due > now - start_) return;
      if (!flow_.flat_out()) next_insert_ = flow_.next_arrival(due);
      ++open_;
      client->spawn(insert(flow_.next_order(due, serial_++), true));
      continue;
    }
    ++open_;
    const FollowUp next = follow_ups_.top();
    follow_ups_.pop();
    client->spawn(flow_.next_is_replace() ? replace(next) : cancel(next));
  }
}

Task<> Gateway::load() {
  std::ignore = co_await client->engine().join();
  const std::vector<floor::Order> orders = flow_.resting_orders();
  serial_ = orders.size();
  co_await for_each(*client, orders.size(), [&](size_t i) { return insert(orders[i], false); });
  done = kLoad;
}

Task<> Gateway::look_up_one(BookId book) {
  std::ignore = co_await client->find(cluster_.lists[book], flow_.end_of_best_level(book));
}

// Fills the client's cache of the index.
Task<> Gateway::look_up() {
  co_await for_each(*client, market_.books(), [&](size_t book) { return look_up_one(book); });
  done = kLookUp;
}

// Notes an order that is now in its book, and returns its record.
uint32_t Gateway::rest(BookId book, const Handle& handle, uint64_t value) {
  if (free_.empty()) {
    free_.push_back(records_.size());
    records_.emplace_back();
  }
  const uint32_t id = free_.back();
  free_.pop_back();
  records_[id] = {handle, value, book, static_cast<uint32_t>(resting_[book].size()), true};
  resting_[book].push_back(id);
  return id;
}

// Chooses and forgets one of its own orders in the book, unless the victim is the book's first.
std::optional<Gateway::Record> Gateway::take_own(const FollowUp& follow_up, Victim victim) {
  auto& own = resting_[follow_up.book];
  if (victim == Victim::kFirst || own.empty()) return std::nullopt;
  uint32_t id = follow_up.record;
  const bool young = records_[id].resting && records_[id].handle.key.id == follow_up.id;
  if (victim != Victim::kYoung || !young) id = own[flow_.pick(own.size())];
  records_[id].resting = false;
  records_[own.back()].place = records_[id].place;
  own[records_[id].place] = own.back();
  own.pop_back();
  free_.push_back(id);
  return records_[id];
}

Task<> Gateway::insert(floor::Order order, bool traded) {
  Doubt doubt;
  const Result<Handle> handle =
      co_await client->insert(cluster_.lists[order.book], order.key, 0, &tally.of_inserts, &doubt);
  ++(handle ? tally.inserts : tally.errors);
  const uint32_t record = handle ? rest(order.book, *handle, 0) : 0;
  if (!traded) co_return;
  follow_ups_.push({port->now() + flow_.next_delay(), order.key.id, record, order.book});
  --open_;
}

Task<> Gateway::cancel(FollowUp follow_up) {
  const List list = cluster_.lists[follow_up.book];
  for (Result<void> gone = tl::unexpected(Error::kAbsent); !gone; ++tally.others) {
    Handle handle{.list = list};
    if (const std::optional<Record> own = take_own(follow_up, flow_.next_victim())) {
      handle = own->handle;
      if (flow_.next_is_by_key()) handle.slot = 0;
    }
    if (!handle.key.time) {
      const Result<Entry> first = co_await client->first(list, &tally.of_others);
      if (!first) break;
      handle.key = first->key;
    }
    Doubt doubt;
    gone = co_await client->cancel(handle, &tally.of_others, &doubt);
    tally.errors += static_cast<uint64_t>(!gone && gone.error() != Error::kAbsent);
  }
  --open_;
}

Task<> Gateway::replace(FollowUp follow_up) {
  if (const std::optional<Record> own = take_own(follow_up, flow_.next_own_victim())) {
    Doubt doubt;
    const Result<Replaced> replaced = co_await client->replace(
        own->handle.list, own->handle.key, own->value, own->value + 1, &tally.of_others, &doubt);
    ++tally.others;
    if (replaced) rest(own->book, replaced->handle, replaced->value);
  }
  follow_up.due = port->now() + flow_.next_delay();
  follow_ups_.push(follow_up);
  --open_;
}

}  // namespace farlist::meter
