#include "client/call_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "base/random.h"

namespace farlist {
namespace {

// The same rules by searching one array. A call is known by the time at which it came.
class Model {
 public:
  bool empty() const { return calls_.empty(); }
  size_t inserts() const { return of_kind(true).size(); }
  void push(Nanos since, uint64_t key, bool is_insert) {
    calls_.push_back({since, key, is_insert});
  }

  Nanos take_next(Nanos stale_before, bool inserts_may_leave) {
    const bool inserts_turn = of_kind(false).empty() || passed_over_ == 3;
    passed_over_ = inserts_turn ? 0 : passed_over_ + 1;
    const std::vector<Call> line =
        of_kind(inserts_turn && inserts_may_leave && !of_kind(true).empty());
    return take(line.front().since < stale_before ? line.back() : line.front());
  }

  std::vector<Nanos> take_all_older_than(Nanos time) {
    std::vector<Nanos> taken;
    while (!empty() && calls_.front().since < time) taken.push_back(take(calls_.front()));
    return taken;
  }

 private:
  struct Call {
    Nanos since;
    uint64_t key;
    bool is_insert;
  };

  std::vector<Call> of_kind(bool is_insert) const {
    std::vector<Call> line = calls_;
    std::erase_if(line, [&](const Call& call) { return call.is_insert != is_insert; });
    return line;
  }
  Nanos take(Call chosen) {
    const auto first = std::ranges::find_if(calls_, [&](const Call& call) {
      return call.since == chosen.since || (chosen.key != 0 && call.key == chosen.key);
    });
    const Nanos since = first->since;
    calls_.erase(first);
    return since;
  }

  std::vector<Call> calls_;
  int passed_over_ = 0;
};

std::vector<Nanos> take_all_older_than(CallQueue& queue, Nanos time) {
  std::vector<Nanos> taken;
  while (const auto call = queue.take_older_than(time)) taken.push_back(call->since);
  std::ranges::sort(taken);
  return taken;
}

TEST(CallQueue, I1_AgreesWithAModel) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const uint64_t keys = 1 + random.below(32);
    const auto stale_after = static_cast<Nanos>(random.below(100));
    CallQueue queue;
    Model model;
    for (Nanos now = 0; now < 1000; ++now) {
      const bool is_filling = now / 100 % 2 == 0;
      if (random.one_in(32)) {
        const Nanos time = now - static_cast<Nanos>(random.below(200));
        ASSERT_EQ(take_all_older_than(queue, time), model.take_all_older_than(time));
      } else if (model.empty() || random.one_in(4) != is_filling) {
        const uint64_t key = random.below(keys);
        const bool is_insert = random.one_in(2);
        queue.push({.since = now, .key = key}, is_insert);
        model.push(now, key, is_insert);
      } else {
        const bool inserts_may_leave = !queue.has_others() || !random.one_in(4);
        ASSERT_EQ(queue.take_next(now - stale_after, inserts_may_leave).since,
                  model.take_next(now - stale_after, inserts_may_leave));
      }
      ASSERT_EQ(queue.empty(), model.empty());
      ASSERT_EQ(queue.inserts(), model.inserts());
    }
  }
}

}  // namespace
}  // namespace farlist
