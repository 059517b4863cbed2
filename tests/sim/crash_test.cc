// A client crashes before its first message, in the next story before its second, and so on.
#include "sim/story.h"

namespace farlist::sim {
namespace {

using Outcomes = std::set<std::vector<uint64_t>>;
using Update = std::function<void(Story&, Caller&)>;

// Returns the values of each list that the survivors found.
Outcomes crash_at_every_step(const Update& update) {
  Outcomes outcomes;
  for (int messages = 0;; ++messages) {
    Story story({10, 20, 30}, Shape());
    Caller& victim = story.new_client();
    story.world().meddler = [&, left = messages](Process& process, NodeId, auto) mutable {
      if (&process == &victim.process() && left-- == 0) process.crash();
      return Fate::kDelivered;
    };
    update(story, victim);
    story.world().timeline().run_for(100 * kMillisecond);

    // Both neighbours can be changed at once, with no timeout to wait for.
    Caller& survivor = story.new_client();
    const Nanos began = story.world().timeline().now();
    EXPECT_EQ(story.insert(survivor, 19), "ok");
    EXPECT_EQ(story.insert(survivor, 26), "ok");
    EXPECT_LT(story.world().timeline().now() - began, 5 * kMillisecond);

    story.await_tidiness();
    std::vector<uint64_t> values;
    const std::vector<Entry> entries = story.run(survivor, survivor.walk(story.list())).value();
    for (const Entry& entry : entries) values.push_back(entry.value);
    outcomes.insert(values);
    if (!victim.process().crashed()) return outcomes;
  }
}

TEST(Crash, MidInsertLeavesTheEntryWhollyPresentOrAbsentAndLeaksNothing) {
  const auto insert = [](Story& story, Caller& client) {
    story.start(client, client.insert(story.list(), at(25), 25));
  };
  EXPECT_EQ(crash_at_every_step(insert),
            (Outcomes{{10, 19, 20, 26, 30}, {10, 19, 20, 25, 26, 30}}));
}

TEST(Crash, MidCancelLeavesTheEntryWhollyPresentOrAbsentAndLeaksNothing) {
  const auto cancel = [](Story& story, Caller& client) {
    story.start(client, client.cancel(story.list(), at(20)));
  };
  EXPECT_EQ(crash_at_every_step(cancel), (Outcomes{{10, 19, 20, 26, 30}, {10, 19, 26, 30}}));
}

TEST(Crash, MidReplaceLeavesTheOldValueOrTheNewAndLeaksNothing) {
  const auto replace = [](Story& story, Caller& client) {
    story.start(client, client.replace(story.list(), at(20), 20, 21));
  };
  EXPECT_EQ(crash_at_every_step(replace), (Outcomes{{10, 19, 20, 26, 30}, {10, 19, 21, 26, 30}}));
}

TEST(Crash, MidCreateLeaksNothing) {
  const auto create = [](Story& story, Caller& client) {
    story.start(client, client.create("new"));
  };
  EXPECT_EQ(crash_at_every_step(create), (Outcomes{{10, 19, 20, 26, 30}}));
}

}  // namespace
}  // namespace farlist::sim
