#include "list/crowd/trains.h"

#include <algorithm>

#include "list/core/harris.h"
#include "list/crowd/carrier.h"

namespace farlist {

Task<Trains::Ride> Trains::ride(Attempt attempt, Position& at) {
  FARLIST_CHECK(at.entry->written() && at.found() == nullptr);
  Scheduler& scheduler = memory_.scheduler();
  Operation& operation = attempt.operation();
  const bool would_stop_it = memory_.late(operation) ||
                             attempt.era() + kLag - tuning::kErasOfATrain < memory_.homes().era();
  if (would_stop_it) co_return Ride::kAlone;
  const Place place{at.pred().self.bits(), at.pred().claim.word(), at.pred().link.word(),
                    at.next().bits()};
  const auto [found, is_first] = trains_.try_emplace(place);
  if (is_first) found->second = std::make_shared<Train>();
  const std::shared_ptr<Train> train = found->second;

  Passenger self{attempt, *at.entry};
  if (train->driver == nullptr) {
    train->passengers.push_back(&self);
    if (is_first) {
      co_await scheduler.yield();  // For the inserts whose replies have come with its own.
      choose_passengers(*train);
      if (train->driver == nullptr) trains_.erase(place);
      train->boarded.notify_all(scheduler);
    } else {
      co_await train->boarded.wait();
    }
    if (train->driver == nullptr) co_return Ride::kAlone;
  } else if (operation.deadline < train->deadline) {
    co_return Ride::kAlone;  // I2
  }

  if (train->driver == &self) {
    train->cas = co_await attempt.run(drive(attempt, at, *train));
    trains_.erase(place);
    train->arrived.notify_all(scheduler);
  } else if (!train->cas) {
    co_await train->arrived.wait();
    operation.cost.round_trips += 2;
  }

  if (!*train->cas) {
    // The home that has failed may be another passenger's. If not, the next attempt finds out.
    Interruption why = train->cas->error();
    why.fatal.reset();
    if (self.is_aboard) co_await attempt.interrupt(why);  // M4
    co_return Ride::kLeft;
  }
  const CasResult cas = **train->cas;
  if (cas.outcome == CasResult::kWon) {
    move_on(at, *train);
    co_return self.is_aboard ? Ride::kLinked : Ride::kLeft;
  }
  if (cas.outcome == CasResult::kLost) {
    ++operation.cost.failed_cas;
    at.note_loss(Link(cas.found));
    co_return Ride::kLeft;
  }
  if (!self.is_aboard) co_return Ride::kLeft;
  co_return cas.outcome == CasResult::kUnknown ? Ride::kUnknown : Ride::kUnknownButOver;
}

// Leaves in the train those that go with it, by rising key, and names its driver.
void Trains::choose_passengers(Train& train) {
  std::vector<Passenger*>& all = train.passengers;
  if (all.size() < tuning::kShortestTrain) return;
  const auto key_of = [](const Passenger* one) { return one->entry.slot().key; };
  const auto deadline_of = [](const Passenger* one) { return one->attempt.operation().deadline; };
  std::ranges::sort(all, {}, key_of);
  if (std::ranges::adjacent_find(all, {}, key_of) != all.end()) return;  // S1

  Passenger* const driver = std::ranges::min(all, {}, deadline_of);  // I2
  driver->is_aboard = true;
  train.driver = driver;
  train.deadline = deadline_of(driver);
  const size_t seats = std::min(all.size(), tuning::kSeatsOfATrain);
  for (size_t seat = 1; seat <= seats; ++seat) all[seat * all.size() / seats - 1]->is_aboard = true;
  std::erase_if(all, [](const Passenger* one) { return !one->is_aboard; });
}

Task<CasResult> Trains::drive(Attempt attempt, Position& at, Train& train) {
  Era era = attempt.era();
  for (const Passenger* one : train.passengers) era = std::min(era, one->attempt.era());  // I1
  Round round(attempt.in_era(era));
  Pointer first = at.next();
  for (size_t i = train.passengers.size(); i-- != 0;) {
    NewEntry& entry = train.passengers[i]->entry;
    entry.add_step(round, at.home_for_entry(), first);
    first = entry.slot().self;
  }
  co_await round.run();

  // The linearization point of them all, if it wins.
  const CasResult cas =
      co_await list_.cas_link(round, at.pred(), at.pred().link.pointing_to(first));
  if (cas.outcome != CasResult::kWon) co_return cas;
  for (const Passenger* one : train.passengers) {
    Slot& slot = train.linked.emplace_back(one->entry.slot());
    slot.set_link(slot.link);
  }
  co_return cas;
}

// Gives the position its neighbours as the train's CAS has left them. That CAS replaced a link
// which this attempt had read, so they were in the list during the attempt (Position's I1).
void Trains::move_on(Position& at, const Train& train) {
  const std::vector<Slot>& linked = train.linked;
  at.in_a_rush = true;
  at.ends_a_train = at.key == linked.back().key;
  at.pred().set_link(at.pred().link.pointing_to(linked.front().self));
  const auto next = std::ranges::lower_bound(linked, at.key, {}, &Slot::key);
  if (next != linked.end()) put_in(at.seen, *next);
  if (next == linked.begin()) return;
  put_in(at.seen, next[-1]);
  at.set_pred(*at.copy_of(next[-1].self));
}

}  // namespace farlist
