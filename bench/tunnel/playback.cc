#include "tunnel/playback.h"

#include <map>

#include "base/for_each_concurrently.h"
#include "client/open_or_create.h"

namespace farlist::tunnel {
namespace {

constexpr size_t kCreatedAtOnce = 32;

using Book = std::map<Key, uint64_t>;

std::vector<Book> books_after(const floor::Trace& trace, const std::vector<floor::Row>& rows) {
  std::vector<Book> books(trace.lists.size());
  for (const floor::Row& row : rows) {
    Book& book = books[row.list];
    if (row.update == floor::Update::kInsert) {
      book.emplace(row.key, row.value);
    } else if (row.update == floor::Update::kCancel) {
      book.erase(row.key);
    } else if (book.contains(row.key)) {
      book[row.key] = row.value;
    }
  }
  return books;
}

Task<Result<void>> create(AsyncClient& client, const std::string& name, List& list) {
  const Result<List> opened = co_await open_or_create(client, name);
  co_return opened.map([&list](List created) { list = created; });
}

}  // namespace

Playback::Playback(const floor::Trace& trace, uint32_t gateways, double speed)
    : lists_(trace.lists.size()),
      finished_(trace.rows),
      replay_{trace, gateways, speed, lists_, finished_},
      states_(gateways) {
  for (uint32_t i = 0; i < gateways; ++i) states_[i].worker.number = i;
}

Task<Answer<void>> Playback::create_lists(AsyncClient& client) {
  const auto one = [&](size_t i) { return create(client, replay_.trace.lists[i], lists_[i]); };
  const Result<void> created = co_await await_each(client, lists_.size(), kCreatedAtOnce, one);
  co_return with_message(created);
}

void Playback::collect(const floor::Schedule& schedule, floor::Results& results) const {
  results.info.row_width = schedule.row_width;
  for (const floor::ReplayerState& state : states_) {
    results.updates.merge(state.counters);
    results.acked_by_gateway.push_back(state.counters.acked);
    results.info.measured = std::max(results.info.measured, state.finished_at - schedule.start);
  }
}

Task<Answer<void>> Playback::check_lists(AsyncClient& client, floor::CheckResult& findings) const {
  const Answer<std::vector<floor::Row>> rows = replay_.trace.read(0, SIZE_MAX);
  if (!rows) co_return tl::unexpected(rows.error());
  const std::vector<Book> books = books_after(replay_.trace, *rows);
  for (size_t i = 0; i < lists_.size(); ++i) {
    std::vector<Entry> entries;
    for (std::optional<Key> from = Key::min(); from;) {
      const Result<std::optional<Key>> next =
          co_await client.scan(lists_[i], *from, SIZE_MAX, entries);
      if (!next) co_return failure("cannot read the lists: {}", explain(next.error()));
      from = *next;
    }
    const auto is_same = [](const Entry& entry, const Book::value_type& order) {
      return entry.key == order.first && entry.value == order.second;
    };
    if (!std::ranges::equal(entries, books[i], is_same)) {
      findings.report(floor::Violation::kLost,
                      replay_.trace.lists[i] + " does not hold what the trace leaves");
    }
    ++findings.lists;
  }
  co_return Answer<void>();
}

}  // namespace farlist::tunnel
