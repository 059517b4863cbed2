#include "tunnel/chores.h"

#include "base/for_each_concurrently.h"
#include "client/engine.h"
#include "client/open_or_create.h"
#include "floor/workers/checked_walk.h"

namespace farlist::tunnel {
namespace {

using floor::BookId;
using floor::LedgerLine;

constexpr size_t kCreatedAtOnce = 32;
constexpr size_t kReadAtOnce = 256;
constexpr int kAttempts = 3;

Task<Result<void>> create_list(AsyncClient& client, const floor::SharedState& shared, BookId book) {
  const std::string name = shared.market().name(book);
  const Result<List> list = co_await open_or_create(client, name);
  if (!list) co_return tl::unexpected(list.error());
  shared.list(book) = *list;
  co_return Result<void>();
}

Task<Result<void>> read_list(AsyncClient& client, const floor::SharedState& shared,
                             floor::WorkerState& state, BookId book,
                             std::vector<LedgerLine>& ledger) {
  std::vector<Entry> buffer;
  floor::CheckedWalk walk(shared, state, client, book, buffer);
  for (int failures = 0; !walk.at_end() && walk.is_correct() && failures < kAttempts;) {
    const Result<void> outcome = co_await walk.advance(SIZE_MAX, nullptr);
    if (!outcome && walk.batch().empty()) ++failures;
    for (const Entry& entry : walk.batch()) {
      const floor::Revision revision = floor::revision_of(book, entry).value_or(0);
      ledger.push_back({entry.key.id, book, LedgerLine::Kind::kPresent, revision});
    }
  }
  if (!walk.at_end()) ledger.push_back({0, book, LedgerLine::Kind::kUnread});
  co_return Result<void>();
}

}  // namespace

Task<Answer<void>> join(AsyncClient& client) {
  const Result<void> joined = co_await client.engine().join();
  co_return with_message(joined);
}

Task<Answer<void>> found(AsyncClient& client) {
  const Result<void> founded = co_await client.engine().bootstrap();
  if (!founded) co_return failure("cannot found the cluster: {}", explain(founded.error()));
  client.engine().become_janitor();
  co_return Answer<void>();
}

Task<Answer<void>> create_lists(AsyncClient& client, const floor::SharedState& shared) {
  const auto create = [&](size_t book) { return create_list(client, shared, book); };
  const Result<void> created =
      co_await await_each(client, shared.market().books(), kCreatedAtOnce, create);
  if (!created) co_return failure("cannot create the lists: {}", explain(created.error()));
  co_return Answer<void>();
}

Task<> ping_until(AsyncClient& client, Nanos time) {
  while (floor::worker_time() < time) std::ignore = co_await client.ping();
}

Task<> read_lists(AsyncClient& client, const floor::SharedState& shared, floor::WorkerState& state,
                  std::vector<LedgerLine>& ledger) {
  const auto read = [&](size_t book) { return read_list(client, shared, state, book, ledger); };
  std::ignore = co_await await_each(client, shared.market().books(), kReadAtOnce, read);
}

}  // namespace farlist::tunnel
