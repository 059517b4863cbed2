#include "floor/steward.h"

#include <algorithm>
#include <limits>

#include "client/open_or_create.h"
#include "client/side_by_side.h"
#include "cluster/survey.h"
#include "floor/walker.h"

namespace farlist::floor {
namespace {

constexpr size_t kBatch = 4096;
constexpr int kAttempts = 3;
constexpr size_t kWholeList = std::numeric_limits<size_t>::max();
constexpr Nanos kSurveyPeriod = 250 * kMillisecond;
constexpr Nanos kTimeToDrain = 10 * kSecond;

Task<Result<void>> remove(AsyncClient& client, List list, Key key) {
  for (int attempt = 1;; ++attempt) {
    const Result<void> removed = co_await client.cancel(list, key);
    if (removed || removed.error() == Error::kAbsent) co_return Result<void>();
    if (!is_passing(removed.error()) || attempt == kAttempts) co_return removed;
  }
}

}  // namespace

Nanos measure_round_trip(AsyncClient& client) {
  constexpr size_t kMostPings = 5001;
  const Nanos until = monotonic_now() + kSecond / 2;
  std::vector<Nanos> times;
  while (times.size() < kMostPings && monotonic_now() < until) {
    if (const auto time = client.run(client.ping())) times.push_back(time->count());
  }
  std::ranges::sort(times);
  return times.empty() ? 0 : times[times.size() / 2];
}

Steward::Steward(Stage& stage, Address address)
    : stage_(stage),
      address_(std::move(address)),
      seat_(stage.arena().make<StewardSeat>(
          Log(stage.arena().array<LedgerLine>(stage.most_orders() + stage.market().books())))) {}

Answer<void> Steward::in_process(std::string name, Worker::Body body) {
  return run_to_end(Worker(std::move(name), seat_.seat, address_, std::move(body)));
}

Answer<void> Steward::for_own_books(AsyncClient& client,
                                    Task<Result<void>> (Steward::*job)(AsyncClient&, BookId)) {
  const Part part = stage_.part();
  return explained(
      side_by_side(client, part.share_of(stage_.market().books()), kSideBySide,
                   [&](size_t i) { return (this->*job)(client, part.index + i * part.count); }));
}

Answer<void> Steward::prepare_lists() {
  return in_process("preparing the lists", [this](AsyncClient& client) -> Answer<void> {
    FARLIST_TRY(for_own_books(client, &Steward::prepare));
    if (leftovers_.empty()) return {};
    fmt::print(stderr, "Cancelling {} orders that an earlier floor left.\n", leftovers_.size());
    Random random(stage_.workload().seed);
    shuffle(leftovers_, random);
    return explained(side_by_side(client, leftovers_.size(), kSideBySide, [&](size_t i) {
      return remove(client, stage_.list_of(leftovers_[i]), leftovers_[i].key);
    }));
  });
}

Task<Result<void>> Steward::prepare(AsyncClient& client, BookId book) {
  const std::span<List> lanes = stage_.lanes(book);
  for (size_t i = 0; i < lanes.size(); ++i) {
    const std::string name = lane_name(stage_.market().name(book), i, lanes.size());
    const Result<List> list = co_await open_or_create(client, name);
    if (!list) co_return tl::unexpected(list.error());
    lanes[i] = *list;
  }
  std::vector<Entry> entries;
  for (MergedWalk walk(client, lanes); !walk.at_end();) {
    const Result<void> outcome = co_await walk.advance(kBatch, entries);
    if (!outcome) co_return outcome;
  }
  for (const Entry& entry : entries) leftovers_.push_back({book, entry.key});
  co_return Result<void>();
}

Answer<void> Steward::open_lists() {
  return in_process("opening the lists", [this](AsyncClient& client) -> Answer<void> {
    FARLIST_TRY(explained(side_by_side(client, stage_.market().books(), kSideBySide,
                                       [&](size_t book) { return open(client, book); })));
    client.run(client.settle());
    seat_.round_trip = measure_round_trip(client);
    if (stage_.part().index != 0) return {};
    Answer<Surveyor> surveyor = Surveyor::connect(address_.cluster, address_.secret_file);
    FARLIST_TRY(surveyor);
    return surveyor->survey(SurveyDepth::kFull).map([this](const Survey& survey) {
      seat_.strangers = survey.slots.live;
      seat_.memory.slots = survey.slots.total;
    });
  });
}

Task<Result<void>> Steward::open(AsyncClient& client, BookId book) {
  if (stage_.part().has(book)) co_return Result<void>();
  const std::span<List> lanes = stage_.lanes(book);
  for (size_t i = 0; i < lanes.size(); ++i) {
    const std::string name = lane_name(stage_.market().name(book), i, lanes.size());
    const Result<List> list = co_await client.open(name);
    if (!list) co_return tl::unexpected(list.error());
    lanes[i] = *list;
  }
  co_return Result<void>();
}

Worker Steward::memory_watcher(const Schedule& schedule) {
  const auto watch = [this, schedule](AsyncClient&) -> Answer<void> {
    Answer<Surveyor> surveyor = Surveyor::connect(address_.cluster, address_.secret_file);
    FARLIST_TRY(surveyor);
    uint64_t& peak = seat_.memory.awaiting_reuse_peak;
    for (Nanos next = schedule.start; next < schedule.until;
         next = monotonic_now() + kSurveyPeriod) {
      FARLIST_TRY(nap_until(next));
      const Answer<Survey> survey = surveyor->survey(SurveyDepth::kSampled);
      if (survey && monotonic_now() >= schedule.from) {
        peak = std::max(peak, survey->slots.awaiting_reuse);
      }
    }
    return {};
  };
  return {"the watcher of memory", seat_.seat, address_, watch};
}

Answer<void> Steward::audit() {
  return in_process("reading the lists", [this](AsyncClient& client) -> Answer<void> {
    FARLIST_TRY(read_books(client));
    return stage_.part().index == 0 ? count_leaks(client) : Answer<void>();
  });
}

// May be repeated. The ledger then has every order that any of the readings showed, once.
Answer<void> Steward::read_books(AsyncClient& client) {
  for (const LedgerLine& line : seat_.ledger.items()) {
    noted_before_.emplace(line.order, line.book, line.kind);
  }
  entries_read_ = 0;
  FARLIST_TRY(for_own_books(client, &Steward::read_book));
  client.run(client.settle());
  return {};
}

Task<Result<void>> Steward::read_book(AsyncClient& client, BookId book) {
  const auto note = [&](OrderId order, LedgerLine::Kind kind) {
    if (!noted_before_.contains({order, book, kind})) seat_.ledger.append({order, book, kind});
  };
  std::vector<Entry> buffer;
  Walker walker(stage_, seat_.seat, client, book, buffer);
  for (int failures = 0; !walker.at_end() && walker.is_sound();) {
    const Result<void> outcome = co_await walker.advance(kWholeList, nullptr);
    for (const Entry& entry : walker.batch()) note(entry.key.id, LedgerLine::Kind::kPresent);
    if (!outcome && (!is_passing(outcome.error()) || ++failures == kAttempts)) break;
  }
  if (!walker.at_end()) note(0, LedgerLine::Kind::kUnread);
  entries_read_ += walker.delivered();
  co_return Result<void>();
}

// A slot is leaked if, after time to drain, it is neither free nor an entry of a list.
Answer<void> Steward::count_leaks(AsyncClient& client) {
  Answer<Surveyor> surveyor = Surveyor::connect(address_.cluster, address_.secret_file);
  FARLIST_TRY(surveyor);
  const Nanos until = monotonic_now() + kTimeToDrain;
  for (;;) {
    const Answer<Survey> survey = surveyor->survey(SurveyDepth::kFull);
    FARLIST_TRY(survey);
    // One part of several has read only its own lists, so it must take the survey's word for them.
    uint64_t entries = survey->slots.live;
    if (stage_.part().count == 1) {
      // The sweep may since have completed a dead gateway's insert. The ledger judges if it may.
      if (seat_.strangers + entries_read_ < entries) FARLIST_TRY(read_books(client));
      entries = std::min(entries, seat_.strangers + entries_read_);
    }
    seat_.memory.leaked_slots = survey->slots.total - survey->slots.free - entries;
    if (seat_.memory.leaked_slots == 0 || monotonic_now() >= until) return {};
    FARLIST_TRY(nap_until(monotonic_now() + kSurveyPeriod));
  }
}

void Steward::report(Findings& findings) const {
  findings.memory = seat_.memory;
  const std::span<const LedgerLine> lines = seat_.ledger.items();
  findings.ledger.insert(findings.ledger.end(), lines.begin(), lines.end());
  hear(seat_.seat, "the last walk", findings.verdict);
}

}  // namespace farlist::floor
