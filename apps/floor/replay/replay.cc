#include "floor/replay/replay.h"

#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/for_each_concurrently.h"
#include "base/remark.h"
#include "client/open_or_create.h"
#include "floor/replay/replayer.h"
#include "floor/run/fixture.h"
#include "floor/run/test_cluster.h"

namespace farlist::floor {
namespace {

constexpr Nanos kStartDelay = 50 * kMillisecond;
constexpr double kMaxSeconds = 1e8;

// Redraws one line on a terminal, and adds a line now and then to anything else.
class ProgressBar {
 public:
  explicit ProgressBar(size_t rows) : rows_(rows) {}

  void show(size_t done, bool is_last) {
    constexpr size_t kWidth = 40;
    const Nanos now = monotonic_now();
    if (!is_last && now - shown_at_ < (terminal_ ? kSecond / 10 : 2 * kSecond)) return;
    shown_at_ = now;
    const size_t loaded = rows_ == 0 ? kWidth : done * kWidth / rows_;
    remark("[{:<{}}] {} of {} rows{}", std::string(loaded, '#'), kWidth, done, rows_,
           terminal_ && !is_last ? '\r' : '\n');
  }

 private:
  size_t rows_;
  bool terminal_ = isatty(STDERR_FILENO) != 0;
  Nanos shown_at_ = monotonic_now();
};

class Replay {
 public:
  Replay(const Trace& trace, const ReplayOptions& options)
      : address_(options.address),
        replay_{trace, options.gateways, options.speed, arena_.array<List>(trace.lists.size()),
                arena_.array<std::atomic<bool>>(trace.rows)},
        start_(arena_.make<std::atomic<Nanos>>(kNever)) {}

  // A rough guess, which only sets the scale of the timeline.
  double expected_seconds() const {
    constexpr double kSlowRowsPerSecond = 10'000;
    const Trace& trace = replay_.trace;
    const double paced = replay_.speed == 0 ? 0 : to_seconds(trace.length) / replay_.speed;
    return 1 + std::max(paced, static_cast<double>(trace.rows) / kSlowRowsPerSecond);
  }

  Answer<void> run(Results& results) {
    Nanos& round_trip = arena_.make<Nanos>();
    Worker creator("creating the lists", arena_.make<WorkerState>(), address_,
                   [&](AsyncClient& client) { return open_lists(client, round_trip); });
    FARLIST_TRY(run_to_end(creator));
    results.hosts.push_back(
        {.cores = std::thread::hardware_concurrency(), .round_trip = round_trip});
    for (uint32_t number = 0; number < replay_.replayers; ++number)
      FARLIST_TRY(start_replayer(number));
    FARLIST_TRY(await_ready(workers_));
    start_ = monotonic_now() + kStartDelay;
    FARLIST_TRY(follow());

    results.info.row_width = schedule().row_width;
    for (const ReplayerState* state : states_) {
      results.updates.merge(state->counters);
      results.acked_by_gateway.push_back(state->counters.acked);
      results.info.measured = std::max(results.info.measured, state->finished_at - start_);
    }
    return {};
  }

 private:
  Schedule schedule() const {
    Schedule schedule = Schedule::of(start_, 0, from_seconds(expected_seconds()));
    schedule.until = kNever;
    return schedule;
  }

  Task<Result<void>> open_list(AsyncClient& client, size_t index) {
    const Result<List> list = co_await open_or_create(client, replay_.trace.lists[index]);
    co_return list.map([&](List opened) { replay_.lists[index] = opened; });
  }

  Answer<void> open_lists(AsyncClient& client, Nanos& round_trip) {
    round_trip = measure_round_trip(client);
    return with_message(
        for_each_concurrently(client, replay_.lists.size(), kDefaultConcurrency,
                              [&](size_t index) { return open_list(client, index); }));
  }

  Answer<void> start_replayer(uint32_t number) {
    ReplayerState* const state = states_.emplace_back(&arena_.make<ReplayerState>());
    state->worker.number = number;
    const auto body = [this, state](AsyncClient& client) -> Answer<void> {
      client.run(await_start(client, state->worker, start_));
      return Replayer(replay_, schedule(), *state, client).run();
    };
    return workers_.emplace_back(fmt::format("gateway {}", number), state->worker, address_, body)
        .start();
  }

  // Shows progress until all replayers have ended. Fails as soon as one dies, because the others
  // would wait for its rows for ever.
  Answer<void> follow() {
    constexpr Nanos kPollPeriod = 20 * kMillisecond;
    ProgressBar bar(replay_.trace.rows);
    for (bool running = true; running;) {
      FARLIST_TRY(sleep_until(monotonic_now() + kPollPeriod));
      running = false;
      for (Worker& worker : workers_) {
        if (worker.running()) {
          running = true;
        } else {
          FARLIST_TRY(worker.outcome());
        }
      }
      size_t done = 0;
      for (const ReplayerState* state : states_)
        done += state->counters.acked + state->counters.errors;
      bar.show(done, !running);
    }
    return {};
  }

  ClusterAddress address_;
  Arena arena_;
  ReplayState replay_;
  std::atomic<Nanos>& start_;
  std::vector<ReplayerState*> states_;
  std::vector<Worker> workers_;
};

}  // namespace

Answer<Results> run_replay(const Trace& trace, const ReplayOptions& options) {
  catch_interrupts();
  Replay replay(trace, options);
  if (replay.expected_seconds() > kMaxSeconds) {
    return failure("at this speed the trace would take years; raise --speed, or set it to 0");
  }
  const Answer<std::unique_ptr<TestCluster>> cluster =
      TestCluster::attach(options.address, options.gateways);
  FARLIST_TRY(cluster);
  Results results;
  results.info = {.workload = trace.name,
                  .transport = std::string(name_of((*cluster)->transport())),
                  .nodes = static_cast<uint32_t>((*cluster)->nodes()),
                  .gateways = options.gateways};
  FARLIST_TRY(replay.run(results));
  results.nodes = (*cluster)->load();
  return results;
}

}  // namespace farlist::floor
