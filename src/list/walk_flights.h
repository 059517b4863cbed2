// Carries a walk's reads to memory. Those that leave and land together are a *flight*.
//
// Usually a step is one flight. But on a slow link a long walk reads from every node in every step,
// and would always wait for the slowest. There, and after a failure, it *spreads* its reads: each
// home gets a flight of its own, and one that is late or fails holds up no other.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "list/search.h"
#include "list/walk_copies.h"

namespace farlist {

struct Flight {
  bool empty() const {
    return entries.empty() && fans.empty() && leaves.empty() && claims.empty() && !head;
  }
  void clear();

  std::vector<EntryCopy*> entries;
  std::vector<FanCopy*> fans;
  std::vector<LeafCopy*> leaves;
  std::vector<FanCopy*> claims;  // Fans of which only the claim is read (H11).
  std::optional<Slot> head;
  // Holes among the above whose links are finished, in another round trip, if they are not decided.
  EntryCopy* entry_to_decide = nullptr;
  FanCopy* fan_to_decide = nullptr;

  StepNumber sent_in = 0;
  uint32_t round_trips = 0;
  std::optional<Step<void>> outcome;  // Once it has landed.
};

// Owns the copies too, since a flight that is left behind must have somewhere to land.
class Flights {
 public:
  Flights(Memory& memory, Search& search) : memory_(memory), search_(search) {}

  // Drops all copies, and forgets the flights that are out.
  void clear(List list);
  void spread();
  WalkCopies& copies() { return shared_->copies; }

  // The next flight to `home`.
  Flight& to(HomeId home) { return is_spread_ ? own_flight_to(home) : common_; }
  bool is_idle() const { return common_.empty() && boarding_.empty() && out_.empty(); }

  // Sends the next flights, and waits until they have landed. It leaves late ones behind if others
  // have landed. It is not interrupted: each flight has its outcome.
  Task<> run(Attempt attempt, StepNumber step);
  // Calls `take` for each flight that was served, and books what the others were to read on the
  // next. Gives an interruption if it is fatal, or if nothing gets on until a home is repaired.
  template <typename Take>
  Step<void> unload(const Take& take);

 private:
  struct Shared {
    WalkCopies copies;
    Signal landing;
    size_t landed = 0;        // Flights that have not been unloaded.
    StepNumber step = 0;      // The latest.
    size_t awaited = 0;       // Flights of that step that are still out.
    bool is_patient = false;  // It waits for all of those.
    bool is_over() const { return landed != 0 && (awaited == 0 || !is_patient); }
  };

  Flight& own_flight_to(HomeId home);
  void rebook(const Flight& failed);
  static Task<> read(Attempt attempt, Search& search, List list, Flight& flight);
  static Task<> fly(Operation operation, Era era, Search& search, List list,
                    std::shared_ptr<Flight> flight, std::shared_ptr<Shared> shared);
  static Task<> lose_patience(Memory& memory, StepNumber step, std::shared_ptr<Shared> shared);

  Memory& memory_;
  Search& search_;
  List list_;
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
  bool is_spread_ = false;
  Flight common_;
  std::vector<std::shared_ptr<Flight>> boarding_;
  absl::flat_hash_map<HomeId, Flight*> gates_;  // To those.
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
  shared_->landed = 0;
  if (trouble && (trouble->fatal || !gets_on)) return tl::unexpected(*trouble);
  return {};
}

}  // namespace farlist
