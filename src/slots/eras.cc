#include "slots/eras.h"

#include <algorithm>

namespace farlist {
namespace {

// A home's note of the last link that was allowed into a new segment, and of the era at that time.
//
//   High to low: | era 46 | slot 16 | low bits of the segment 2 |
struct WrapGuard {
  using When = Field<18, 46>;
  using Crossing = Field<0, 18>;

  static constexpr uint64_t crossing(Pointer slot, Link next) {
    return uint64_t{slot.index()} << 2 | next.version() / Eras::kSegmentVersions % 4;
  }
};

Task<> ask_after_homes(Attempt attempt, size_t first, size_t end) {
  Round round(attempt);
  for (size_t number = first; number < end; ++number) {
    const auto home = static_cast<HomeId>(number);
    if (!attempt.memory().homes().lost(home)) round.read({home, header::kMinEra}, 1, nullptr);
  }
  co_await round.run();
}

}  // namespace

Task<EraWord> Eras::read(Attempt attempt) {
  HomeId home = 0;
  while (home + 1U < homes_.count() && homes_.lost(home)) ++home;
  const uint64_t word = co_await memory_.read(attempt.timeless(), Address{home, header::kEra});
  const EraWord seen{home, word};
  homes_.learn_era(seen.era());
  co_return seen;
}

Task<bool> Eras::advance(EraWord seen, bool stand_in) {
  if (seen.word == 0 || seen.homes() > homes_.count()) {
    const bool reloaded = co_await homes_.reload();
    if (!reloaded) co_return false;
  }
  // A new home is counted only once it has served. Otherwise one that never opens would keep the
  // safe era from rising. But a word that takes over from a lost one counts all, as that one may
  // have.
  size_t counted = seen.word == 0 ? homes_.count() : seen.homes();
  if (const size_t known = homes_.count(); known > counted) {
    const auto ask = [=](Attempt attempt) { return ask_after_homes(attempt, counted, known); };
    const Step<void> served = co_await memory_.try_once(Urgency::kNow, kTimeless, ask);
    if (served) counted = known;
  }
  const EraWord next = seen.next(counted, stand_in);
  Operation operation = memory_.begin();
  CasRequest request{{seen.home, header::kEra}, seen.word, next.word};
  std::ignore = co_await memory_.cas_all(Attempt(operation, kTimeless), std::span(&request, 1));
  if (!request.won) co_return false;
  homes_.learn_era(next.era());
  ++memory_.stats().eras_advanced;

  // A copy, since another task of this client may advance the era meanwhile.
  std::vector<MinEras> homes = min_eras_;
  homes.resize(next.homes());
  // If another client set a minimum era, the first CAS fails, and reveals the value for the second.
  const Era wanted = next.era() - kLag;
  Era lowest = co_await memory_.raise_min_eras(homes, wanted);
  if (lowest < wanted) lowest = co_await memory_.raise_min_eras(homes, wanted);
  safe_era_ = std::max(safe_era_, lowest);
  min_eras_.resize(std::max(min_eras_.size(), homes.size()));
  for (size_t home = 0; home < homes.size(); ++home) {
    homes[home].last_change = std::max(homes[home].last_change, min_eras_[home].last_change);
    min_eras_[home] = homes[home];
    last_change_ = std::max(last_change_, homes[home].last_change);
  }
  co_return true;
}

// Entering a segment notes the era. Entering the next one requires that the minimum era has passed
// that note, which refuses every attempt that had begun by then. Usually it has long since. If not,
// this client advances the era itself, and waits for nobody.
Task<> Eras::guard_against_wrap(Attempt attempt, Pointer slot, Link next) {
  const Address address{slot.home(), header::kWrapGuard};
  const uint64_t crossing = WrapGuard::crossing(slot, next);
  for (Round round(attempt);;) {
    uint64_t note = 0;
    round.read(address, 1, &note);
    co_await round.run();
    // A rival may have seen to it already. The note does not tell the stones of one fan apart.
    if (WrapGuard::Crossing::of(note) == crossing && !slot.is_stone()) co_return;
    const EraWord now = co_await read(attempt);
    if (round.min_era() <= WrapGuard::When::of(note)) {
      co_await advance(now, now.by_stand_in());
      continue;
    }
    CasRequest request{address, note, WrapGuard::When::put(now.era()) | crossing};
    std::ignore = co_await memory_.cas_all(attempt, std::span(&request, 1));
    if (request.won) co_return;
  }
}

}  // namespace farlist
