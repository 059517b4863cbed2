#include "sim/auction.h"

#include <algorithm>

namespace farlist::sim {
namespace {

constexpr int64_t kPrices = 3;
constexpr int kTriesToResolve = 3;

uint64_t sum_of(std::span<const Taken> fills) {
  uint64_t sum = 0;
  for (const Taken& fill : fills) sum += fill.quantity;
  return sum;
}

Task<Result<std::vector<Entry>>> read_all(AsyncClient& client, List list) {
  std::vector<Entry> entries;
  const Result<void> read = co_await client.range(list, INT64_MIN, INT64_MAX, entries);
  if (!read) co_return tl::unexpected(read.error());
  co_return entries;
}

}  // namespace

Task<> Auction::call(Process& process) {
  AsyncClient& client = process.client();
  for (size_t which = 0; which < lists_.size(); ++which) {
    if (!lists_[which]) co_return co_await open(client, which);
  }
  const uint64_t choice = dice_.below(16);
  if (choice < 10 || orders_.empty()) co_return co_await insert(client);
  if (choice < 13) co_return co_await remove(client);
  if (choice < 15) co_return co_await sweep(client, false);
  Group together(process.engine().scheduler());
  for (int64_t takes = dice_.spread(1, 5); takes != 0; --takes) together.spawn(sweep(client, true));
  co_await together.join();
}

Task<> Auction::open(AsyncClient& client, size_t which) {
  Result<List> list = co_await client.create(kNames[which]);
  if (!list && list.error() == Error::kExists) list = co_await client.open(kNames[which]);
  if (list) lists_[which] = *list;
}

void Auction::expect_cause(Error error) {
  const bool has_cause = error == Error::kUnknown || error == Error::kUnavailable ||
                         error == Error::kFull || (error == Error::kLost && world_.anything_lost());
  if (!has_cause) timeline_.fail("a call of the auction was told `{}` without cause", code(error));
}

Task<> Auction::insert(AsyncClient& client) {
  const uint64_t id = orders_.size();
  const Entry entry{{dice_.between(0, kPrices - 1), id, id},
                    static_cast<uint64_t>(dice_.between(1, 6)),
                    static_cast<uint32_t>(dice_.below(12))};
  Order& order = orders_.emplace_back(Order{entry});
  const Result<Handle> handle = co_await client.insert_entry(*lists_[0], entry);
  if (handle) {
    order.inserted = State::kDone;
    order.known_at = timeline_.moment();
    co_return;
  }
  expect_cause(handle.error());
  if (handle.error() != Error::kUnknown) order.inserted = State::kNotDone;
}

// Young orders are the likeliest, since the others are mostly gone.
Task<> Auction::remove(AsyncClient& client) {
  Order& order = orders_[orders_.size() - dice_.spread(1, std::min<size_t>(orders_.size(), 12))];
  const Moment began = timeline_.moment();
  ++order.open_removals;
  const Result<Removed> removed = co_await client.remove(*lists_[0], order.entry.key);
  if (removed || removed.error() != Error::kUnknown) --order.open_removals;
  if (!removed && removed.error() != Error::kAbsent) expect_cause(removed.error());
  if (!removed) co_return;
  if (order.removed) timeline_.fail("order {} was removed twice", order.entry.key.id);
  order.removed = removed->value;
  order.seen_after = std::max(order.seen_after, began);
}

Task<> Auction::sweep(AsyncClient& client, bool is_a_take) {
  Sweep& sweep = sweeps_.emplace_back(Sweep{.tag = sweeps_.size(), .began = timeline_.moment()});
  sweep.is_a_take = is_a_take;
  SweepTerms& terms = sweep.terms;
  terms.limit_price = dice_.one_in(2) ? kPrices : dice_.between(0, kPrices - 1);
  terms.quantity = dice_.spread(is_a_take ? 1 : 2, is_a_take ? 8 : 32);
  if (dice_.one_in(3)) terms.account = dice_.below(12);
  terms.all = !sweep.is_a_take && dice_.one_in(3);
  if (sweep.is_a_take || !dice_.one_in(6)) terms.into = Into{*lists_[1], sweep.tag};
  timeline_.trace("sweep {} begins, for {}", sweep.tag, terms.quantity);

  Doubt doubt;
  Result<Swept> swept = Swept();
  if (sweep.is_a_take) {
    const Result<Taken> taken = co_await client.take_into(
        *lists_[0], terms.limit_price, terms.quantity, terms.account, *terms.into, nullptr, &doubt);
    if (taken && taken->self) swept->self = sweep.self.emplace(*taken).key;
    if (taken && !taken->self) sweep.fills.push_back(*taken);
    if (!taken && taken.error() != Error::kAbsent) swept = tl::unexpected(taken.error());
  } else {
    swept = co_await client.sweep(*lists_[0], terms, sweep.fills, nullptr, &doubt);
    if (swept && swept->quantity != sum_of(sweep.fills))
      timeline_.fail("sweep {} has miscounted", sweep.tag);
  }
  timeline_.trace("sweep {} ends with {} fills: {}", sweep.tag, sweep.fills.size(),
                  swept ? "ok" : code(swept.error()));
  sweep.is_in_doubt = !swept && swept.error() == Error::kUnknown;
  if (sweep.is_in_doubt) co_await resolve(client, sweep, doubt);
  sweep.ended = timeline_.moment();
  world_.tally()[Rare::kSweptMany] += sweep.fills.size() > 1 ? 1 : 0;
  if (swept) {
    check_answer(sweep, swept->self);
  } else {
    expect_cause(swept.error());
  }
}

Task<> Auction::resolve(AsyncClient& client, Sweep& sweep, Doubt doubt) {
  for (int tries = 0; tries < kTriesToResolve; ++tries) {
    const Result<Resolution> told = co_await client.resolve(doubt);
    if (!told) continue;
    sweep.is_in_doubt = told->verdict == Resolution::kForgotten;
    if (told->verdict != Resolution::kDone) co_return;
    if (sweep.is_a_take) {
      sweep.fills.push_back(std::get<Taken>(told->answer));
    } else {
      std::ranges::copy(std::get<std::vector<Taken>>(told->answer),
                        std::back_inserter(sweep.fills));
    }
    co_return;
  }
}

void Auction::check_answer(Sweep& sweep, std::optional<Key> self) {
  const SweepTerms& terms = sweep.terms;
  if (self && (self->id >= orders_.size() || orders_[self->id].entry.account != terms.account)) {
    timeline_.fail("sweep {} stopped at another's order", sweep.tag);
  }
  const bool is_short =
      sweep.is_a_take ? sweep.fills.empty() : sum_of(sweep.fills) < terms.quantity;
  if (!is_short) {
    sweep.reached = sweep.fills.back().key;
  } else if (!terms.all) {
    sweep.reached = self.value_or(Key{terms.limit_price + 1, 0, 0});
  }
}

Task<> Auction::check(Process& process) {
  if (!lists_[0] || !lists_[1]) co_return;
  const Result<std::vector<Entry>> resting = co_await read_all(process.client(), *lists_[0]);
  const Result<std::vector<Entry>> records = co_await read_all(process.client(), *lists_[1]);
  if (!resting || !records) co_return;
  ++world_.tally()[Rare::kAuctionChecked];

  bool may_lack_fills = false;
  for (const Sweep& sweep : sweeps_) {
    check_records(sweep, *records);
    may_lack_fills |= sweep.is_in_doubt && !sweep.terms.into;
    for (const Taken& fill : sweep.fills) {
      Order& order = orders_.at(fill.key.id);
      order.seen_after = std::max(order.seen_after, sweep.began);
      if (!sweep.terms.into) order.filled += fill.quantity;
      if (fill.key != order.entry.key || fill.account != order.entry.account ||
          fill.key.price > sweep.terms.limit_price || fill.account == sweep.terms.account) {
        timeline_.fail("sweep {} has a wrong fill of {}", sweep.tag, show(fill.key));
      }
    }
  }
  for (const Entry& record : *records) orders_.at(record.key.id).filled += record.value;
  for (Order& order : orders_) {
    const auto entry = std::ranges::find(*resting, order.entry.key, &Entry::key);
    const bool rests = entry != resting->end();
    if (rests) order.seen_after = kForever;
    order.least = rests ? entry->value : order.removed.value_or(0);
    const uint64_t found = order.filled + order.removed.value_or(0) + (rests ? entry->value : 0);
    const uint64_t most = order.inserted == State::kNotDone ? 0 : order.entry.value;
    const bool may_be_less = may_lack_fills ||
                             (order.open_removals != 0 && !rests && !order.removed) ||
                             (order.inserted == State::kInDoubt && found == 0);
    if (found > most || (found < most && !may_be_less)) {
      timeline_.fail("order {} had {} shares, and {} are accounted for", order.entry.key.id, most,
                     found);
    }
  }
  for (const Sweep& sweep : sweeps_) {
    check_priority(sweep);
    check_values(sweep);
  }
}

// Every value in an answer was once true, and an order only shrinks.
void Auction::check_values(const Sweep& sweep) {
  std::vector<Taken> told = sweep.fills;
  if (sweep.self) told.push_back(*sweep.self);
  for (const Taken& taken : told) {
    const Order& order = orders_.at(taken.key.id);
    if (taken.left >= order.least && taken.left + taken.quantity <= order.entry.value) continue;
    timeline_.fail("sweep {} was told of a value that {} never had", sweep.tag, show(taken.key));
  }
}

void Auction::check_records(const Sweep& sweep, std::span<const Entry> records) {
  uint64_t sum = sweep.terms.into ? 0 : sum_of(sweep.fills);
  size_t count = 0;
  for (const Entry& record : records) {
    if (record.key.time != sweep.tag) continue;
    sum += record.value;
    ++count;
  }
  const auto has_record = [&](const Taken& fill) {
    const Entry record{{fill.key.price, sweep.tag, fill.key.id}, fill.quantity, fill.account};
    return std::ranges::count(records, record) != 0;
  };
  if (sweep.terms.into && (!std::ranges::all_of(sweep.fills, has_record) ||
                           (count != sweep.fills.size() && !sweep.is_in_doubt))) {
    timeline_.fail("sweep {} has {} fills, and {} other records", sweep.tag, sweep.fills.size(),
                   count);
  }
  if (sum > sweep.terms.quantity || (sweep.terms.all && sum != 0 && sum != sweep.terms.quantity)) {
    timeline_.fail("sweep {} took {} of {}", sweep.tag, sum, sweep.terms.quantity);
  }
}

void Auction::check_priority(const Sweep& sweep) {
  Key reached = sweep.reached.value_or(Key::min());
  for (const Taken& fill : sweep.fills) reached = std::max(reached, fill.key);
  for (const Order& order : orders_) {
    const bool was_there_throughout =
        order.known_at < sweep.began && order.seen_after > sweep.ended;
    if (!was_there_throughout || order.entry.key >= reached) continue;
    timeline_.fail("sweep {} went past {}", sweep.tag, show(order.entry.key));
  }
}

}  // namespace farlist::sim
