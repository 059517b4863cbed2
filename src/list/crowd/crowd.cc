#include "list/crowd/crowd.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>

#include "list/tuning.h"

namespace farlist {
namespace {

using Guest = Notice::Guest;
using Guests = Notice::Guests;

constexpr size_t kLatestGuests = 5;  // The first places, which are signed most often.
constexpr double kOneTick = 0x1p64;

// How many inserts it takes to sign the places for which `is_recent` holds. A place that is signed
// more often than two of those was signed too, whatever has overwritten it.
double inserts_for(const Guests& guests, const auto& is_recent) {
  uint32_t recent = 0;
  uint32_t places = 0;
  for (size_t place = guests.size(); place-- != 0;) {
    const bool counts = guests[place] && is_recent(*guests[place]);
    places += counts || (recent >= 2 && place < kLatestGuests && guests[place]) ? 1 : 0;
    recent += counts ? 1 : 0;
  }
  return places == 0 ? 0 : 1.164 * (std::pow(Notice::kFalloff, -1.0 * places) - 1) + 0.3;
}

// Whether the clock is so coarse that only the ids part this insert from its rivals. The latest
// guests then have two times between them.
bool ties_in_time(const Guests& guests, double horizon) {
  absl::InlinedVector<int64_t, kLatestGuests> times;
  for (const std::optional<Guest>& guest : std::span(guests).first(kLatestGuests)) {
    if (guest && std::abs(guest->distance()) < horizon) times.push_back(guest->time);
  }
  const auto tied =
      std::ranges::count_if(guests, [](auto guest) { return guest && guest->time == 0; });
  const size_t latest = times.size();
  std::ranges::sort(times);
  const size_t distinct = std::ranges::unique(times).begin() - times.begin();
  return distinct <= 2 && (tied >= 2 || (latest >= distinct + 2 && horizon != HUGE_VAL));
}

// The last tick shows how many this one will have, and with which ids.
Crowd count_ties(const Guests& guests, double horizon) {
  std::optional<int64_t> last_tick;
  for (const std::optional<Guest>& guest : guests) {
    if (!guest || guest->time >= 0 || -guest->distance() >= horizon) continue;
    last_tick = std::max(last_tick.value_or(guest->time), guest->time);
  }
  const auto is_recent = [&](Guest guest) {
    return guest.time <= 0 && guest.time >= last_tick.value_or(0);
  };
  double low = 0;
  double high = 1;
  for (const std::optional<Guest>& guest : guests) {
    if (!guest || !is_recent(*guest)) continue;
    low = std::min(low, guest->id);
    high = std::max(high, guest->id);
  }
  const double inserts = inserts_for(guests, is_recent) / (last_tick ? 1.5 : 1);
  const double width = high - low;
  return {inserts, inserts / width, width / 48, width / 4 - low, width / 4 + high};
}

}  // namespace

std::optional<Crowd> Crowd::count(const Guests& guests, double stride) {
  // Keys that are farther away are of the past, or of another clock.
  const double horizon = stride == 0 ? HUGE_VAL : tuning::kBeatsOfAGuest * stride;
  if (horizon >= kOneTick && ties_in_time(guests, horizon)) return count_ties(guests, horizon);

  absl::InlinedVector<double, kLatestGuests> latest;
  for (const std::optional<Guest>& guest : guests) {
    const bool is_near = guest && std::abs(guest->distance()) < horizon;
    if (is_near && latest.size() < kLatestGuests) latest.push_back(guest->distance());
  }
  if (latest.empty()) return std::nullopt;

  // The latest guests are a sample of the crowd, so their distance tells how far back to count.
  // A late insert counts from where they are.
  const double nearest =
      std::abs(std::ranges::min(latest, {}, [](double x) { return std::abs(x); }));
  std::ranges::sort(latest);
  const double centre = latest[latest.size() / 2];
  const bool is_overtaken = latest.back() > 0;
  const double origin = std::max(centre, 0.0);
  for (double& distance : latest) distance = std::abs(distance - origin);
  std::ranges::sort(latest);
  const double reach =
      std::max({4 * latest[latest.size() / 2], stride != 0 ? stride : origin, 1.0});
  const double inserts = inserts_for(guests, [&](Guest guest) {
    return guest.distance() >= origin - reach && std::abs(guest.distance()) < horizon;
  });
  // Keys that come out of order are under way together. Others may be long done.
  const double disorder = is_overtaken ? std::min(reach, 16 * nearest) : 0;
  return Crowd{.inserts = inserts,
               .density = inserts / (centre - origin + reach),
               .stride = stride != 0 ? stride : reach,
               .behind = disorder,
               .ahead = origin + disorder,
               .moves = stride != 0,
               .is_current = stride != 0 || is_overtaken};
}

void Crowd::expect(double hottest, bool is_better) {
  if (is_better && 4 * density < hottest) density = hottest;
  if (tuning::kNearlyAsHot * density >= hottest) density_ahead = hottest / 3;
}

Crowd Crowd::of_rivals(uint32_t rivals, double distance, double stride) {
  return {static_cast<double>(rivals), rivals / distance, stride != 0 ? stride : distance,
          2 * distance, 2 * distance};
}

}  // namespace farlist
