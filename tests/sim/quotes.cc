#include "sim/quotes.h"

namespace farlist::sim {
namespace {

constexpr int64_t kWidthOfABand = 3;
// Of the standing orders. The second is what a take finds that has passed the first.
constexpr std::array<int64_t, 2> kBands{1, 4};
constexpr int64_t kHighestPrice = 9;
constexpr uint64_t kEndless = uint64_t{1} << 40;

}  // namespace

Task<> Quotes::call(AsyncClient& client) {
  for (size_t which = 0; which < lists_.size(); ++which) {
    if (!lists_[which]) return open(client, which);
  }
  while (orders_.size() < kBands.size()) add_order(kBands[orders_.size()]);
  Order& standing = orders_[dice_.below(kBands.size())];
  if (standing.known_at == kForever) return insert(client, standing);
  const uint64_t choice = dice_.below(20);
  if (choice < 9) return move(client);
  if (choice < 11) return insert(client, add_order(dice_.between(0, 2)));
  if (choice < 13) return clear(client);
  if (choice < 15) return first(client);
  if (choice < 17) return take(client);
  return choice < 19 ? sweep(client) : post(client);
}

Task<> Quotes::open(AsyncClient& client, size_t which) {
  Result<List> list = co_await client.create(kNames[which]);
  if (!list && list.error() == Error::kExists) list = co_await client.open(kNames[which]);
  if (list) lists_[which] = *list;
}

Quotes::Order& Quotes::add_order(int64_t lowest) {
  Order& order = orders_.emplace_back(Order{.key = {.id = orders_.size()}, .lowest = lowest});
  order.key = draw_key(order);
  return order;
}

// The best standing order is the likeliest, and then the young passing ones.
Quotes::Order& Quotes::draw_order() {
  if (dice_.one_in(2)) return orders_[dice_.one_in(4) ? 1 : 0];
  return orders_[orders_.size() - dice_.spread(1, std::min<size_t>(orders_.size(), 4))];
}

Key Quotes::draw_key(const Order& order) {
  return {order.lowest + dice_.between(0, kWidthOfABand - 1), dice_.below(1 << 20), order.key.id};
}

void Quotes::expect_cause(Error error) {
  const bool has_cause = error == Error::kUnknown || error == Error::kUnavailable ||
                         error == Error::kFull || (error == Error::kLost && world_.anything_lost());
  if (!has_cause) timeline_.fail("a call on the quotes was told `{}` without cause", code(error));
}

// The call claims that no order lay before that price.
void Quotes::check_reach(std::string_view call, Moment began, int64_t price) {
  ++world_.tally()[Rare::kReadBesideMoves];
  for (size_t id = 0; id < kBands.size(); ++id) {
    const Order& order = orders_[id];
    if (order.known_at < began && order.lowest + kWidthOfABand <= price) {
      timeline_.fail("the {} at #{} passed an order that was only moved", call, began);
    }
  }
}

void Quotes::check_sight(std::string_view call, Moment began, const Key& key) {
  if (orders_.at(key.id).cleared_at > began) return;
  timeline_.fail("the {} at #{} found {}, which a clear has left resting", call, began, show(key));
}

// A standing order may be inserted more than once. That only gives the book more of them.
Task<> Quotes::insert(AsyncClient& client, Order& order) {
  const bool stands = order.key.id < kBands.size();
  const Entry entry{order.key, stands ? kEndless : 2, static_cast<uint32_t>(order.key.id)};
  const Result<Handle> handle = co_await client.insert_entry(*lists_[0], entry);
  if (handle || handle.error() == Error::kExists) {
    order.known_at = std::min(order.known_at, timeline_.moment());
  } else {
    expect_cause(handle.error());
  }
}

Task<> Quotes::move(AsyncClient& client) {
  Order& order = draw_order();
  const List list = *lists_[0];
  const Key from = order.key;
  const Key to = draw_key(order);
  const Moment began = timeline_.moment();
  const auto account = static_cast<uint32_t>(from.id);
  std::vector steps(1, BatchStep::move(list, from, to.price, to.time));
  if (dice_.one_in(2)) {
    steps = {BatchStep::cancel(list, from),
             BatchStep::insert(list, to, from.id < kBands.size() ? kEndless : 2, account)};
  }
  const Result<Batched> batched = co_await client.batch(steps);
  if (!batched) co_return expect_cause(batched.error());
  if (batched->done()) {
    timeline_.trace("{} has been moved to {}", show(from), show(to));
    order.key = to;
    co_return check_sight("move", began, from);
  }
  const Result<Entry> found = co_await client.locate(list, from.id);
  if (!found) co_return;
  if (order.key == from) order.key = found->key;
  check_sight("walk", began, found->key);
}

Task<> Quotes::clear(AsyncClient& client) {
  Order& order = draw_order();
  const uint64_t id = order.key.id;
  if (id < kBands.size()) co_return;
  const Moment began = timeline_.moment();
  const Result<uint64_t> cleared = co_await client.clear(*lists_[0], static_cast<uint32_t>(id));
  if (!cleared) co_return expect_cause(cleared.error());
  timeline_.trace("the clear of {} that began at #{} has cancelled {}", id, began, *cleared);
  if (order.known_at < began) order.cleared_at = std::min(order.cleared_at, timeline_.moment());
  const Moment ended = timeline_.moment();
  const Result<Entry> found = co_await client.locate(*lists_[0], id);
  if (found) check_sight("walk", ended, found->key);
}

Task<> Quotes::first(AsyncClient& client) {
  const Moment began = timeline_.moment();
  const Result<Entry> first = co_await client.first(*lists_[0]);
  if (!first && first.error() != Error::kAbsent) co_return expect_cause(first.error());
  check_reach("first", began, first ? first->key.price : INT64_MAX);
  if (first) check_sight("first", began, first->key);
}

Task<> Quotes::take(AsyncClient& client) {
  const int64_t limit = dice_.between(0, kHighestPrice);
  const std::optional<uint32_t> account = dice_.one_in(4) ? std::optional(0U) : std::nullopt;
  const Moment began = timeline_.moment();
  const Result<Taken> taken = co_await client.take(*lists_[0], limit, dice_.between(1, 2), account);
  if (!taken && taken.error() != Error::kAbsent) co_return expect_cause(taken.error());
  check_reach("take", began, taken ? taken->key.price : limit + 1);
  if (taken) check_sight("take", began, taken->key);
}

Task<> Quotes::sweep(AsyncClient& client) {
  SweepTerms terms{.limit_price = dice_.between(0, kHighestPrice),
                   .quantity = static_cast<uint64_t>(dice_.between(1, 5)),
                   .all = dice_.one_in(3)};
  if (dice_.one_in(4)) terms.account = 0;
  if (dice_.one_in(4)) terms.into = Into{*lists_[1], ++tags_};
  const Moment began = timeline_.moment();
  std::vector<Taken> fills;
  const Result<Swept> swept = co_await client.sweep(*lists_[0], terms, fills);
  for (const Taken& fill : fills) {
    check_reach("sweep", began, fill.key.price);
    check_sight("sweep", began, fill.key);
  }
  if (!swept) {
    // An order that is moved between two legs may well be filled twice at one price.
    if (swept.error() != Error::kExists || fills.empty()) expect_cause(swept.error());
  } else if (swept->quantity < terms.quantity) {
    check_reach("sweep", began, swept->self ? swept->self->price : terms.limit_price + 1);
  }
}

Task<> Quotes::post(AsyncClient& client) {
  const int64_t limit = dice_.between(0, kBands[1]);
  const Entry bid{{-1, ++tags_, 0}, 1};
  const Moment began = timeline_.moment();
  const Result<Posted> posted = co_await client.post(*lists_[1], bid, *lists_[0], limit);
  if (!posted) co_return expect_cause(posted.error());
  if (!posted->done) co_return;
  check_reach("post", began, limit + 1);
  std::ignore = co_await client.cancel(*lists_[1], bid.key);
}

}  // namespace farlist::sim
