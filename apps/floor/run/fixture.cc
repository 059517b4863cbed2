#include "floor/run/fixture.h"

#include <algorithm>
#include <limits>

#include "base/for_each_concurrently.h"
#include "client/open_or_create.h"
#include "cluster/status.h"
#include "floor/workers/checked_walk.h"

namespace farlist::floor {
namespace {

constexpr size_t kBatch = 4096;
// How many calls the set-up keeps in flight, which decides its duration on a slow network. Updates
// of short lists compete for the same links, so their limits are for all parts together.
constexpr size_t kReadsInFlight = 256;
constexpr size_t kChangesInFlightInAll = 1024;
constexpr size_t kCancelsInFlightInAll = 2048;
constexpr int kAttempts = 3;
constexpr size_t kWholeList = std::numeric_limits<size_t>::max();
constexpr Nanos kSurveyPeriod = 250 * kMillisecond;
// Eras and sweeps slow down with the network, and a slot that was left behind takes two sweeps.
constexpr Nanos kTimeToDrain = 10 * kSecond;
constexpr Nanos kRoundTripsToDrain = 5000;

// Runs `job` for each book below `count` that falls to this part.
template <typename Job>
Answer<void> for_share(AsyncClient& client, Part part, uint32_t count, size_t width, Job job) {
  return with_message(for_each_concurrently(client, part.share_of(count), width, [&](size_t i) {
    return job(part.index + i * part.count);
  }));
}

Task<Result<void>> remove(AsyncClient& client, List list, Key key) {
  for (int attempt = 1;; ++attempt) {
    const Result<void> removed = co_await client.cancel(list, key);
    if (removed || removed.error() == Error::kAbsent) co_return Result<void>();
    if (!is_retryable(removed.error()) || attempt == kAttempts) co_return removed;
  }
}

}  // namespace

Nanos measure_round_trip(AsyncClient& client) {
  constexpr size_t kMaxPings = 5001;
  const Nanos until = monotonic_now() + kSecond / 2;
  std::vector<Nanos> times;
  while (times.size() < kMaxPings && monotonic_now() < until) {
    if (const auto time = client.run(client.ping())) times.push_back(time->count());
  }
  std::ranges::sort(times);
  return times.empty() ? 0 : times[times.size() / 2];
}

Fixture::Fixture(SharedState& shared, ClusterAddress address)
    : shared_(shared),
      address_(std::move(address)),
      state_(shared.arena().make<FixtureState>(AppendLog(
          shared.arena().array<LedgerLine>(shared.most_orders() + shared.market().books())))) {}

Answer<void> Fixture::in_process(std::string name, Worker::Body body) {
  return run_to_end(Worker(std::move(name), state_.worker, address_, std::move(body)));
}

Answer<void> Fixture::prepare_lists() {
  return in_process("preparing the lists", [this](AsyncClient& client) -> Answer<void> {
    const Part part = shared_.part();
    const size_t width = std::clamp<size_t>(kChangesInFlightInAll / part.count, 1, kReadsInFlight);
    FARLIST_TRY(for_share(client, part, shared_.market().books(), width,
                          [&](BookId book) { return prepare(client, book); }));
    if (leftovers_.empty()) return {};
    fmt::print(stderr, "Cancelling {} orders that an earlier floor left.\n", leftovers_.size());
    Random random(shared_.workload().seed);
    shuffle(leftovers_, random);
    const size_t cancels = std::max(kDefaultConcurrency, kCancelsInFlightInAll / part.count);
    return with_message(for_each_concurrently(client, leftovers_.size(), cancels, [&](size_t i) {
      return remove(client, leftovers_[i].list, leftovers_[i].key);
    }));
  });
}

Task<Result<void>> Fixture::prepare(AsyncClient& client, BookId book) {
  const Result<List> list = co_await open_or_create(client, shared_.market().name(book));
  if (!list) co_return tl::unexpected(list.error());
  shared_.list(book) = *list;
  std::vector<Entry> entries;
  for (std::optional<Key> from = Key::min(); from;) {
    const Result<std::optional<Key>> next = co_await client.scan(*list, *from, kBatch, entries);
    if (!next) co_return tl::unexpected(next.error());
    from = *next;
  }
  for (const Entry& entry : entries) leftovers_.push_back({.list = *list, .key = entry.key});
  co_return Result<void>();
}

Answer<void> Fixture::open_lists() {
  return in_process("opening the lists", [this](AsyncClient& client) -> Answer<void> {
    FARLIST_TRY(
        with_message(for_each_concurrently(client, shared_.market().books(), kReadsInFlight,
                                           [&](size_t book) { return open(client, book); })));
    client.run(client.settle());
    state_.round_trip = measure_round_trip(client);
    if (shared_.part().index != 0) return {};
    Answer<StatusReader> status_reader =
        StatusReader::connect(address_.cluster, address_.secret_file);
    FARLIST_TRY(status_reader);
    return status_reader->read(StatusDepth::kFull).map([this](const ClusterStatus& status) {
      state_.foreign_entries = status.slots.live;
      state_.memory.slots = status.slots.total;
    });
  });
}

Task<Result<void>> Fixture::open(AsyncClient& client, BookId book) {
  if (shared_.part().has(book)) co_return Result<void>();
  for (int attempt = 1;; ++attempt) {
    const Result<List> list = co_await client.open(shared_.market().name(book));
    if (list) shared_.list(book) = *list;
    if (list) co_return Result<void>();
    if (!is_retryable(list.error()) || attempt == kAttempts) co_return tl::unexpected(list.error());
  }
}

Worker Fixture::memory_watcher(const Schedule& schedule) {
  const auto watch = [this, schedule](AsyncClient&) -> Answer<void> {
    Answer<StatusReader> status_reader =
        StatusReader::connect(address_.cluster, address_.secret_file);
    FARLIST_TRY(status_reader);
    uint64_t& peak = state_.memory.awaiting_reuse_peak;
    for (Nanos next = schedule.start; next < schedule.until;
         next = monotonic_now() + kSurveyPeriod) {
      FARLIST_TRY(sleep_until(next));
      const Answer<ClusterStatus> status = status_reader->read(StatusDepth::kSampled);
      if (status && monotonic_now() >= schedule.from) {
        peak = std::max(peak, status->slots.awaiting_reuse);
      }
    }
    return {};
  };
  return {"the watcher of memory", state_.worker, address_, watch};
}

Answer<void> Fixture::audit() {
  return in_process("reading the lists", [this](AsyncClient& client) -> Answer<void> {
    FARLIST_TRY(read_books(client));
    return shared_.part().index == 0 ? count_leaks(client) : Answer<void>();
  });
}

// Adds the contents of this part's books to the ledger. If it is called again, the ledger has one
// line for every order that any of the calls found.
Answer<void> Fixture::read_books(AsyncClient& client) {
  for (const LedgerLine& line : state_.ledger.items()) {
    noted_before_.emplace(line.order, line.book, line.kind);
  }
  entries_read_ = 0;
  FARLIST_TRY(for_share(client, shared_.part(), shared_.market().books(), kDefaultConcurrency,
                        [&](BookId book) { return read_book(client, book); }));
  client.run(client.settle());
  return {};
}

Task<Result<void>> Fixture::read_book(AsyncClient& client, BookId book) {
  const auto note = [&](OrderId order, LedgerLine::Kind kind, Revision revision = 0) {
    if (!noted_before_.contains({order, book, kind}))
      state_.ledger.append({order, book, kind, revision});
  };
  std::vector<Entry> buffer;
  CheckedWalk walker(shared_, state_.worker, client, book, buffer);
  for (int failures = 0; !walker.at_end() && walker.is_correct();) {
    const Result<void> outcome = co_await walker.advance(kWholeList, nullptr);
    for (const Entry& entry : walker.batch()) {
      note(entry.key.id, LedgerLine::Kind::kPresent, revision_of(book, entry).value_or(0));
    }
    if (!outcome && (!is_retryable(outcome.error()) || ++failures == kAttempts)) break;
  }
  if (!walker.at_end()) note(0, LedgerLine::Kind::kUnread);
  entries_read_ += walker.delivered();
  co_return Result<void>();
}

// A slot is leaked if, after time to drain, it is neither free nor an entry of a list.
Answer<void> Fixture::count_leaks(AsyncClient& client) {
  Answer<StatusReader> status_reader =
      StatusReader::connect(address_.cluster, address_.secret_file);
  FARLIST_TRY(status_reader);
  const Nanos until =
      monotonic_now() + std::max(kTimeToDrain, kRoundTripsToDrain * state_.round_trip);
  for (;;) {
    const Answer<ClusterStatus> status = status_reader->read(StatusDepth::kFull);
    FARLIST_TRY(status);
    // One part of several has read only its own lists, so it relies on the status's count of
    // entries.
    uint64_t entries = status->slots.live;
    if (shared_.part().count == 1) {
      // The sweep may have completed a dead gateway's insert since the lists were read. Read them
      // again, so that the ledger checks that entry too.
      if (state_.foreign_entries + entries_read_ < entries) FARLIST_TRY(read_books(client));
      entries = std::min(entries, state_.foreign_entries + entries_read_);
    }
    state_.memory.leaked_slots = status->slots.total - status->slots.free - entries;
    if (state_.memory.leaked_slots == 0 || monotonic_now() >= until) return {};
    FARLIST_TRY(sleep_until(monotonic_now() + kSurveyPeriod));
  }
}

void Fixture::report(Results& results) const {
  results.memory = state_.memory;
  const std::span<const LedgerLine> lines = state_.ledger.items();
  results.ledger.insert(results.ledger.end(), lines.begin(), lines.end());
  collect_violations(state_.worker, "the last walk", results.check_result);
}

}  // namespace farlist::floor
