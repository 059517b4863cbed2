#include "upkeep/era_length.h"

#include <algorithm>

namespace farlist {
namespace {

// To raise a home's minimum era takes about 160 bytes, so this is a budget of 8 MB a second.
constexpr Nanos kTimeForAHome = 20 * kMicrosecond;
constexpr Nanos kSlowdownWhenIdle = 4;
// An attempt of a distant client then has time for about 24.
constexpr Nanos kRoundTripsAskedFor = 4;
constexpr Nanos kGrantLasts = 2 * kSecond;
constexpr Nanos kRequestPeriod = kGrantLasts / 4;

// High to low: | a random number, which tells it from the last 48 | milliseconds 16 |
struct Request {
  using Nonce = Field<16, 48>;
  using Length = Field<0, 16>;
};

}  // namespace

Nanos EraLength::get(bool idle) const {
  const Nanos affordable =
      std::max(kShortest, static_cast<Nanos>(memory_.homes().count()) * kTimeForAHome);
  const Nanos wanted = std::max(affordable * (idle ? kSlowdownWhenIdle : 1), granted());
  return std::max(std::min(wanted, kLongest), eras_.period_for_network());
}

Task<EraWord> EraLength::read(Attempt attempt) {
  uint64_t request = 0;
  const EraWord seen = co_await eras_.read(attempt, &request);
  if (request == 0) co_return seen;
  if (std::exchange(request_seen_, request) != request) {
    const Nanos length = static_cast<Nanos>(Request::Length::of(request)) * kMillisecond;
    // A nearer client must neither cut short nor prolong what a more distant one was granted.
    if (is_granted() && 3 * length < 2 * granted_) co_return seen;
    granted_ = length;
    granted_until_ = memory_.scheduler().now() + kGrantLasts;
  } else if (!is_granted()) {
    // Otherwise each client that has not seen it yet would grant it anew.
    memory_.post_hints(kTimeless, Urgency::kSoon, seen.home, [&](Chain&& chain) {
      chain.cas(memory_.geometry().request_for_time(), request, 0);
    });
  }
  co_return seen;
}

void EraLength::ask_if_distant() {
  const Nanos length = std::min(kLongest, kRoundTripsAskedFor * memory_.rtt().distance());
  if (2 * length <= kShortest) return;
  const Nanos now = memory_.scheduler().now();
  const Era era = memory_.homes().era();
  if (now - counted_since_ > length) {
    counted_since_ = now;
    counted_from_ = era;
  }
  // A client that is short of slots does not keep to the announced period.
  const bool eras_race = era > counted_from_ + kLag / 2;
  if (2 * length <= eras_.announced_period() && !eras_race) return;
  if (now < next_request_) return;
  if (std::exchange(attempts_when_asked_, memory_.attempts()) == memory_.attempts()) return;
  next_request_ = now + kRequestPeriod;
  memory_.try_in_background(Urgency::kNow, kTimeless,
                            [this, length](Attempt attempt) { return ask(attempt, length); });
}

Task<> EraLength::ask(Attempt attempt, Nanos length) {
  const uint64_t request = Request::Nonce::put(memory_.random().below(Request::Nonce::kMax)) |
                           Request::Length::put(length / kMillisecond);
  Round round(attempt);
  round.write({EraWord::home_of(memory_.homes().era()), memory_.geometry().request_for_time()},
              std::span(&request, 1));
  co_await round.run();
  co_await eras_.read(attempt);  // The eras may be long enough without any further request.
}

}  // namespace farlist
