#include "floor/replay/replay.h"

#include <unistd.h>

#include <algorithm>
#include <thread>

#include "client/open_or_create.h"
#include "client/side_by_side.h"
#include "floor/replay/player.h"
#include "floor/run/steward.h"
#include "floor/run/venue.h"

namespace farlist::floor {
namespace {

constexpr Nanos kNotice = 50 * kMillisecond;
constexpr double kLongestSeconds = 1e8;

// Redraws one line on a terminal, and adds a line now and then to anything else.
class ProgressBar {
 public:
  explicit ProgressBar(size_t rows) : rows_(rows) {}

  void show(size_t done, bool is_last) {
    constexpr size_t kWidth = 40;
    const Nanos now = monotonic_now();
    if (!is_last && now - shown_at_ < (terminal_ ? kSecond / 10 : 2 * kSecond)) return;
    shown_at_ = now;
    const size_t filled = rows_ == 0 ? kWidth : done * kWidth / rows_;
    fmt::print(stderr, "[{:<{}}] {} of {} rows{}", std::string(filled, '#'), kWidth, done, rows_,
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
        score_{trace, options.gateways, options.speed, arena_.array<List>(trace.lists.size()),
               arena_.array<std::atomic<bool>>(trace.rows.size())},
        start_(arena_.make<std::atomic<Nanos>>(kNever)) {}

  // Only sets the scale of the timeline, so a guess will do.
  double expected_seconds() const {
    constexpr double kSlowRowsPerSecond = 10'000;
    const std::vector<Row>& rows = score_.trace.rows;
    const double paced =
        score_.speed == 0 || rows.empty() ? 0 : to_seconds(rows.back().at) / score_.speed;
    return 1 + std::max(paced, static_cast<double>(rows.size()) / kSlowRowsPerSecond);
  }

  Answer<void> run(Findings& findings) {
    Nanos& round_trip = arena_.make<Nanos>();
    FARLIST_TRY(
        run_to_end(Worker("creating the lists", arena_.make<Seat>(), address_,
                          [&](AsyncClient& client) { return open_lists(client, round_trip); })));
    findings.hosts.push_back(
        {.cores = std::thread::hardware_concurrency(), .round_trip = round_trip});
    for (uint32_t number = 0; number < score_.players; ++number) FARLIST_TRY(hire(number));
    FARLIST_TRY(await_ready(workers_));
    start_ = monotonic_now() + kNotice;
    FARLIST_TRY(follow());

    findings.setting.moment = schedule().moment;
    for (const PlayerSeat* seat : seats_) {
      findings.updates.merge(seat->tally);
      findings.acked_by_gateway.push_back(seat->tally.acked);
      findings.setting.measured = std::max(findings.setting.measured, seat->finished_at - start_);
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
    const Result<List> list = co_await open_or_create(client, score_.trace.lists[index]);
    co_return list.map([&](List opened) { score_.lists[index] = opened; });
  }

  Answer<void> open_lists(AsyncClient& client, Nanos& round_trip) {
    round_trip = measure_round_trip(client);
    return explained(side_by_side(client, score_.lists.size(), kSideBySide,
                                  [&](size_t index) { return open_list(client, index); }));
  }

  Answer<void> hire(uint32_t number) {
    PlayerSeat* const seat = seats_.emplace_back(&arena_.make<PlayerSeat>());
    seat->seat.number = number;
    const auto body = [this, seat](AsyncClient& client) -> Answer<void> {
      client.run(await_opening(client, seat->seat, start_));
      play(score_, schedule(), *seat, client);
      return {};
    };
    return workers_.emplace_back(fmt::format("gateway {}", number), seat->seat, address_, body)
        .start();
  }

  // If one process dies the others would wait for its rows for ever, so that ends the replay.
  Answer<void> follow() {
    constexpr Nanos kGlance = 20 * kMillisecond;
    ProgressBar bar(score_.trace.rows.size());
    for (bool running = true; running;) {
      FARLIST_TRY(nap_until(monotonic_now() + kGlance));
      running = false;
      for (Worker& worker : workers_) {
        if (worker.running()) {
          running = true;
        } else {
          FARLIST_TRY(worker.outcome());
        }
      }
      size_t done = 0;
      for (const PlayerSeat* seat : seats_) done += seat->tally.acked + seat->tally.errors;
      bar.show(done, !running);
    }
    return {};
  }

  Address address_;
  Arena arena_;
  Score score_;
  std::atomic<Nanos>& start_;
  std::vector<PlayerSeat*> seats_;
  std::vector<Worker> workers_;
};

}  // namespace

Answer<Findings> run_replay(const Trace& trace, const ReplayOptions& options) {
  catch_interrupts();
  Replay replay(trace, options);
  if (replay.expected_seconds() > kLongestSeconds) {
    return failure("at this speed the trace would take years; raise --speed, or set it to 0");
  }
  const Answer<std::unique_ptr<Venue>> venue = Venue::visit(options.address, options.gateways);
  FARLIST_TRY(venue);
  Findings findings;
  findings.setting = {.workload = trace.name,
                      .transport = std::string(name_of((*venue)->transport())),
                      .nodes = static_cast<uint32_t>((*venue)->nodes()),
                      .gateways = options.gateways};
  FARLIST_TRY(replay.run(findings));
  findings.nodes = (*venue)->load();
  return findings;
}

}  // namespace farlist::floor
