#include "floor/workers/spot_checker.h"

#include <sched.h>

#include <algorithm>
#include <vector>

namespace farlist::floor {
namespace {

constexpr std::chrono::milliseconds kPeriod(1);
constexpr size_t kMostOpenChecks = 64;

// The order in a record that its gateway may be changing, if the gateway takes that order to be in
// its list. The order is read before and after the state, so that the state is not another's.
std::optional<Order> held_order(const OrderRecord& record) {
  const Order before = {record.book, record.handle.key};
  std::atomic_thread_fence(std::memory_order_acquire);
  const OrderRecord::State state = record.state;
  std::atomic_thread_fence(std::memory_order_acquire);
  if (before.book != record.book || before.key != record.handle.key) return std::nullopt;
  if (state != OrderRecord::State::kResting && state != OrderRecord::State::kReplacing) {
    return std::nullopt;
  }
  return before;
}

class SpotChecker {
 public:
  SpotChecker(const SharedState& shared, SpotCheckerState& state, AsyncClient& client)
      : shared_(shared), state_(state), client_(client) {
    for (const GatewayState* gateway : shared.gateways()) taken_.push_back(gateway->latest.count);
  }

  Task<> run(Schedule schedule) {
    const double per_second = shared_.workload().checkers.spot_checks / shared_.part().count;
    Nanos earlier = monotonic_now();
    for (Nanos now = earlier; now < schedule.until; now = monotonic_now()) {
      allowance_ =
          std::min<double>(allowance_ + per_second * to_seconds(now - earlier), kMostOpenChecks);
      earlier = now;
      for (size_t i = 0; i < taken_.size() && may_begin(); ++i) follow(turn_++ % taken_.size());
      co_await client_.sleep(kPeriod);
    }
    while (open_ > 0) co_await client_.sleep(kPeriod);
  }

 private:
  bool may_begin() const { return allowance_ >= 1 && open_ < kMostOpenChecks; }

  // Checks a gateway's new orders, the youngest first, and passes over those beyond the allowance.
  void follow(size_t index) {
    const GatewayState& gateway = *shared_.gateways()[index];
    const uint64_t count = gateway.latest.count.load(std::memory_order_acquire);
    const uint64_t fresh = count - std::exchange(taken_[index], count);
    for (uint64_t age = 0; age < std::min(fresh, LatestInserts::kKept) && may_begin(); ++age) {
      const OrderRecord& record = gateway.records[gateway.latest[count - 1 - age]];
      const std::optional<Order> order = held_order(record);
      if (!order) continue;
      --allowance_;
      ++open_;
      client_.spawn(check(record, *order));
    }
  }

  // A walk that starts at a key reaches it by the links, from an entry before it. If the order is
  // not there, and its gateway has still not begun to cancel it, then only a fill can excuse that.
  // The ledger knows all fills, so the verdict is left to it, and needs no clock.
  Task<> check(const OrderRecord& record, Order order) {
    std::vector<Entry> shown;
    const Result<std::optional<Key>> next =
        co_await client_.scan(shared_.list(order.book), order.key, 1, shown);
    --open_;
    if (!next || *next == order.key) co_return;  // It did not get past the key.
    if (shown.empty() || shown.front().key != order.key) {
      const std::optional<Order> still = held_order(record);
      if (!still || still->key != order.key || state_.ledger.room_left() == 0) co_return;
      state_.ledger.append({order.key.id, order.book, LedgerLine::Kind::kUnseen});
    }
    ++state_.checks;
  }

  const SharedState& shared_;
  SpotCheckerState& state_;
  AsyncClient& client_;
  std::vector<uint64_t> taken_;  // For each gateway, how many of its inserts are no longer new.
  size_t turn_ = 0;
  double allowance_ = 0;  // How many checks may begin now.
  size_t open_ = 0;
};

}  // namespace

Answer<void> run_spot_checker(const SharedState& shared, SpotCheckerState& state,
                              AsyncClient& client) {
  SpotChecker spot_checker(shared, state, client);
  const Schedule schedule = shared.await_start(client, state.worker);
  // A floor that is too busy to be checked in full may need all its cores. Its sample is then taken
  // only on cores that nobody else wants, which costs no gateway any time.
  const Workload& workload = shared.workload();
  if (workload.gateways.rate == 0 || workload.gateways.rate / 2 > workload.checkers.spot_checks) {
    const sched_param no_priority{};
    sched_setscheduler(0, SCHED_IDLE | SCHED_RESET_ON_FORK, &no_priority);
  }
  client.run(spot_checker.run(schedule));
  return {};
}

}  // namespace farlist::floor
