// On a quick link no call waits 50 ms for a machine that freezes. journal/waits-at-a-freeze.md
#include "sim/story.h"

namespace farlist::sim {
namespace {

class Freeze : public testing::Test {
 protected:
  Nanos now() { return world_.timeline().now(); }
  Nanos time_a_find() {
    const Nanos began = now();
    EXPECT_EQ(answer(story_.run(client_, client_.process().client().find(story_.list(), at(10)))),
              "ok");
    return now() - began;
  }
  void keep_finding(Nanos time) {
    for (const Nanos until = now() + time; now() < until;) time_a_find();
  }
  Site entrys_mirror() { return story_.placement(story_.slot_of(10)).mirror; }

  Story story_{{10}, {.machines = 5, .pages_per_home = 0, .regions = 80, .standbys = true}};
  World& world_ = story_.world();
  Caller& client_ = story_.new_client({.latency = 200 * kMicrosecond, .between_machines = true});
};

TEST_F(Freeze, R5_IsFailedOverInTimeJustAfterAHiccup) {
  keep_finding(3 * kSecond);
  Node& node = world_.node(entrys_mirror());
  node.busy_until = now() + 11 * kMillisecond;
  EXPECT_GT(time_a_find(), 10 * kMillisecond);
  world_.set_state(node.machine, Node::kFrozen);
  EXPECT_LT(time_a_find(), 35 * kMillisecond);
}

// Gives whether it was served.
Task<bool> ask(Memory& memory, Copy copy) {
  Batch batch(memory.batcher());
  batch.add(copy, kTimeless);
  const bool served = co_await batch.run();
  for (const Completion& failure : batch.failures()) memory.homes().learn(failure);
  co_return served;
}

// The node has stalled before, so this client would wait 600 ms for it.
TEST_F(Freeze, R5_ClientThatSeesAHomeLeaveTheSilentNodeStopsWaitingForIt) {
  Caller& patient = story_.new_puppet();
  Caller& other = story_.new_puppet();
  Memory& memory = patient.process().engine().memory();
  const Route route = world_.record(story_.slot_of(10).home());
  client_.process().crash();  // It would fail the home over too soon.
  world_.node(route.at.mirror).busy_until = now() + 300 * kMillisecond;
  ASSERT_FALSE(story_.run(patient, ask(memory, route.mirror())));
  world_.timeline().run_for(kSecond);
  ASSERT_TRUE(story_.run(patient, ask(memory, route.mirror())));

  world_.set_state(story_.machine(route.at.mirror), Node::kFrozen);
  const Nanos began = now();
  const auto waiting = story_.start(patient, ask(memory, route.mirror()));
  world_.timeline().run_for(20 * kMillisecond);
  Failover& failover = other.process().engine().memory().failover();
  ASSERT_TRUE(story_.run(other, failover.fail_over(route, route.primary())));
  ASSERT_FALSE(waiting->has_value());
  ASSERT_FALSE(story_.run(patient, ask(memory, route.primary())));
  story_.finish(waiting);
  EXPECT_LT(now() - began, 100 * kMillisecond);
}

// The home has moved since the client read the nodes' records, so its copy might be in a process
// that the client does not know. But the one that it knows has only just answered.
TEST_F(Freeze, FailoverOfAHomeThatHasMovedDoesNotWaitForTheDirectory) {
  story_.new_client().process().engine().become_janitor();
  story_.lose_and_mend(entrys_mirror());
  ASSERT_TRUE(story_.run(client_, client_.process().engine().memory().homes().reload_nodes()));
  keep_finding(12 * kSecond);
  const uint64_t visits = stats(client_).directory_calls;
  world_.set_state(story_.machine(entrys_mirror()), Node::kFrozen);
  EXPECT_LT(time_a_find(), 35 * kMillisecond);
  EXPECT_EQ(stats(client_).directory_calls, visits);
}

}  // namespace
}  // namespace farlist::sim
