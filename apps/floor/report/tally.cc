#include "floor/report/tally.h"

namespace farlist::floor {
namespace {

void add(Stats& total, const Stats& more) {
  for (const StatField& field : kStatFields) total.*field.member += more.*field.member;
}

template <typename T, size_t N>
void add(std::array<T, N>& totals, const std::array<T, N>& more) {
  for (size_t i = 0; i < N; ++i) totals[i] += more[i];
}

}  // namespace

Schedule Schedule::of(Nanos start, Nanos warmup, Nanos measured) {
  constexpr Nanos kStep = 100 * kMillisecond;
  constexpr auto kSpanPerStep = static_cast<Nanos>(kMostMoments) * kStep;
  const Nanos from = start + warmup;
  return {start, from, from + measured, (measured + kSpanPerStep - 1) / kSpanPerStep * kStep};
}

void StatsMeter::take(const Schedule& schedule, Nanos now) {
  if (schedule.measures(taken_at_)) {
    for (const StatField& field : kStatFields) {
      total_.*field.member += running_.*field.member - taken_.*field.member;
    }
  }
  taken_ = running_;
  taken_at_ = now;
  next_ = now + kMillisecond;
}

void UpdateTally::count(const Ending& ending, const Schedule& schedule, const Hold& hold) {
  const bool held = hold.covers(ending.due, ending.done);
  if (ending.acked && schedule.measures(ending.done)) {
    ++(held ? acked_while_held : acked);
    ++timeline[schedule.moment_of(ending.done)].acked;
  }
  if (held || !schedule.measures(ending.due)) return;

  OfKind& kind = kinds[static_cast<size_t>(ending.kind)];
  Moment& moment = timeline[schedule.moment_of(ending.due)];
  const Nanos wait = ending.acked ? ending.done - ending.due : kDeadline;
  kind.waits.add(wait);
  moment.waits.add(wait);
  if (ending.acked) {
    kind.round_trips.add(ending.cost.round_trips);
    kind.failed_cas += ending.cost.failed_cas;
  } else {
    ++errors;
    ++moment.errors;
  }
}

UpdateTally::OfKind& UpdateTally::OfKind::operator+=(const OfKind& other) {
  waits.merge(other.waits);
  round_trips.merge(other.round_trips);
  failed_cas += other.failed_cas;
  return *this;
}

UpdateTally::Moment& UpdateTally::Moment::operator+=(const Moment& other) {
  acked += other.acked;
  errors += other.errors;
  waits.merge(other.waits);
  return *this;
}

void UpdateTally::merge(const UpdateTally& other) {
  add(kinds, other.kinds);
  add(timeline, other.timeline);
  add(answers, other.answers);
  add(stats, other.stats);
  acked += other.acked;
  acked_while_held += other.acked_while_held;
  errors += other.errors;
  never_sent += other.never_sent;
}

Histogram UpdateTally::waits() const {
  Histogram all;
  for (const OfKind& kind : kinds) all.merge(kind.waits);
  return all;
}

void WalkTally::merge(const WalkTally& other) {
  add(timeline, other.timeline);
  add(stats, other.stats);
  entries += other.entries;
  round_trips += other.round_trips;
  errors += other.errors;
  checked += other.checked;
}

}  // namespace farlist::floor
