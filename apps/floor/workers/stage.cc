#include "floor/workers/stage.h"

#include <algorithm>
#include <chrono>

namespace farlist::floor {
namespace {

// These bound the memory and the time of the history check, over all of a machine's processes.
constexpr double kMostOperations = 40e6;
constexpr size_t kMostWalks = 8'000'000;
constexpr size_t kMostChanges = 128'000'000;
// And this bounds what is touched beforehand on the strength of a forecast.
constexpr double kMostForecast = 16e6;
// Room that is never touched is free, so a log that must not fill up gets a wide margin.
constexpr size_t kRoomFactor = 32;
constexpr size_t kLeastRoom = 1 << 20;

constexpr int kMostSampledPeriods = 32;
constexpr uint32_t kSampleRankFactor = 4;

}  // namespace

Stage::Stage(const Workload& workload, Part part)
    : market_(workload),
      part_(part),
      start_(arena_.make<std::atomic<Nanos>>(kNever)),
      lists_(arena_.array<List>(market_.lists())),
      sampled_(market_.books()) {
  seat_gateways(choose_sample());
  seat_checkers();
}

// The busiest book, those of ranks 4, 16, 64 and so on, and each that becomes the busiest later.
// Returns their share of the traffic.
double Stage::choose_sample() {
  const Workload::Books& books = workload().books;
  double share = 0;
  for (uint32_t rank = 1, turn = 0; rank <= books.instruments; rank *= kSampleRankFactor, ++turn) {
    sampled_[market_.ranked(rank - 1, turn % books.sides, 0)] = true;
    share += market_.share_of_rank(rank - 1);
  }
  const Nanos period = from_seconds(books.rerank_every_s);
  const Nanos end = from_seconds(workload().total_seconds());
  for (int turn = 1; period > 0 && turn * period < end && turn <= kMostSampledPeriods; ++turn) {
    sampled_[market_.ranked(0, 0, turn * period)] = true;
    share += 1.0 / market_.books();
  }
  return std::min(share, 1.0);
}

void Stage::seat_gateways(double sampled_share) {
  constexpr double kMargin = 1.25;
  const Workload::Gateways& settings = workload().gateways;
  const double dealers = market_.dealers();
  const double here = std::ceil(dealers / part_.count);
  const double seconds = workload().total_seconds();
  const double updates = kMargin * expected_rate(workload()) * seconds / dealers;
  const double resting = kMargin * static_cast<double>(market_.resting_orders()) / dealers;
  const double awaiting_cancel = std::min(settings.cancel_after_ms / 1000 / seconds, 1.0);
  // A fill leaves its gateway's own order in the list, and takes one that another thinks is there.
  const double tickets = resting + updates / 2 * (awaiting_cancel + settings.fills);
  const double lines = updates * settings.fills;
  const double operations = (resting + updates * (1 + settings.fills)) * sampled_share;

  const auto bounded = [&](double count, double most) {
    return static_cast<size_t>(std::min(count, most / here)) + settings.in_flight;
  };
  const auto room = [](double count) {
    return static_cast<size_t>(count) * kRoomFactor + kLeastRoom;
  };
  forecast_ = {bounded(tickets, kMostForecast), bounded(lines, kMostForecast),
               bounded(operations, kMostForecast)};
  most_orders_ = room(tickets) * market_.dealers();
  for (uint32_t number = part_.index; number < market_.dealers(); number += part_.count) {
    gateways_.push_back(&arena_.make<GatewaySeat>(
        Log(arena_.array<Ticket>(room(tickets))), Log(arena_.array<LedgerLine>(room(lines))),
        Log(arena_.array<Operation>(bounded(kMostOperations, kMostOperations)))));
    gateways_.back()->seat.number = number;
  }
}

void Stage::seat_checkers() {
  const uint32_t count = workload().checkers.count;
  const size_t here = (count + part_.count - 1) / part_.count;
  for (uint32_t number = part_.index; number < count; number += part_.count) {
    checkers_.push_back(&arena_.make<CheckerSeat>(Log(arena_.array<Walk>(kMostWalks / here)),
                                                  Log(arena_.array<OrderId>(kMostChanges / here))));
    checkers_.back()->seat.number = number;
  }
}

Schedule Stage::schedule() const {
  return Schedule::of(start_, from_seconds(workload().warmup_seconds),
                      from_seconds(workload().seconds));
}

Schedule Stage::await_opening(AsyncClient& client, Seat& seat) const {
  client.run(floor::await_opening(client, seat, start_));
  return schedule();
}

Task<> await_opening(AsyncClient& client, Seat& seat, const std::atomic<Nanos>& start) {
  constexpr Nanos kGlance = 20 * kMillisecond;
  seat.ready = true;
  for (Nanos now = monotonic_now(); now < start; now = monotonic_now()) {
    co_await client.sleep(std::chrono::nanoseconds(std::min(start - now, kGlance)));
  }
}

}  // namespace farlist::floor
