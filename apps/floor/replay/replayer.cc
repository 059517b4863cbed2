#include "floor/replay/replayer.h"

#include <algorithm>

#include "client/resolved.h"

namespace farlist::floor {
namespace {

constexpr size_t kInFlight = 64;
constexpr Nanos kTimeout = 5 * kDeadline;
// How soon to look again whether another process has finished a row.
constexpr Nanos kPollPeriod = 20 * kMicrosecond;

class Replayer {
 public:
  Replayer(const ReplayState& replay, const Schedule& schedule, ReplayerState& state,
           AsyncClient& client)
      : replay_(replay),
        rows_(replay.trace.rows),
        schedule_(schedule),
        state_(state),
        client_(client) {}

  // Rows are admitted in file order. The earliest unfinished row of the whole trace can therefore
  // always be sent, and the processes cannot deadlock.
  void run() {
    StatsMeter meter(client_.stats(), state_.counters.stats);
    skip_to_own_row();
    while (next_ < rows_.size() || open_ > 0) {
      const Nanos now = monotonic_now();
      meter.update(schedule_, now);
      for (; open_ < kInFlight && next_due(now) <= now; ++open_, ++next_, skip_to_own_row()) {
        parked_.push_back({next_, next_due(now)});
      }
      std::erase_if(parked_, [this](const DueRow& due_row) { return try_to_send(due_row); });
      if (client_.poll()) continue;
      const Nanos until_next = open_ < kInFlight ? next_due(now) - now : kNever;
      client_.wait(std::chrono::nanoseconds(
          std::clamp<Nanos>(until_next, 0, parked_.empty() ? kMillisecond : kPollPeriod)));
    }
    state_.finished_at = monotonic_now();
    meter.take(schedule_, state_.finished_at);
  }

 private:
  struct DueRow {
    size_t row;
    Nanos due;
  };

  void skip_to_own_row() {
    while (next_ < rows_.size() &&
           rows_[next_].gateway % replay_.replayers != state_.worker.number) {
      ++next_;
    }
  }

  Nanos next_due(Nanos now) const {
    if (next_ == rows_.size()) return kNever;
    if (replay_.speed == 0) return now;
    return schedule_.start +
           static_cast<Nanos>(static_cast<double>(rows_[next_].at) / replay_.speed);
  }

  bool try_to_send(const DueRow& due_row) {
    const uint32_t after = rows_[due_row.row].after;
    if (after != Row::kNone && !replay_.finished[after]) return false;
    client_.spawn(run_row(due_row));
    return true;
  }

  // Sends a row again only if it has certainly not been done.
  Task<> run_row(DueRow due_row) {
    const Row& row = rows_[due_row.row];
    const Nanos give_up_at = monotonic_now() + kTimeout;
    Cost cost;
    Result<void> outcome;
    for (;;) {
      outcome = co_await send(row, cost);
      if (!outcome && outcome.error() == Error::kUnknown) {
        const bool is_needless = co_await is_in_effect(row, cost);
        if (is_needless) outcome = {};
      }
      if (outcome) break;
      ++state_.counters.answers.at(static_cast<size_t>(outcome.error()));
      if (outcome.error() != Error::kUnavailable || monotonic_now() > give_up_at) break;
    }
    const bool acked =
        outcome || outcome.error() == Error::kExists || outcome.error() == Error::kAbsent;
    state_.counters.count({row.update, due_row.due, monotonic_now(), acked, cost}, schedule_,
                          state_.worker.fault_window);
    replay_.finished[due_row.row] = true;
    --open_;
  }

  // A cluster that is short of memory soon forgets who made a change. But a row needs nothing more
  // if its key is as it would leave it, and it cannot land after the find (O1).
  Task<bool> is_in_effect(const Row& row, Cost& cost) {
    for (const Nanos until = monotonic_now() + kTimeout; monotonic_now() < until;) {
      const Result<uint64_t> found = co_await client_.find(replay_.lists[row.list], row.key, &cost);
      if (found) co_return row.update != Update::kCancel&&* found == row.value;
      if (found.error() == Error::kAbsent) co_return row.update == Update::kCancel;
      if (found.error() != Error::kUnavailable) break;
    }
    co_return false;
  }

  Task<Result<void>> send(const Row& row, Cost& cost) {
    const List list = replay_.lists[row.list];
    Doubt doubt;
    if (row.update == Update::kCancel) {
      const Result<void> cancelled = co_await client_.cancel(list, row.key, &cost, &doubt);
      co_return co_await resolved(client_, cancelled, doubt);
    }
    if (row.update == Update::kInsert) {
      Result<Handle> inserted = co_await client_.insert(list, row.key, row.value, &cost, &doubt);
      inserted = co_await resolved(client_, inserted, doubt);
      co_return inserted.map([](const Handle&) {});
    }
    // A trace does not give the old value. The key's previous row is a good guess.
    for (uint64_t expected = row.after == Row::kNone ? 0 : rows_[row.after].value;;) {
      Result<Replaced> replaced =
          co_await client_.replace(list, row.key, expected, row.value, &cost, &doubt);
      replaced = co_await resolved(client_, replaced, doubt);
      if (!replaced) co_return tl::unexpected(replaced.error());
      if (replaced->value == row.value) co_return Result<void>();
      expected = replaced->value;
    }
  }

  const ReplayState& replay_;
  const std::vector<Row>& rows_;
  const Schedule& schedule_;
  ReplayerState& state_;
  AsyncClient& client_;
  size_t next_ = 0;
  size_t open_ = 0;  // Admitted rows that have not finished, including `parked_`.
  std::vector<DueRow> parked_;
};

}  // namespace

void run_replayer(const ReplayState& replay, const Schedule& schedule, ReplayerState& state,
                  AsyncClient& client) {
  Replayer(replay, schedule, state, client).run();
}

}  // namespace farlist::floor
