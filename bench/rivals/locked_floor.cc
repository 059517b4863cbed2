// The floor, with a lock for each list around the very same updates.
//
// Every choice favours the lock. It is one word, and not mirrored. Taking it is one CAS, and an
// update is acknowledged before its release. Readers go without it. A gateway's own operations
// queue in the gateway, so that only one of them spins, and pass the lock among themselves a few
// times before they free it. A holder that dies is robbed after a lease, which is just long enough
// to outlast a pause.
#include <deque>
#include <unordered_map>

#include "client/engine.h"
#include "floor/report/report.h"
#include "floor/run/floor.h"
#include "rival_main.h"

namespace farlist::bench {
namespace {

constexpr Nanos kLease = 100 * kMillisecond;
constexpr uint32_t kMaxTurnsInARow = 4;
constexpr uint32_t kValueWord = offsetof(Slot, value) / kWordBytes;

// Set before the gateways are forked, so that all count from the same instant.
const Nanos kOrigin = monotonic_now();

// The lock is in the value of the list's head, of which the list uses only the low half.
// A lease ends so many microseconds after kOrigin.
//
//   High to low: | end of the lease, or 0 if free 32 | the list's own 32 |
class LockWord {
 public:
  explicit LockWord(uint64_t word = 0) : word_(word) {}

  bool held(Nanos now) const { return Until::of(word_) > micros(now); }
  LockWord freed() const { return LockWord(Rest::of(word_)); }
  LockWord taken(Nanos now) const {
    return LockWord(Until::put(micros(now + kLease)) | Rest::of(word_));
  }
  uint64_t word() const { return word_; }

 private:
  using Until = Field<32, 32>;
  using Rest = Field<0, 32>;

  static uint64_t micros(Nanos time) { return (time - kOrigin) / kMicrosecond; }

  uint64_t word_;
};

class LockedCalls : public floor::UpdateCalls {
 public:
  explicit LockedCalls(AsyncClient& client)
      : UpdateCalls(client), memory_(client.engine().memory()) {}

  Task<Result<Handle>> insert(List list, Key key, uint64_t value, Cost* cost,
                              Doubt* doubt) override {
    return locked(list, UpdateCalls::insert(list, key, value, cost, doubt), *cost);
  }
  Task<Result<void>> cancel(List list, Key key, Cost* cost, Doubt* doubt) override {
    return locked(list, UpdateCalls::cancel(list, key, cost, doubt), *cost);
  }
  Task<Result<void>> cancel(Handle handle, Cost* cost, Doubt* doubt) override {
    return locked(handle.list, UpdateCalls::cancel(handle, cost, doubt), *cost);
  }
  Task<Result<Replaced>> replace(List list, Key key, uint64_t expected, uint64_t value, Cost* cost,
                                 Doubt* doubt) override {
    return locked(list, UpdateCalls::replace(list, key, expected, value, cost, doubt), *cost);
  }

 private:
  // This gateway's side of one lock.
  struct Lock {
    LockWord word;       // As last seen or set.
    uint32_t turns = 0;  // Operations since this gateway took it. Zero: it is not ours.
    bool busy = false;   // One of our operations holds it, or is trying to.
    std::deque<TaskFrame> queue;
  };

  struct Turn : std::suspend_always {
    Lock& lock;
    bool await_ready() const { return !std::exchange(lock.busy, true); }
    void await_suspend(TaskFrame waiter) const { lock.queue.push_back(waiter); }
  };

  template <typename T>
  Task<Result<T>> locked(List list, Task<Result<T>> update, Cost& cost) {
    Lock& lock = locks_[list.id];
    Operation op = memory_.begin();
    co_await Turn{{}, lock};
    Result<T> result = tl::unexpected(Error::kUnavailable);
    if (lock.turns == 0) co_await acquire(op, list, lock);
    if (lock.turns != 0) result = co_await update;
    cost.round_trips += op.cost.round_trips;
    memory_.scheduler().spawn_background(pass_on(list, lock));
    co_return result;
  }

  Task<> acquire(Operation& op, List list, Lock& lock) {
    while (!memory_.late(op)) {
      const Nanos now = memory_.scheduler().now();
      // A lease that has run out is taken over from the value that its holder left.
      const LockWord expected = lock.word.held(now) ? lock.word.freed() : lock.word;
      const std::optional<uint64_t> found = co_await cas(list, expected, expected.taken(now));
      ++op.cost.round_trips;
      if (found == expected.word()) {
        lock.word = expected.taken(now);
        lock.turns = 1;
        break;
      }
      if (found) lock.word = LockWord(*found);
    }
  }

  // Our next operation waits for a release to land. Sent with it, its CAS would always win, and one
  // busy gateway would starve all the others.
  Task<> pass_on(List list, Lock& lock) {
    if (lock.turns != 0 && (lock.queue.empty() || ++lock.turns > kMaxTurnsInARow)) {
      lock.turns = 0;
      co_await cas(list, lock.word, lock.word.freed());
      lock.word = lock.word.freed();
    }
    lock.busy = !lock.queue.empty();
    if (!lock.busy) co_return;
    memory_.scheduler().wake(lock.queue.front());
    lock.queue.pop_front();
  }

  Task<std::optional<uint64_t>> cas(List list, LockWord expected, LockWord desired) {
    const Address address = slot_word(head_of(list), kValueWord);
    uint64_t found = 0;
    Batch batch(memory_.batcher());
    batch.add(memory_.homes().route(address.home).primary(), kTimeless, &found)
        .cas(address.offset, expected.word(), desired.word());
    const bool served = co_await batch.run();
    if (served) co_return found;
    memory_.repair().start(address.home);
    Operation op = memory_.begin();
    std::ignore = co_await memory_.recover(op, {.home_count = 1, .homes = {address.home}});
    co_return std::nullopt;
  }

  Memory& memory_;
  std::unordered_map<uint32_t, Lock> locks_;  // By list. References to them must stay valid.
};

Answer<nlohmann::ordered_json> trade(const floor::Workload& workload,
                                     const std::vector<std::string>& cluster) {
  const floor::FloorOptions options = {.address = {.cluster = cluster.front()},
                                       .calls = floor::make_update_calls<LockedCalls>};
  floor::Evidence none;
  none.discard();
  Answer<floor::Results> results = floor::run_floor(workload, options, none);
  FARLIST_TRY(results);
  results->check(0);
  return floor::make_report(*results);
}

}  // namespace
}  // namespace farlist::bench

int main(int argc, char** argv) {
  return farlist::bench::rival_main(argc, argv, farlist::bench::trade);
}
