#include "slots/eras.h"

#include <algorithm>

namespace farlist {

Task<std::optional<EraWord>> Eras::read(Op& op) {
  HomeId home = 0;
  while (home + 1U < homes_.count() && homes_.lost(home)) ++home;
  op.era = kTimeless;
  const std::optional<uint64_t> word = co_await memory_.read(op, Address{home, header::kEra});
  if (!word) co_return std::nullopt;
  const EraWord seen{home, *word};
  homes_.learn_era(seen.era());
  co_return seen;
}

Task<bool> Eras::advance(EraWord seen, bool stand_in) {
  if (seen.word == 0 || seen.homes() > homes_.count()) {
    if (!co_await homes_.reload()) co_return false;
  }
  const EraWord next = seen.next(std::max(seen.homes(), homes_.count()), stand_in);
  Op op = memory_.begin();
  op.era = kTimeless;
  Change change{{seen.home, header::kEra}, seen.word, next.word};
  co_await memory_.swap_all(op, std::span(&change, 1));
  if (!change.won) co_return false;
  homes_.learn_era(next.era());
  ++memory_.stats().eras_advanced;

  // A floor that another client set fails the first CAS, which reveals it for the second.
  const Era floor = next.era() - kLag;
  Era lowest = co_await raise_floors(next.homes(), floor);
  if (lowest < floor) lowest = co_await raise_floors(next.homes(), floor);
  horizon_ = std::max(horizon_, lowest);
  co_return true;
}

// Returns the lowest floor of all copies. As this asks after every home, it is also how a failure
// is noticed in a home that nobody is using.
Task<Era> Eras::raise_floors(size_t homes, Era floor) {
  struct Attempt {
    Route route;
    size_t copy;
    std::array<uint64_t, 2> found{};  // The floor before, and the touched word.
  };
  floors_.resize(std::max(floors_.size(), homes));
  std::vector<Attempt> attempts;
  for (size_t home = 0; home < homes; ++home) {
    const Route route = homes_.route(home);
    Floors& floors = floors_[home];
    if (route.at.lost()) continue;
    if (std::exchange(floors.epoch, route.at.epoch) != route.at.epoch) {
      floors.known = {};
      // The word may have gone with an old mirror.
      if (route.at.epoch > 1) floors.touched = homes_.era();
    }
    for (size_t copy = 0; copy < floors.known.size(); ++copy) {
      if (floors.known[copy] < floor) attempts.push_back({route, copy});
    }
  }

  Op op = memory_.begin();
  op.era = kTimeless;
  Round round(memory_, op);
  for (Attempt& attempt : attempts) {
    Chain chain = attempt.copy == 0 ? round.primary(attempt.route, attempt.found.data())
                                    : round.mirror(attempt.route, attempt.found.data());
    chain.cas(header::kMinEra, floors_[attempt.route.home].known[attempt.copy], floor);
    chain.read(header::kLastChange);
  }
  co_await round.run();

  Era lowest = floor;
  for (size_t i = 0; i < attempts.size(); ++i) {
    const auto& [route, copy, found] = attempts[i];
    Floors& floors = floors_[route.home];
    Era& known = floors.known[copy];
    if (round.completions()[i].served()) known = found[0] == known ? floor : found[0];
    // A home without a mirror takes no writes. Asking for one only keeps its repair alive.
    if (copy == 0 || route.mirrored()) lowest = std::min(lowest, known);
    floors.touched = std::max(floors.touched, found[1]);
    last_touched_ = std::max(last_touched_, floors.touched);
  }
  co_return lowest;
}

}  // namespace farlist
