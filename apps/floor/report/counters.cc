#include "floor/report/counters.h"

namespace farlist::floor {
namespace {

void add(Stats& total, const Stats& more) {
  for (const StatField& field : kStatFields) total.*field.member += more.*field.member;
}

template <typename T, size_t N>
void add(std::array<T, N>& totals, const std::array<T, N>& more) {
  for (size_t i = 0; i < N; ++i) totals[i] += more[i];
}

// A failure counts as at least the deadline, so that failing fast never improves a figure.
Nanos counted_wait(Nanos due, Nanos done, bool succeeded) {
  return succeeded ? done - due : std::max(done - due, kDeadline);
}

// Visits the index of each kind among which an update is counted.
template <typename Visit>
void for_kinds_of(Update kind, Visit visit) {
  visit(static_cast<size_t>(kind));
  if (kind > Update::kFill) visit(static_cast<size_t>(Update::kFill));
  if (kind >= Update::kFill) visit(static_cast<size_t>(Update::kCancel));
}

}  // namespace

Schedule Schedule::of(Nanos start, Nanos warmup, Nanos measured) {
  constexpr Nanos kStep = 100 * kMillisecond;
  constexpr auto kSpanPerStep = static_cast<Nanos>(kMaxTimelineRows) * kStep;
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
  constexpr Nanos kPeriod = 20 * kMillisecond;
  next_ = now + kPeriod;
  for (const Nanos boundary : {schedule.from, schedule.until}) {
    if (now < boundary) next_ = std::min(next_, boundary);
  }
}

void UpdateCounters::count(const FinishedUpdate& update, const Schedule& schedule,
                           const FaultWindow& fault_window) {
  const bool left_out = fault_window.covers(update.due, update.done);
  if (update.acked && schedule.measures(update.done)) {
    ++(left_out ? acked_in_fault_window : acked);
    ++timeline[schedule.row_of(update.done)].acked;
  }
  if (left_out) return;
  if (!update.acked && update.due < schedule.from) count_failure(Phase::kWarmup, update.kind);
  if (!schedule.measures(update.due)) return;

  TimelineRow& row = timeline[schedule.row_of(update.due)];
  const Nanos wait = counted_wait(update.due, update.done, update.acked);
  for_kinds_of(update.kind, [&](size_t kind) { kinds[kind].count(update, wait); });
  row.waits.add(wait);
  if (!update.acked) {
    ++errors;
    ++row.errors;
    count_failure(Phase::kMeasured, update.kind);
  }
}

void UpdateCounters::count_failure(Phase phase, Update kind) {
  for_kinds_of(kind, [&](size_t among) { ++failures[static_cast<size_t>(phase)][among]; });
}

void UpdateCounters::OfKind::count(const FinishedUpdate& update, Nanos wait) {
  waits.add(wait);
  if (!update.acked) return;
  round_trips.add(update.cost.round_trips);
  failed_cas += update.cost.failed_cas;
  acked_waits += wait;
}

UpdateCounters::OfKind& UpdateCounters::OfKind::operator+=(const OfKind& other) {
  waits.merge(other.waits);
  round_trips.merge(other.round_trips);
  failed_cas += other.failed_cas;
  acked_waits += other.acked_waits;
  return *this;
}

UpdateCounters::TimelineRow& UpdateCounters::TimelineRow::operator+=(const TimelineRow& other) {
  acked += other.acked;
  errors += other.errors;
  waits.merge(other.waits);
  return *this;
}

void UpdateCounters::merge(const UpdateCounters& other) {
  add(kinds, other.kinds);
  add(timeline, other.timeline);
  add(answers, other.answers);
  for (size_t phase = 0; phase < failures.size(); ++phase)
    add(failures[phase], other.failures[phase]);
  add(stats, other.stats);
  acked += other.acked;
  acked_in_fault_window += other.acked_in_fault_window;
  errors += other.errors;
  never_sent += other.never_sent;
}

UpdateCounters::OfKind UpdateCounters::all_kinds() const {
  OfKind all;
  for (const Update kind : {Update::kInsert, Update::kCancel, Update::kReplace}) {
    all += kinds[static_cast<size_t>(kind)];
  }
  return all;
}

void WalkCounters::count(const FinishedWalk& walk, const Schedule& schedule,
                         const FaultWindow& fault_window) {
  if (!schedule.measures(walk.began) || fault_window.covers(walk.due, walk.done)) return;
  waits.add(counted_wait(walk.due, walk.done, walk.succeeded));
  durations.add(counted_wait(walk.began, walk.done, walk.succeeded));
}

void WalkCounters::merge(const WalkCounters& other) {
  waits.merge(other.waits);
  durations.merge(other.durations);
  add(timeline, other.timeline);
  add(stats, other.stats);
  entries += other.entries;
  round_trips += other.round_trips;
  errors += other.errors;
  checked += other.checked;
}

}  // namespace farlist::floor
