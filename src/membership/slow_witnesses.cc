#include "membership/slow_witnesses.h"

#include <algorithm>

#include "base/log.h"

namespace farlist {
namespace {

// Less than this is not worth a write to etcd.
constexpr Nanos kLeastGain = 2 * kMillisecond;
constexpr Nanos kSlowUntilRaced = 5 * kSecond;
constexpr size_t kMostRivals = 4;
constexpr int kHeats = 10;
constexpr Nanos kLengthOfAHeat = 50 * kMillisecond;

bool is_far_slower(Nanos time, Nanos other) { return time > 2 * other + kLeastGain; }
bool keeps_up(Nanos time, Nanos other) { return 2 * time <= 3 * other + kLeastGain; }

// Times reads of all their ledgers at the same moments, and gives the means in the seats' order.
std::vector<Nanos> race(Ledgers& ledgers, const Seats& seats) {
  std::vector<Nanos> means(seats.size(), kLengthOfAHeat);
  for (int heat = 0; heat < kHeats; ++heat) {
    const uint32_t round = ledgers.begin_round();
    const Nanos until = ledgers.now() + kLengthOfAHeat;
    for (const Seat& seat : seats) ledgers.read(seat, ledger::kMark);
    while (ledgers.now() < until) {
      for (const Ledgers::Reply& reply : ledgers.collect(until - ledgers.now())) {
        const auto seat = std::ranges::find(seats, reply.seat);
        if (!reply.found || reply.round != round || seat == seats.end()) continue;
        means[seat - seats.begin()] -= std::max<Nanos>(until - ledgers.now(), 0) / kHeats;
      }
    }
  }
  return means;
}

Seats exchanged(const Seats& held, const Seat& leaving, const Seat& coming) {
  return either_of(without(held, {leaving}), {coming});  // I1
}

}  // namespace

std::optional<Seat> slow_one_among(std::span<const TimedSeat> witnesses) {
  if (witnesses.empty()) return std::nullopt;
  const auto [quickest, slowest] =
      std::ranges::minmax_element(witnesses, {}, &TimedSeat::reply_time);
  if (!is_far_slower(slowest->reply_time, quickest->reply_time)) return std::nullopt;
  return slowest->seat;
}

Seats SlowWitnesses::review(Ledgers& ledgers, const Seats& held, const std::optional<Seat>& slow,
                            const Seats& free) {
  if (!slow || !includes(held, slow->ledger)) {
    race_at_.reset();
  } else if (!race_at_) {
    race_at_ = ledgers.now() + kSlowUntilRaced;
  } else if (ledgers.now() >= *race_at_) {
    race_at_ = ledgers.now() + kSlowUntilRaced;
    if (Seats next = substitute_for(ledgers, held, *slow, free); next != held) return next;
  }
  return bring_one_back(ledgers, held, free);
}

// The first that is quick enough wins. If the quickest did, all nodes would choose the same.
Seats SlowWitnesses::substitute_for(Ledgers& ledgers, const Seats& held, const Seat& slow,
                                    const Seats& free) {
  Seats runners{slow};
  for (const Seat& seat : free) {
    const auto benched = benched_.find(seat.peer.machine);
    const bool rests = benched != benched_.end() && benched->second.rest.is_on();
    if (!rests && runners.size() <= kMostRivals) runners.push_back(seat);
  }
  if (runners.size() == 1) return held;
  ledgers.answering(runners, kHeats * kLengthOfAHeat);  // So that no heat has a handshake.
  const std::vector<Nanos> times = race(ledgers, runners);
  for (size_t i = 1; i < runners.size(); ++i) {
    if (!is_far_slower(times[0], times[i])) continue;
    Benched& benched = benched_[slow.peer.machine];
    benched.rest.note_slow(ledgers.now());
    benched.substitute = runners[i];
    log::info("Node {} is a slow witness, and node {} takes its seat: they answer in {} and {}.",
              slow.node, runners[i].node, log::Duration{times[0]}, log::Duration{times[i]});
    return exchanged(held, slow, runners[i]);
  }
  return held;
}

Seats SlowWitnesses::bring_one_back(Ledgers& ledgers, const Seats& held, const Seats& free) {
  for (const Seat& seat : free) {
    const auto found = benched_.find(seat.peer.machine);
    if (found == benched_.end() || !found->second.rest.end_if_due(ledgers.now())) continue;
    auto& [rest, substitute] = found->second;
    if (!includes(held, substitute.ledger)) continue;
    const Seats runners{seat, substitute};
    ledgers.answering(runners, kHeats * kLengthOfAHeat);
    const std::vector<Nanos> times = race(ledgers, runners);
    if (times[0] == kLengthOfAHeat || !keeps_up(times[0], times[1])) {
      rest.note_slow(ledgers.now());
      return held;
    }
    log::info("Node {} keeps up again, and is a witness in place of node {}.", seat.node,
              substitute.node);
    return exchanged(held, substitute, seat);
  }
  return held;
}

}  // namespace farlist
