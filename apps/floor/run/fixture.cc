#include "floor/run/fixture.h"

#include <algorithm>
#include <limits>

#include "base/for_each_concurrently.h"
#include "client/open_or_create.h"
#include "client/resolved.h"
#include "floor/run/drain_watch.h"
#include "floor/workers/checked_walk.h"
#include "status/status.h"

namespace farlist::floor {
namespace {

// How many calls the set-up keeps in flight, which decides its duration on a slow network. Updates
// of short lists compete for the same links, so their limits are for all parts together.
constexpr size_t kReadsInFlight = 256;
constexpr size_t kChangesInFlightInAll = 1024;
constexpr size_t kCancelsInFlightInAll = 2048;
constexpr int kAttempts = 3;
constexpr size_t kWholeList = std::numeric_limits<size_t>::max();
constexpr Nanos kSurveyPeriod = 250 * kMillisecond;
// Every call ends within about its deadline, so a worker that is silent for far longer hangs.
constexpr Nanos kLeastPatience = 10 * kDeadline;
constexpr Nanos kRoundTripsOfPatience = 5000;
// A full status reads all memory, and all parts connect at once when they set up.
constexpr Nanos kPatienceForLongSteps = 300 * kSecond;
constexpr int kMostFatalBooks = 5;

// Runs `job` for each book below `count` that falls to this part.
template <typename Job>
Answer<void> for_share(AsyncClient& client, Part part, uint32_t count, size_t width, Job job) {
  return with_message(for_each_concurrently(client, part.share_of(count), width, [&](size_t i) {
    return job(part.index + i * part.count);
  }));
}

Task<Result<void>> remove(AsyncClient& client, List list, Key key) {
  for (int attempt = 1;; ++attempt) {
    Doubt doubt;
    Result<void> removed = co_await client.cancel(list, key, nullptr, &doubt);
    removed = co_await resolved(client, removed, doubt);
    if (removed || removed.error() == Error::kAbsent) co_return Result<void>();
    if (removed.error() != Error::kUnavailable || attempt == kAttempts) co_return removed;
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

Fixture::Fixture(SharedState& shared, ClusterAddress address, CheckResult& findings)
    : shared_(shared),
      address_(std::move(address)),
      findings_(findings),
      state_(shared.arena().make<FixtureState>(AppendLog(
          shared.arena().array<LedgerLine>(shared.most_orders() + shared.market().books())))),
      readings_(shared.arena().array<Reading>(shared.market().books())) {}

// Runs one step of the set-up in a worker. A worker that merely gives up, as on a cluster that is
// out of reach, has broken no promise.
Answer<void> Fixture::set_up(std::string name, Worker::Body body) {
  Worker worker(std::move(name), state_.worker, address_, std::move(body));
  Answer<void> outcome = run_to_end(worker, kPatienceForLongSteps);
  if (worker.went_wrong()) worker.testify(shared_.start(), findings_);
  return outcome;
}

// Runs one step of the audit in a worker, and gives whether it came to a proper end.
bool Fixture::inspect(std::string name, Nanos patience, Worker::Body body) {
  Worker worker(std::move(name), state_.worker, address_, std::move(body));
  const Answer<void> outcome = run_to_end(worker, patience);
  worker.kill();
  worker.testify(shared_.start(), findings_);
  return outcome.has_value();
}

Answer<void> Fixture::prepare_lists() {
  return set_up("preparing the lists", [this](AsyncClient& client) -> Answer<void> {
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
      state_.worker.note_progress();
      return remove(client, leftovers_[i].list, leftovers_[i].key);
    }));
  });
}

Task<Result<void>> Fixture::prepare(AsyncClient& client, BookId book) {
  const Result<List> list = co_await open_or_create(client, shared_.market().name(book));
  if (!list) co_return tl::unexpected(list.error());
  state_.worker.note_progress();
  shared_.list(book) = *list;
  std::vector<Entry> entries;
  for (std::optional<Key> from = Key::min(); from;) {
    const auto checked = static_cast<ptrdiff_t>(entries.size());
    const Result<std::optional<Key>> next = co_await client.scan(*list, *from, SIZE_MAX, entries);
    if (!next && next.error() == Error::kLost) {
      state_.worker.report(Violation::kLost, fmt::format("the list {} is damaged or lost",
                                                         shared_.market().name(book)));
    }
    if (!next) co_return tl::unexpected(next.error());
    from = *next;
    if (std::ssize(entries) == checked) continue;
    state_.worker.note_progress();
    // The library notices a cycle too (H5), but the floor takes nothing on trust.
    const auto disorder =
        std::ranges::adjacent_find(entries.begin() + std::max<ptrdiff_t>(checked - 1, 0),
                                   entries.end(), std::ranges::greater_equal(), &Entry::key);
    if (disorder == entries.end()) continue;
    state_.worker.report(Violation::kDisorder,
                         fmt::format("a walk showed {}, twice or out of order",
                                     describe({book, std::next(disorder)->key})));
    co_return tl::unexpected(Error::kLost);
  }
  for (const Entry& entry : entries) leftovers_.push_back({.list = *list, .key = entry.key});
  co_return Result<void>();
}

Answer<void> Fixture::open_lists() {
  return set_up("opening the lists", [this](AsyncClient& client) -> Answer<void> {
    FARLIST_TRY(
        with_message(for_each_concurrently(client, shared_.market().books(), kReadsInFlight,
                                           [&](size_t book) { return open(client, book); })));
    client.run(client.settle());
    state_.round_trip = measure_round_trip(client);
    if (!counts_slots()) return {};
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
    state_.worker.note_progress();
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
  read_all_that_can_be_read();
  if (counts_slots() && !was_interrupted()) {
    inspect("counting the slots", kPatienceForLongSteps,
            [this](AsyncClient& client) { return count_leaks(client); });
  }
  if (was_interrupted()) return failure("interrupted");
  return {};
}

// A damaged list may crash or hang its reader, which has many lists open. Each of those is then
// read by a process of its own. That names the damaged ones, and the rest are still checked.
void Fixture::read_all_that_can_be_read() {
  const Nanos patience = std::max(kLeastPatience, kRoundTripsOfPatience * state_.round_trip);
  const auto read_rest = [this](AsyncClient& client) { return read_books(client, Again::kNo); };
  for (int fatal = 0; fatal < kMostFatalBooks;) {
    if (inspect("reading the lists", patience, read_rest)) return;
    const int fatal_before = fatal;
    for (BookId book = 0; book < readings_.size() && !was_interrupted(); ++book) {
      Reading& reading = readings_[book];
      if (!std::exchange(reading.open, false)) continue;
      const auto read_one = [&](AsyncClient& client) {
        recall_ledger();
        return with_message(client.run(read_book(client, book)));
      };
      const std::string name =
          fmt::format("reading {}, book {}", shared_.market().name(book), book);
      if (fatal < kMostFatalBooks && inspect(name, patience, read_one)) continue;
      reading = {.fatal = true};
      ++fatal;
    }
    if (fatal == fatal_before) ++fatal;  // No list alone is to blame, but this must still end.
    if (was_interrupted()) return;
  }
}

void Fixture::recall_ledger() {
  for (const LedgerLine& line : state_.ledger.items()) noted_before_.emplace(line.order, line.book);
}

// Adds the contents of this part's books to the ledger. If a book is read again, the ledger has one
// line for every order that any of the readings found.
Answer<void> Fixture::read_books(AsyncClient& client, Again again) {
  recall_ledger();
  std::vector<BookId> books;
  for (BookId book = 0; book < readings_.size(); ++book) {
    const Reading& reading = readings_[book];
    const bool is_due = again == Again::kYes ? reading.ended : !reading.ended && !reading.fatal;
    if (shared_.part().has(book) && is_due) books.push_back(book);
  }
  FARLIST_TRY(
      with_message(for_each_concurrently(client, books.size(), kDefaultConcurrency,
                                         [&](size_t i) { return read_book(client, books[i]); })));
  client.run(client.settle());
  return {};
}

Task<Result<void>> Fixture::read_book(AsyncClient& client, BookId book) {
  Reading& reading = readings_[book];
  store_ordered(reading.open, true);
  std::vector<Entry> buffer;
  CheckedWalk walker(shared_, state_.worker, client, book, buffer);
  for (int failures = 0; !walker.at_end() && walker.is_correct();) {
    const Result<void> outcome = co_await walker.advance(kWholeList, nullptr);
    if (!outcome || !walker.batch().empty() || walker.at_end()) state_.worker.note_progress();
    for (const Entry& entry : walker.batch()) {
      if (noted_before_.contains({entry.key.id, book})) continue;
      state_.ledger.append(
          {entry.key.id, book, LedgerLine::Kind::kPresent, revision_of(book, entry).value_or(0)});
    }
    if (!walker.batch().empty()) failures = 0;
    if (outcome || (is_retryable(outcome.error()) && ++failures < kAttempts)) continue;
    fmt::print(stderr, "Cannot read {} beyond its first {} entries: {}.\n",
               shared_.market().name(book), walker.delivered(), explain(outcome.error()));
    reading.broken |= !is_retryable(outcome.error());
    break;
  }
  reading = {.ended = true,
             .failed = reading.failed || !walker.at_end(),
             .broken = reading.broken || !walker.is_correct(),
             .entries = walker.delivered()};
  if (walker.at_end() && shared_.market().instrument_of(book) == 0) {
    const auto levels = co_await client.depth(shared_.list(book), BookSide::kLevels);
    BookSide& side = state_.book[shared_.market().is_bid(book) ? 0 : 1];
    side = {};
    if (levels) std::ranges::copy(*levels, side.levels.begin());
  }
  co_return Result<void>();
}

uint64_t Fixture::entries_read() const {
  uint64_t entries = 0;
  for (const Reading& reading : readings_) entries += reading.entries;
  return entries;
}

// A slot is leaked if, after time to drain, it is neither free nor an entry of a list.
Answer<void> Fixture::count_leaks(AsyncClient& client) {
  Answer<StatusReader> status_reader =
      StatusReader::connect(address_.cluster, address_.secret_file);
  FARLIST_TRY(status_reader);
  for (DrainWatch drain(state_.round_trip);;) {
    const Nanos began = monotonic_now();
    const Answer<ClusterStatus> status = status_reader->read(StatusDepth::kFull);
    FARLIST_TRY(status);
    state_.worker.note_progress();
    // One part of several has read only its own lists, so it relies on the status's count of
    // entries.
    uint64_t entries = status->slots.live;
    if (shared_.part().count == 1) {
      // The sweep may have completed a dead gateway's insert since the lists were read. Read them
      // again, so that the ledger checks that entry too.
      if (state_.foreign_entries + entries_read() < entries)
        FARLIST_TRY(read_books(client, Again::kYes));
      entries = std::min(entries, state_.foreign_entries + entries_read());
    }
    state_.memory.leaked_slots = status->slots.total - status->slots.free - entries;
    if (drain.is_final(state_.memory.leaked_slots, status->homes, began)) return {};
    FARLIST_TRY(sleep_until(monotonic_now() + kSurveyPeriod));
  }
}

void Fixture::report(Results& results) const {
  results.memory = state_.memory;
  results.book = state_.book;
  const std::span<const LedgerLine> lines = state_.ledger.items();
  results.ledger.insert(results.ledger.end(), lines.begin(), lines.end());
  for (BookId book = 0; book < readings_.size(); ++book) {
    if (!shared_.part().has(book)) continue;
    if (const Reading& reading = readings_[book];
        !reading.ended || (reading.failed && reading.broken)) {
      results.ledger.push_back({0, book, LedgerLine::Kind::kUnread});
    } else if (reading.failed) {
      results.ledger.push_back({0, book, LedgerLine::Kind::kUnavailable});
    }
  }
}

}  // namespace farlist::floor
