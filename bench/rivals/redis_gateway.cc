#include "redis_gateway.h"

#include <stdexcept>

namespace farlist::bench {
namespace {

using floor::Victim;

constexpr size_t kMaxRecords = size_t{1} << 24;
constexpr uint32_t kLoadWidth = 1024;

}  // namespace

RedisGateway::RedisGateway(const Shards& shards, uint32_t number)
    : shards_(shards),
      in_flight_(shards.market().workload().gateways.in_flight),
      flow_(shards.market(), number),
      records_(arena_.array<floor::OrderRecord>(kMaxRecords)),
      open_orders_(shards.market(), number, records_,
                   2 * shards.market().resting_orders() / shards.market().gateway_processes()) {
  for (const Shard& shard : shards.all()) pipes_.emplace_back(shard.primary);
}

void RedisGateway::load_books() {
  for (const floor::Order& order : flow_.resting_orders()) {
    while (open_ >= kLoadWidth) exchange(kSecond);
    insert(order, 0);
    ++serial_;
  }
  while (open_ > 0) exchange(kSecond);
}

void RedisGateway::trade(const floor::Schedule& schedule) {
  schedule_ = schedule;
  if (!flow_.flat_out()) next_insert_ = flow_.next_arrival(0);
  for (Nanos now = monotonic_now(); open_ > 0 || next_due(now) < schedule.until;
       now = monotonic_now()) {
    admit(now);
    const bool can_admit = open_ < in_flight_ && next_due(now) < schedule.until;
    exchange(can_admit ? next_due(now) - monotonic_now() : kMillisecond);
  }
}

Nanos RedisGateway::next_due(Nanos now) const {
  if (flow_.flat_out()) return now;
  const Nanos insert =
      next_insert_ == floor::kNever ? next_insert_ : schedule_.start + next_insert_;
  return scheduled_.empty() ? insert : std::min(insert, scheduled_.top().due);
}

void RedisGateway::admit(Nanos now) {
  while (open_ < in_flight_) {
    const Nanos due = next_due(now);
    if (due > now || due >= schedule_.until) return;
    if (!scheduled_.empty() && scheduled_.top().due <= due) {
      Update update = scheduled_.top();
      scheduled_.pop();
      update.due = due;
      update.victim = flow_.next_victim();
      cancel(update);
    } else {
      insert(flow_.next_order(due - schedule_.start, serial_++), due);
      if (!flow_.flat_out()) next_insert_ = flow_.next_arrival(next_insert_);
    }
  }
}

void RedisGateway::insert(const floor::Order& order, Nanos due) {
  Pipe& pipe = pipes_[shards_.shard_of(order.book)];
  const fmt::format_int replay(order.key.price);
  pipe.link.queue(
      {"ZADD", shards_.name_of(order.book), "NX", replay.c_str(), SetMember(order).bytes()});
  pipe.queued.push_back(
      {floor::Update::kInsert, due, order.key.id, open_orders_.begin_insert(order), order.book});
  pipe.queued.back().fingerprint = SetMember::fingerprint(order.book, order.key);
  ++open_;
}

void RedisGateway::cancel(Update update) {
  Pipe& pipe = pipes_[shards_.shard_of(update.book)];
  const std::string& name = shards_.name_of(update.book);
  const auto& own = open_orders_.resting(update.book);
  if (own.empty()) update.victim = Victim::kFirst;
  if (update.victim == Victim::kFirst) {
    pipe.link.queue({"ZPOPMIN", name});
  } else {
    const bool young =
        update.victim == Victim::kYoung && open_orders_.is_resting(update.record, update.order);
    const floor::RecordId record = young ? update.record : own[flow_.pick(own.size())];
    const Key key = open_orders_[record].handle.key;
    pipe.link.queue({"ZREM", name, SetMember({update.book, key}).bytes()});
    update.fingerprint = SetMember::fingerprint(update.book, key);
    open_orders_.begin_cancel(record);
    open_orders_.release(record);
  }
  update.kind = floor::Update::kCancel;
  pipe.queued.push_back(update);
  ++open_;
}

void RedisGateway::exchange(Nanos limit) {
  interests_.clear();
  for (Pipe& pipe : pipes_) {
    if (pipe.sent.empty() && !pipe.queued.empty()) {
      pipe.link.queue({"WAIT", "1", "0"});
      pipe.link.send_queued();
      std::swap(pipe.sent, pipe.queued);
    }
    interests_.push_back(pipe.link.interest());
  }
  await(interests_, limit);
  for (size_t i = 0; i < pipes_.size(); ++i) {
    if (interests_[i].revents == 0) continue;
    pipes_[i].link.serve(interests_[i]);
    take_replies(pipes_[i]);
  }
}

void RedisGateway::take_replies(Pipe& pipe) {
  while (const Reply* const reply = pipe.link.next()) {
    if (pipe.answered < pipe.sent.size()) {
      Update& update = pipe.sent[pipe.answered++];
      update.missed = reply->number == 0;
      if (!reply->strings.empty()) {  // What ZPOPMIN took.
        update.fingerprint =
            SetMember::fingerprint(update.book, SetMember::decode(reply->strings).key);
      }
      continue;
    }
    if (reply->number != 1) throw std::runtime_error("WAIT ended without the replica");
    const Nanos now = monotonic_now();
    for (const Update& update : pipe.sent) acknowledge(update, now);
    pipe.sent.clear();
    pipe.answered = 0;
  }
}

void RedisGateway::acknowledge(Update update, Nanos now) {
  --open_;
  counters_.count({update.kind, update.due, now, true, {}}, schedule_, floor::FaultWindow());
  if (update.kind == floor::Update::kInsert) {
    balance_ += update.fingerprint;
    open_orders_.set_resting(update.record, open_orders_[update.record].handle);
    update.due = now + flow_.next_delay();
    if (schedule_.until != 0) scheduled_.push(update);
  } else if (!update.missed) {
    balance_ -= update.fingerprint;
  } else if (update.victim != Victim::kFirst && now < schedule_.until) {
    update.due = now;
    cancel(update);
  }
}

}  // namespace farlist::bench
