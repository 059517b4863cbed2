#include "floor/replay/player.h"

#include <algorithm>

namespace farlist::floor {
namespace {

constexpr size_t kInFlight = 64;
constexpr Nanos kPatience = 5 * kDeadline;
// How soon to look again whether another process has finished a row.
constexpr Nanos kGlance = 20 * kMicrosecond;

class Player {
 public:
  Player(const Score& score, const Schedule& schedule, PlayerSeat& seat, AsyncClient& client)
      : score_(score), rows_(score.trace.rows), schedule_(schedule), seat_(seat), client_(client) {}

  // Rows are taken up in file order, so the earliest unfinished row of all is never kept waiting.
  void run() {
    StatsMeter meter(client_.stats(), seat_.tally.stats);
    skip_to_own_row();
    while (next_ < rows_.size() || open_ > 0) {
      const Nanos now = monotonic_now();
      meter.update(schedule_, now);
      for (; open_ < kInFlight && next_due(now) <= now; ++open_, ++next_, skip_to_own_row()) {
        parked_.push_back({next_, next_due(now)});
      }
      std::erase_if(parked_, [this](const Turn& turn) { return try_to_send(turn); });
      if (client_.poll()) continue;
      const Nanos until_next = open_ < kInFlight ? next_due(now) - now : kNever;
      client_.wait(std::chrono::nanoseconds(
          std::clamp<Nanos>(until_next, 0, parked_.empty() ? kMillisecond : kGlance)));
    }
    seat_.finished_at = monotonic_now();
    meter.take(schedule_, seat_.finished_at);
  }

 private:
  struct Turn {
    size_t row;
    Nanos due;
  };

  void skip_to_own_row() {
    while (next_ < rows_.size() && rows_[next_].gateway % score_.players != seat_.seat.number) {
      ++next_;
    }
  }

  Nanos next_due(Nanos now) const {
    if (next_ == rows_.size()) return kNever;
    if (score_.speed == 0) return now;
    return schedule_.start +
           static_cast<Nanos>(static_cast<double>(rows_[next_].at) / score_.speed);
  }

  bool try_to_send(const Turn& turn) {
    const uint32_t after = rows_[turn.row].after;
    if (after != Row::kNone && !score_.finished[after]) return false;
    client_.spawn(see_through(turn));
    return true;
  }

  // Repeating an update is harmless, since no other row of its key is under way.
  Task<> see_through(Turn turn) {
    const Row& row = rows_[turn.row];
    const Nanos give_up_at = monotonic_now() + kPatience;
    Cost cost;
    Result<void> outcome;
    for (bool in_doubt = false;;) {
      outcome = co_await send(row, cost);
      if (!outcome && in_doubt && outcome.error() == done_already(row.update)) outcome = {};
      if (outcome) break;
      ++seat_.tally.answers.at(static_cast<size_t>(outcome.error()));
      in_doubt |= outcome.error() == Error::kUnknown;
      if (!is_passing(outcome.error()) || monotonic_now() > give_up_at) break;
    }
    const bool acked =
        outcome || outcome.error() == Error::kExists || outcome.error() == Error::kAbsent;
    seat_.tally.count({row.update, turn.due, monotonic_now(), acked, cost}, schedule_,
                      seat_.seat.hold);
    score_.finished[turn.row] = true;
    --open_;
  }

  static std::optional<Error> done_already(Update update) {
    if (update == Update::kReplace) return std::nullopt;
    return update == Update::kInsert ? Error::kExists : Error::kAbsent;
  }

  Task<Result<void>> send(const Row& row, Cost& cost) {
    const List list = score_.lists[row.list];
    if (row.update == Update::kCancel) co_return co_await client_.cancel(list, row.key, &cost);
    if (row.update == Update::kInsert) {
      const Result<Handle> inserted = co_await client_.insert(list, row.key, row.value, &cost);
      co_return inserted.map([](const Handle&) {});
    }
    // A trace does not give the old value. The key's previous row is a good guess.
    for (uint64_t expected = row.after == Row::kNone ? 0 : rows_[row.after].value;;) {
      const Result<Replaced> replaced =
          co_await client_.replace(list, row.key, expected, row.value, &cost);
      if (!replaced) co_return tl::unexpected(replaced.error());
      if (replaced->value == row.value) co_return Result<void>();
      expected = replaced->value;
    }
  }

  const Score& score_;
  const std::vector<Row>& rows_;
  const Schedule& schedule_;
  PlayerSeat& seat_;
  AsyncClient& client_;
  size_t next_ = 0;
  size_t open_ = 0;  // The parked ones included.
  std::vector<Turn> parked_;
};

}  // namespace

void play(const Score& score, const Schedule& schedule, PlayerSeat& seat, AsyncClient& client) {
  Player(score, schedule, seat, client).run();
}

}  // namespace farlist::floor
