// A task that keeps making a call which fails at once must still let `poll` return (D4).
#include <gtest/gtest.h>

#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr size_t kCalls = 20;

// How many of the calls ended at the instant at which they were made. The simulated clock stands
// still during a turn.
template <typename MakeCall>
size_t ended_within_their_turns(Story& story, Caller& client, Error error, const MakeCall& make) {
  size_t count = 0;
  for (size_t i = 0; i < kCalls; ++i) {
    const Nanos began = story.world().timeline().now();
    EXPECT_EQ(answer(story.run(client, make(client.process().client()))), code(error));
    count += static_cast<size_t>(story.world().timeline().now() == began);
  }
  return count;
}

TEST(Turn, D4_EndsBeforeACallOnALostHomeDoes) {
  Story story({10});
  Caller& client = story.new_client();
  for (size_t machine = 0; machine < story.world().machines(); ++machine) {
    story.world().set_state(machine, Node::kDead);
  }
  EXPECT_EQ(story.insert(client, 5), "lost");
  const auto first = [&](AsyncClient& async) { return async.first(story.list()); };
  const auto names = [](AsyncClient& async) { return async.names(); };
  EXPECT_EQ(ended_within_their_turns(story, client, Error::kLost, first), 0U);
  EXPECT_EQ(ended_within_their_turns(story, client, Error::kLost, names), 0U);
}

TEST(Turn, D4_EndsBeforeAMalformedCallDoes) {
  Story story({10});
  Caller& client = story.new_client();
  const auto open = [](AsyncClient& async) { return async.open("no/name"); };
  const auto first = [](AsyncClient& async) { return async.first(List{UINT32_MAX}); };
  EXPECT_EQ(ended_within_their_turns(story, client, Error::kInvalid, open), 0U);
  EXPECT_EQ(ended_within_their_turns(story, client, Error::kNoSuchList, first), 0U);
}

}  // namespace
}  // namespace farlist::sim
