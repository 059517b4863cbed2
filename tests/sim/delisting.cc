#include "sim/delisting.h"

#include <algorithm>

namespace farlist::sim {

Task<> Delisting::call(Process& process) {
  AsyncClient& client = process.client();
  const uint64_t choice = dice_.below(plan_.rush ? 96 : 24);
  if (lives_.empty() || choice < 3 || (lives_.back().gone_at != kForever && dice_.one_in(2))) {
    co_return co_await create(client);
  }
  Life& life = dice_.one_in(4) ? lives_[dice_.below(lives_.size())] : lives_.back();
  if (choice < 5) co_return co_await drop(client);
  if (choice < 6) co_return co_await clear(client, life);
  if (choice < 8) co_return co_await cancel(client, life);
  if (choice < 13) co_return co_await walk(client, life);
  co_await insert(client, life);
}

// All the lists have the same keys, so that a call on the wrong one finds something.
Key Delisting::draw_key() {
  if (plan_.rush) return {0, values_ + dice_.below(2), 0};
  return {static_cast<int64_t>(dice_.below(plan_.keys + 2)), 0, 0};
}

bool Delisting::may_be_dropped(const Life& life) const {
  return std::ranges::any_of(drops_, [&](const Span& drop) { return drop.ended > life.unborn_at; });
}

template <typename T>
void Delisting::end(Life& life, Span& span, const Result<T>& result) {
  const std::string_view answer = result ? "ok" : code(result.error());
  timeline_.trace("#{} on {}, born {}, ends: {}", span.began, show(life.list), life.list.birth,
                  answer);
  span.succeeded = result.has_value();
  if (answer != "unknown") span.ended = timeline_.moment();
  const bool has_met_list = result || answer == "exists" || answer == "absent";
  if (has_met_list && span.began > life.gone_at) {
    timeline_.fail("#{} was told `{}` of a list that had been dropped", span.began, answer);
  }
  if ((answer == "no_such_list" && !may_be_dropped(life)) ||
      (answer == "lost" && !world_.anything_lost())) {
    timeline_.fail("#{} was told `{}` without cause", span.began, answer);
  }
  const auto has_its_id = [&](const Life& other) {
    return other.list.id == life.list.id && other.known_at > life.gone_at &&
           other.gone_at == kForever;
  };
  if (std::ranges::any_of(lives_, has_its_id)) ++world_.tally()[Rare::kIdPassedOn];
}

Task<> Delisting::create(AsyncClient& client) {
  const Moment began = timeline_.moment();
  Result<List> list = co_await client.create(kName);
  const bool is_own = list.has_value();
  if (!list && list.error() == Error::kExists) list = co_await client.open(kName);
  timeline_.trace("#{} to create ends: {}", began, list ? show(*list) : code(list.error()));
  if (!list) co_return;
  if (std::ranges::count(lives_, *list, &Life::list) == 0) {
    lives_.push_back({.list = *list, .known_at = timeline_.moment()});
  }
  for (Life& life : lives_) {
    if (life.list != *list) {
      if (life.known_at < began) life.gone_at = std::min(life.gone_at, timeline_.moment());
    } else if (life.gone_at < began) {
      timeline_.fail("#{} opened a list that had been dropped", began);
    } else if (is_own) {
      life.unborn_at = began;
    }
  }
}

Task<> Delisting::drop(AsyncClient& client) {
  Span& span = drops_.emplace_back(begin());
  timeline_.trace("#{} begins to drop", span.began);
  const Result<void> dropped = co_await client.drop(kName);
  timeline_.trace("#{} ends: {}", span.began, dropped ? "ok" : code(dropped.error()));
  span.ended = timeline_.moment();
  if (dropped || dropped.error() == Error::kNoSuchList) {
    world_.tally()[Rare::kDrop] += dropped ? 1 : 0;
    for (Life& life : lives_) {
      if (life.known_at < span.began) life.gone_at = std::min(life.gone_at, span.ended);
    }
  } else if (dropped.error() != Error::kUnknown) {
    span.ended = 0;  // It has changed nothing.
  }
}

Task<> Delisting::insert(AsyncClient& client, Life& life) {
  const Entry entry{draw_key(), ++values_, static_cast<uint32_t>(dice_.below(2))};
  Insert& insert = life.inserts.emplace_back(Insert{entry, begin()});
  if (!dice_.strikes(plan_.batch_odds)) {
    end(life, insert.span, co_await client.insert_entry(life.list, entry));
    co_return;
  }
  // The second step changes nothing, but makes a member of an older entry.
  std::vector<BatchStep> steps(1,
                               BatchStep::insert(life.list, entry.key, entry.value, entry.account));
  const Entry older = dice_.among(life.inserts).entry;
  steps.push_back(BatchStep::replace(life.list, older.key, older.value, older.value));
  Result<Batched> answer = co_await client.batch(steps);
  if (answer && !answer->done()) answer = tl::unexpected(Error::kExists);
  end(life, insert.span, answer);
}

Task<> Delisting::cancel(AsyncClient& client, Life& life) {
  const bool is_recent = !lives_.back().inserts.empty() && dice_.one_in(2);
  const Key key = is_recent ? lives_.back().inserts.back().entry.key : draw_key();
  Removal& removal = life.removals.emplace_back(Removal{.key = key, .span = begin()});
  end(life, removal.span, co_await client.cancel(life.list, key));
}

Task<> Delisting::clear(AsyncClient& client, Life& life) {
  std::optional<uint32_t> account;
  if (dice_.one_in(2)) account = dice_.below(2);
  Removal& removal = life.removals.emplace_back(Removal{.account = account, .span = begin()});
  const Result<uint64_t> cleared = co_await client.clear(life.list, account);
  end(life, removal.span, cleared);
  if (cleared.value_or(0) != 0) ++world_.tally()[Rare::kClear];
}

Task<> Delisting::walk(AsyncClient& client, Life& life) {
  Span span = begin();
  const Key from = dice_.one_in(2) ? Key::min() : Key{draw_key().price};
  std::vector<Entry> entries;
  end(life, span, co_await client.range(life.list, from.price, INT64_MAX, entries));
  check_walk(life, span, from, entries);
}

void Delisting::check_walk(const Life& life, const Span& span, Key from,
                           const std::vector<Entry>& entries) {
  for (const Entry& entry : entries) {
    if (std::ranges::count(life.inserts, entry, &Insert::entry) != 0) continue;
    timeline_.fail("#{} showed {}, which is of another list", span.began, show(entry.key));
  }
  for (const auto& [entry, inserted] : life.inserts) {
    if (!inserted.succeeded || inserted.ended > span.began || entry.key < from) continue;
    bool may_be_gone = may_be_dropped(life);
    bool is_gone = false;
    for (const Removal& removal : life.removals) {
      if (!removal.covers(entry)) continue;
      may_be_gone |= removal.span.ended > inserted.began;
      is_gone |= removal.span.succeeded && removal.span.began > inserted.ended &&
                 removal.span.ended < span.began;
    }
    const bool is_shown = std::ranges::count(entries, entry) != 0;
    if (is_shown ? is_gone : span.succeeded && !may_be_gone) {
      timeline_.fail("#{} {} {}", span.began, is_shown ? "still showed" : "missed",
                     show(entry.key));
    }
  }
}

}  // namespace farlist::sim
