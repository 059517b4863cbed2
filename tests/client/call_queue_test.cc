#include "client/call_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <vector>

#include "base/random.h"

namespace farlist {
namespace {

// The same rules by searching one array. A call is known by the time at which it came.
class Model {
 public:
  bool empty() const { return calls_.empty(); }
  size_t inserts() const { return of_kind(true).size(); }
  void push(Nanos since, bool is_follower, bool is_insert) {
    calls_.insert(std::ranges::upper_bound(calls_, since, {}, &Call::since),
                  {since, is_follower, is_insert});
  }

  Nanos take_next(Nanos stale_before, bool inserts_may_leave) {
    const bool inserts_turn = of_kind(false).empty() || passed_over_ == 3;
    passed_over_ = inserts_turn ? 0 : passed_over_ + 1;
    const std::vector<Call> line =
        of_kind(inserts_turn && inserts_may_leave && !of_kind(true).empty());
    const auto oldest = std::ranges::find(line, false, &Call::is_follower);
    if (oldest == line.end() || oldest->since >= stale_before) return take(line.front());
    const auto follower = std::ranges::find(line, true, &Call::is_follower);
    return take(follower != line.end() ? *follower : line.back());
  }

  std::vector<Nanos> take_all_older_than(Nanos time) {
    std::vector<Nanos> taken;
    while (!empty() && calls_.front().since < time) taken.push_back(take(calls_.front()));
    return taken;
  }

 private:
  struct Call {
    Nanos since;
    bool is_follower;
    bool is_insert;
  };

  std::vector<Call> of_kind(bool is_insert) const {
    std::vector<Call> line = calls_;
    std::erase_if(line, [&](const Call& call) { return call.is_insert != is_insert; });
    return line;
  }
  Nanos take(Call chosen) {
    calls_.erase(std::ranges::find(calls_, chosen.since, &Call::since));
    return chosen.since;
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

TEST(CallQueue, AgreesWithAModel) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const uint64_t follower_odds = 1 + random.below(32);
    std::set<Nanos> used;  // So that no two calls have the same time.
    const auto stale_after = static_cast<Nanos>(random.below(100));
    CallQueue queue;
    Model model;
    for (Nanos now = 0; now < 1000; ++now) {
      const bool is_filling = now / 100 % 2 == 0;
      if (random.one_in(32)) {
        const Nanos time = now - static_cast<Nanos>(random.below(200));
        ASSERT_EQ(take_all_older_than(queue, time), model.take_all_older_than(time));
      } else if (model.empty() || random.one_in(4) != is_filling) {
        const bool is_follower = random.one_in(follower_odds);
        const bool is_insert = random.one_in(2);
        Nanos since = is_follower ? now - static_cast<Nanos>(random.below(100)) : now;
        while (!used.insert(since).second) --since;
        if (is_follower) queue.push_follower({.since = since}, is_insert);
        if (!is_follower) queue.push({.since = since}, is_insert);
        model.push(since, is_follower, is_insert);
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
