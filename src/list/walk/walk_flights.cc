#include "list/walk/walk_flights.h"

#include <algorithm>

#include "index/page_access.h"

namespace farlist {
namespace {

constexpr size_t kMostSlotsInChain = 128;
constexpr size_t kSentForEachStraggler = 8;
constexpr Nanos kLooksInALap = 8;
constexpr int kMostLooks = 2 * kLooksInALap;
constexpr Nanos kStepsOfABusyLap = 4;
constexpr Nanos kFlightsOfABusyLap = 128;

// Adjacent ones of one home share a chain.
void read_entries(Round& round, std::span<EntryCopy*> entries) {
  while (!entries.empty()) {
    const HomeId home = entries[0]->self.home();
    const size_t most = std::min(entries.size(), kMostSlotsInChain);
    size_t count = 1;
    while (count < most && entries[count]->self.home() == home) ++count;
    round.read_blocks(entries.first(count));
    entries = entries.subspan(count);
  }
}

// The owner and link on a copy that has answered, or zeros. Requires `prepare_for_glimpse`.
Witness glimpse_of(const Slot& entry) {
  return entry.owner != Owner() ? Witness{entry.owner.word(), entry.link.word()} : entry.witness;
}

}  // namespace

void Flight::clear() {
  entries.clear();
  fans.clear();
  stones.clear();
  leaves.clear();
  claims.clear();
  head.reset();
  entry_to_decide = nullptr;
  stones_to_decide = nullptr;
  outcome.reset();
}

void Flight::prepare_for_glimpse() {
  may_be_glimpsed = !entries.empty();
  for (EntryCopy* const entry : entries) {
    entry->owner = {};
    entry->witness = {};
  }
}

bool Flight::shows_a_glimpse() const {
  return may_be_glimpsed && !outcome && glimpse_of(*entries.back()).identity != 0;
}

void Flights::clear(List list) {
  list_ = list;
  is_spread_ = false;
  end_lap();
  common_.clear();
  boarding_.clear();
  gates_.clear();
  out_.clear();
  if (shared_.use_count() > 1) shared_ = std::make_shared<Shared>();
  shared_->copies.clear();
  shared_->landed = shared_->served = 0;
}

void Flights::spread() {
  if (std::exchange(is_spread_, true)) return;
  rebook(common_);
  common_.clear();
}

Flight& Flights::own_flight_to(HomeId home, Copies copies) {
  Flight*& flight = gates_[{home, copies}];
  if (flight == nullptr) flight = boarding_.emplace_back(std::make_shared<Flight>()).get();
  return *flight;
}

// A home may have been lost meanwhile. That fails the walk only if it comes to need the home.
void Flights::rebook(const Flight& failed) {
  const auto book = [&](auto* copy, HomeId home, auto list) {
    if (!memory_.homes().worth_trying(home) && (!copy->is_hole || memory_.homes().lost(home))) {
      copy->state = CopyNotes::kUseless;
    } else {
      (to(home).*list).push_back(copy);
    }
  };
  for (EntryCopy* const entry : failed.entries) book(entry, entry->self.home(), &Flight::entries);
  for (FanCopy* const fan : failed.fans) book(fan, fan->block.home, &Flight::fans);
  for (const auto& stones : failed.stones) stones->of.being_read_again &= ~stones->wanted;
  for (FanCopy* const fan : failed.claims) fan->is_being_confirmed = false;
  for (LeafCopy* const leaf : failed.leaves) to_hints_of(leaf->self.home()).leaves.push_back(leaf);
  if (failed.head) to(failed.head->self.home()).head = failed.head;
}

Task<> Flights::run(Attempt attempt, StepNumber step, Pace pace) {
  if (!is_spread_) {
    common_.sent_in = step;
    common_.outcome = co_await attempt.run(read(attempt, search_, list_, common_));
    co_return;
  }
  Operation& operation = attempt.operation();
  Scheduler& scheduler = memory_.scheduler();
  Shared& shared = *shared_;
  shared.step = step;
  shared.first_awaited = pace == Pace::kEager ? 0 : step;
  shared.awaited = boarding_.size() + (pace == Pace::kEager ? out_.size() - shared.landed : 0);
  shared.ending = Ending::kNothing;
  if (pace == Pace::kEager) {
    scheduler.spawn(keep_looking(memory_, step, shared_));
  } else if (boarding_.size() > 1 || !out_.empty()) {
    scheduler.spawn(lose_patience(memory_, step, shared_));
  }
  const Nanos round_trip = memory_.rtt().round_trip();
  if (is_between_laps()) {
    lap_ends_at_ = scheduler.now() + round_trip;
    ++operation.cost.round_trips;
  }
  for (const std::shared_ptr<Flight>& flight : boarding_) {
    flight->sent_in = step;
    if (pace == Pace::kEager) flight->prepare_for_glimpse();
    out_.push_back(flight);
    scheduler.spawn(fly(Operation(memory_, operation.deadline, operation.urgency), attempt.era(),
                        search_, list_, flight, shared_));
  }
  boarding_.clear();
  gates_.clear();
  const auto has_glimpses = [&] {
    return shared.ending == Ending::kNews && shared.landed == 0 &&
           std::ranges::any_of(out_, &Flight::shows_a_glimpse);
  };
  while (!shared.is_over() && !has_glimpses()) co_await shared.landing.wait();

  uint32_t round_trips = 1;
  for (const std::shared_ptr<Flight>& flight : out_) {
    if (flight->sent_in == step) round_trips = std::max(round_trips, flight->round_trips);
  }
  operation.cost.round_trips += round_trips - 1;
  if (pace == Pace::kPatient || shared.awaited == 0 || scheduler.now() >= lap_ends_at_) {
    end_lap();
  }
}

void Flights::take_glimpses(std::vector<Pointer>& nodes) {
  for (const std::shared_ptr<Flight>& flight : out_) {
    if (!flight->shows_a_glimpse()) continue;
    flight->may_be_glimpsed = false;
    for (const EntryCopy* const entry : flight->entries) {
      const Witness glimpse = glimpse_of(*entry);
      const Owner owner(glimpse.identity);
      if (owner.kind() == Owner::kEntry && owner.list() == list_)
        nodes.push_back(Link(glimpse.word).target());
    }
  }
}

Task<> Flights::fly(Operation operation, Era era, Search& search, List list,
                    std::shared_ptr<Flight> flight, std::shared_ptr<Shared> shared) {
  const Attempt attempt(operation, era);
  const Step<void> outcome = co_await attempt.run(read(attempt, search, list, *flight));
  flight->outcome = outcome;
  flight->round_trips = operation.cost.round_trips;
  ++shared->landed;
  shared->served += outcome ? 1 : 0;
  shared->awaited -= static_cast<size_t>(flight->sent_in >= shared->first_awaited);
  if (shared->is_over()) shared->landing.notify_all(operation.memory->scheduler());
}

// A long step takes several round trips to come in. That is no lateness, as long as many flights
// are out and some of them land.
Task<> Flights::lose_patience(Memory& memory, StepNumber step, std::shared_ptr<Shared> shared) {
  const size_t few = shared->awaited / kSentForEachStraggler;
  co_await memory.scheduler().sleep(memory.rtt().round_trip());
  for (size_t before = SIZE_MAX; shared->step == step && shared->awaited < before;) {
    before = shared->awaited;
    co_await memory.scheduler().sleep(memory.rtt().round_trip() / 2);
    if (shared->awaited <= few) break;
  }
  if (shared->step != step) co_return;
  shared->ending = Ending::kAnyLanding;
  if (shared->is_over()) shared->landing.notify_all(memory.scheduler());
}

// A step goes through all patches, and sends a message to each node that it needs. So the more
// flights are out, the more it lets land first. Nothing tells of a glimpse, so it has to look.
Task<> Flights::keep_looking(Memory& memory, StepNumber step, std::shared_ptr<Shared> shared) {
  const Nanos round_trip = memory.rtt().round_trip();
  const Nanos flights = std::min(static_cast<Nanos>(shared->awaited), kFlightsOfABusyLap);
  co_await memory.scheduler().sleep(round_trip / kStepsOfABusyLap * flights / kFlightsOfABusyLap);
  for (int looks = 0; looks < kMostLooks && shared->step == step; ++looks) {
    shared->ending = Ending::kNews;
    shared->landing.notify_all(memory.scheduler());
    if (shared->awaited == 0 || shared->is_over()) co_return;
    co_await memory.scheduler().sleep(round_trip / kLooksInALap);
  }
  if (shared->step != step) co_return;
  shared->ending = Ending::kAnyLanding;
  shared->landing.notify_all(memory.scheduler());
}

Task<> Flights::read(Attempt attempt, Search& search, List list, Flight& flight) {
  Round round(attempt);
  for (LeafCopy* const leaf : flight.leaves) read_page(round, *leaf);
  if (flight.head) read_slot(round, *flight.head);
  read_entries(round, flight.entries);
  for (FanCopy* const fan : flight.fans) round.read_array(*fan, fan->first_witnessed);
  for (const auto& stones : flight.stones) round.read_array(*stones);
  for (FanCopy* const fan : flight.claims) {
    round.read(fan->block.word(Slot::kClaimWord), 1, &fan->later_claim);
  }
  co_await round.run();

  if (flight.head) co_await search.take_head(round, list, *flight.head);
  EntryCopy* const entry = flight.entry_to_decide;
  if (entry != nullptr && entry->is_entry_of(list) && !entry->decided()) {
    co_await finish_link(round, *entry);
  }
  Fan* const fan = flight.stones_to_decide;
  if (fan != nullptr && fan->is_fan_of(list) && !fan->decided()) co_await finish_links(round, *fan);
}

}  // namespace farlist
