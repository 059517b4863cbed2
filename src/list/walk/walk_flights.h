// Carries a walk's reads to memory. Those that leave and land together are a *flight*.
//
// Usually a step is one flight. But on a slow link a long walk reads from every node in every step,
// and would always wait for the slowest. There, and after a failure, it *spreads* its reads: each
// home gets a flight of its own, and one that is late or fails holds up no other. Nor need it
// wait for the usual stragglers: a link takes its own home's round trip, and not the slowest's.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "list/core/search.h"
#include "list/walk/walk_copies.h"

namespace farlist {

struct Flight {
  bool empty() const {
    return entries.empty() && fans.empty() && stones.empty() && leaves.empty() && claims.empty() &&
           !head;
  }
  void clear();
  void prepare_for_glimpse();
  // Whether one copy has answered for its entries, and the walk has yet to hear of that.
  bool shows_a_glimpse() const;

  std::vector<EntryCopy*> entries;
  std::vector<FanCopy*> fans;
  std::vector<std::unique_ptr<StonesCopy>> stones;
  std::vector<LeafCopy*> leaves;
  std::vector<FanCopy*> claims;  // Fans of which only the claim is read (H11).
  std::optional<Slot> head;
  // Holes among the above whose links are finished, in another round trip, if they are not decided.
  EntryCopy* entry_to_decide = nullptr;
  StonesCopy* stones_to_decide = nullptr;

  StepNumber sent_in = 0;
  bool may_be_glimpsed = false;
  uint32_t round_trips = 0;
  std::optional<Step<void>> outcome;  // Once it has landed.
};

// Owns the copies too, since a flight that is left behind must have somewhere to land.
class Flights {
 public:
  // How long a step waits for flights that are spread.
  enum class Pace : uint8_t {
    kPatient,  // For all that are not late.
    kEager,    // Only until another step is worth its cost.
  };

  Flights(Memory& memory, Search& search) : memory_(memory), search_(search) {}

  // Drops all copies, and forgets the flights that are out.
  void clear(List list);
  void spread();
  WalkCopies& copies() { return shared_->copies; }

  // The next flight to `home`.
  Flight& to(HomeId home) { return is_spread_ ? own_flight_to(home, Copies::kBoth) : common_; }
  // The same for leaves, which need not wait for the home's other copy.
  Flight& to_hints_of(HomeId home) {
    return is_spread_ ? own_flight_to(home, Copies::kOne) : common_;
  }
  bool is_idle() const { return common_.empty() && boarding_.empty() && out_.empty(); }

  // Sends the next flights, and waits until they have landed. It leaves late ones behind if others
  // have landed. It is not interrupted: each flight has its outcome.
  Task<> run(Attempt attempt, StepNumber step, Pace pace);
  // Whether the last step has ended a lap.
  bool is_between_laps() const { return !lap_ends_at_; }
  void end_lap() { lap_ends_at_.reset(); }
  // Calls `take` for each flight that was served, and books what the others were to read on the
  // next. Gives an interruption if it is fatal, or if nothing gets on until a home is repaired.
  template <typename Take>
  Step<void> unload(const Take& take);
  // Appends where the entries seem to lead of which only one copy has answered. Either has the
  // link, so these *glimpses* let a walk read along a chain at the quicker one's pace. They are
  // mere hints.
  void take_glimpses(std::vector<Pointer>& nodes);

 private:
  enum class Copies : uint8_t { kOne, kBoth };
  // What ends a step before all its flights have landed.
  enum class Ending : uint8_t { kNothing, kNews, kAnyLanding };
  struct Shared {
    WalkCopies copies;
    Signal landing;
    size_t landed = 0;    // Flights that have not been unloaded,
    size_t served = 0;    // and how many of those have not failed.
    StepNumber step = 0;  // The latest.
    size_t awaited = 0;   // Flights that are still out, of the steps from `first_awaited`.
    StepNumber first_awaited = 0;
    Ending ending = Ending::kNothing;
    bool is_over() const {
      if (awaited == 0 || ending == Ending::kAnyLanding) return landed != 0;
      return ending == Ending::kNews && served != 0;
    }
  };

  Flight& own_flight_to(HomeId home, Copies copies);
  void rebook(const Flight& failed);
  static Task<> read(Attempt attempt, Search& search, List list, Flight& flight);
  static Task<> fly(Operation operation, Era era, Search& search, List list,
                    std::shared_ptr<Flight> flight, std::shared_ptr<Shared> shared);
  static Task<> lose_patience(Memory& memory, StepNumber step, std::shared_ptr<Shared> shared);
  static Task<> keep_looking(Memory& memory, StepNumber step, std::shared_ptr<Shared> shared);

  Memory& memory_;
  Search& search_;
  List list_;
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
  bool is_spread_ = false;
  std::optional<Nanos> lap_ends_at_;
  Flight common_;
  std::vector<std::shared_ptr<Flight>> boarding_;
  absl::flat_hash_map<std::pair<HomeId, Copies>, Flight*> gates_;  // To those.
  std::vector<std::shared_ptr<Flight>> out_;
};

template <typename Take>
Step<void> Flights::unload(const Take& take) {
  std::optional<Interruption> trouble;
  bool gets_on = false;
  const auto unload_one = [&](Flight& flight) {
    if (!flight.outcome) return false;
    if (*flight.outcome) {
      gets_on = true;
      take(flight);
      return true;
    }
    const Interruption& why = flight.outcome->error();
    if (why.fatal || (why.home_count != 0 && !trouble)) trouble = why;
    is_spread_ = true;
    rebook(flight);
    return true;
  };
  if (unload_one(common_)) common_.clear();
  std::erase_if(out_, [&](const std::shared_ptr<Flight>& flight) { return unload_one(*flight); });
  shared_->landed = shared_->served = 0;
  if (trouble && (trouble->fatal || !gets_on)) return tl::unexpected(*trouble);
  return {};
}

}  // namespace farlist
