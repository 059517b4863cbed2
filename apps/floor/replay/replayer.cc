#include "floor/replay/replayer.h"

#include <algorithm>

#include "client/resolved.h"

namespace farlist::floor {
namespace {

constexpr size_t kInFlight = 64;
constexpr size_t kRowsReadAtOnce = 1024;
constexpr Nanos kTimeout = 5 * kDeadline;
// How soon to look again whether another process has finished a row.
constexpr Nanos kPollPeriod = 20 * kMicrosecond;

}  // namespace

Replayer::Replayer(const ReplayState& replay, const Schedule& schedule, ReplayerState& state,
                   AsyncClient& client)
    : replay_(replay),
      schedule_(schedule),
      state_(state),
      client_(client),
      meter_(client.stats(), state.counters.stats) {
  read_own_rows();
}

// Rows are admitted in file order. The earliest unfinished row of the whole trace can therefore
// always be sent, and the processes cannot deadlock.
bool Replayer::take_turn(Nanos now) {
  if (own_.empty() && open_ == 0) {
    state_.finished_at = now;
    meter_.take(schedule_, now);
    return false;
  }
  meter_.update(schedule_, now);
  for (; open_ < kInFlight && next_due(now) <= now; ++open_, read_own_rows()) {
    parked_.emplace_back(own_.front()).due = next_due(now);
    own_.pop_front();
  }
  std::erase_if(parked_, [this](const DueRow& due_row) { return try_to_send(due_row); });
  return true;
}

Answer<void> Replayer::run() {
  for (Nanos now = monotonic_now(); take_turn(now); now = monotonic_now()) {
    if (client_.poll()) continue;
    const Nanos until_next = open_ < kInFlight ? next_due(now) - now : kNever;
    client_.wait(std::chrono::nanoseconds(
        std::clamp<Nanos>(until_next, 0, parked_.empty() ? kMillisecond : kPollPeriod)));
  }
  return reading_;
}

void Replayer::read_own_rows() {
  while (own_.empty() && rows_read_ < replay_.trace.rows && reading_) {
    reading_ =
        replay_.trace.read(rows_read_, kRowsReadAtOnce).map([this](const std::vector<Row>& rows) {
          for (const Row& row : rows) {
            if (row.gateway % replay_.replayers == state_.worker.number)
              own_.push_back({row, rows_read_});
            ++rows_read_;
          }
        });
  }
}

Nanos Replayer::next_due(Nanos now) const {
  if (own_.empty()) return kNever;
  if (replay_.speed == 0) return now;
  return schedule_.start +
         static_cast<Nanos>(static_cast<double>(own_.front().row.at) / replay_.speed);
}

bool Replayer::try_to_send(const DueRow& due_row) {
  const uint32_t after = due_row.row.after;
  if (after != Row::kNone && !replay_.finished[after]) return false;
  client_.spawn(run_row(due_row));
  return true;
}

// Sends a row again only if it has certainly not been done.
Task<> Replayer::run_row(DueRow due_row) {
  const Row& row = due_row.row;
  const Nanos give_up_at = worker_time() + kTimeout;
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
    if (outcome.error() != Error::kUnavailable || worker_time() > give_up_at) break;
  }
  const bool acked =
      outcome || outcome.error() == Error::kExists || outcome.error() == Error::kAbsent;
  const UpdateCounters::FinishedUpdate finished{row.update, due_row.due, worker_time(), acked,
                                                cost};
  state_.counters.count(finished, schedule_, state_.worker.fault_window);
  if (Onlooker* const onlooker = state_.worker.onlooker) onlooker->note_update(finished, cost);
  replay_.finished[due_row.number] = true;
  --open_;
}

// A cluster that is short of memory soon forgets who made a change. But a row needs nothing more
// if its key is as it would leave it, and it cannot land after the find (O1).
Task<bool> Replayer::is_in_effect(const Row& row, Cost& cost) {
  for (const Nanos until = worker_time() + kTimeout; worker_time() < until;) {
    const Result<uint64_t> found = co_await client_.find(replay_.lists[row.list], row.key, &cost);
    if (found) co_return row.update != Update::kCancel&&* found == row.value;
    if (found.error() == Error::kAbsent) co_return row.update == Update::kCancel;
    if (found.error() != Error::kUnavailable) break;
  }
  co_return false;
}

Task<Result<void>> Replayer::send(const Row& row, Cost& cost) {
  const List list = replay_.lists[row.list];
  Doubt doubt;
  if (row.update == Update::kCancel) {
    const Result<void> cancelled = co_await client_.cancel(list, row.key, &cost, &doubt);
    co_return co_await resolved(client_, cancelled, doubt);
  }
  if (row.update == Update::kInsert) {
    const Entry entry{row.key, row.value, row.account};
    Result<Handle> inserted = co_await client_.insert_entry(list, entry, &cost, &doubt);
    inserted = co_await resolved(client_, inserted, doubt);
    co_return inserted.map([](const Handle&) {});
  }
  // A trace does not give the old value. The key's previous row is a good guess.
  for (uint64_t expected = row.likely_value;;) {
    Result<Replaced> replaced =
        co_await client_.replace(list, row.key, expected, row.value, &cost, &doubt);
    replaced = co_await resolved(client_, replaced, doubt);
    if (!replaced) co_return tl::unexpected(replaced.error());
    if (replaced->value == row.value) co_return Result<void>();
    expected = replaced->value;
  }
}

}  // namespace farlist::floor
