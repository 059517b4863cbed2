#include "client/key_order.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <list>
#include <set>

namespace farlist {
namespace {

using Access = KeyOrder::Access;
using Calls = std::list<KeyOrder::Place>;  // Oldest first.

bool follows_a_conflict(const Calls& calls, Calls::const_iterator call) {
  return std::any_of(calls.begin(), call, [&](const KeyOrder::Place& earlier) {
    return earlier.list == call->list && earlier.key == call->key;
  });
}

TEST(KeyOrder, O1_HoldsJustTheCallsThatFollowAConflict) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const uint64_t prices = 1 + random.below(seed);
    KeyOrder order;
    Calls calls;
    std::set<const KeyOrder::Place*> waiting;
    for (int step = 0; step < 600; ++step) {
      const bool is_filling = step / 150 % 2 == 0;
      if (calls.empty() || random.one_in(4) != is_filling) {
        calls.push_back({.key = {static_cast<int64_t>(random.below(prices)), 0, random.below(2)},
                         .list = {static_cast<uint32_t>(random.below(2))},
                         .access = static_cast<Access>(1 + random.below(2))});
        order.join(calls.back());
        if (calls.back().held) waiting.insert(&calls.back());
      } else {
        auto call = std::next(calls.begin(), static_cast<int64_t>(random.below(calls.size())));
        while (call->held) --call;
        if (const KeyOrder::Place* const next = order.leave(*call)) {
          EXPECT_EQ(waiting.erase(next), 1U);
        }
        calls.erase(call);
      }
      for (auto call = calls.cbegin(); call != calls.cend(); ++call) {
        ASSERT_EQ(call->held, follows_a_conflict(calls, call));
        ASSERT_EQ(call->held, waiting.contains(&*call));
      }
    }
  }
}

}  // namespace
}  // namespace farlist
