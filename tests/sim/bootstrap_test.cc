#include <gtest/gtest.h>

#include <array>
#include <set>

#include "sim/story.h"

namespace farlist::sim {
namespace {

TEST(Bootstrap, OutlastsNodesThatMissTheirFirstMessage) {
  World world(/*seed=*/1, {.machines = 5}, /*traced=*/false);
  std::set<NodeId> addressed = {0, 1};  // Two machines alone have too little memory.
  world.meddler = [&](Process& /*sender*/, NodeId node, std::span<const std::byte> /*message*/) {
    return addressed.insert(node).second ? Fate::kLost : Fate::kDelivered;
  };
  EXPECT_TRUE(world.found());
}

Task<> found_cluster(Engine& engine, std::optional<Result<void>>& outcome) {
  outcome = co_await engine.bootstrap();
}

TEST(Bootstrap, GoesOnForAsLongAsItsTriesMakeHomes) {
  World world(/*seed=*/1, {.regions = 60}, /*traced=*/false);
  for (size_t machine = 0; machine < 3; ++machine) world.add_node(machine);
  // Each home but the first has to be tried twice, since a message of its first try is lost.
  std::set<size_t> hindered = {0};
  world.meddler = [&](Process& /*sender*/, NodeId /*node*/, std::span<const std::byte> message) {
    const bool reserves = any_access(message, Story::rekeying_to(FenceKey::kReserved));
    return reserves && hindered.insert(world.homes()).second ? Fate::kLost : Fate::kDelivered;
  };
  Process& founder = world.add_process({.latency = Story::kLatency});
  std::optional<Result<void>> outcome;
  founder.spawn(found_cluster(founder.engine(), outcome));
  ASSERT_TRUE(world.timeline().run_until([&] { return outcome.has_value(); }, 60 * kSecond));
  EXPECT_EQ(answer(*outcome), "ok");
  EXPECT_GT(hindered.size(), 11U);  // More than ten tries have failed.
}

TEST(Bootstrap, GoesOnAfterARivalHasMadeAHome) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    World world(seed, {.regions = 60}, /*traced=*/false);
    for (size_t machine = 0; machine < 3; ++machine) world.add_node(machine);
    std::array<std::optional<Result<void>>, 2> outcomes;
    for (auto& outcome : outcomes) {
      Process& founder = world.add_process({.latency = Story::kLatency});
      founder.spawn(found_cluster(founder.engine(), outcome));
    }
    const auto ended = [&] { return outcomes[0].has_value() && outcomes[1].has_value(); };
    ASSERT_TRUE(world.timeline().run_until(ended, 60 * kSecond));
    for (const auto& outcome : outcomes) EXPECT_EQ(answer(*outcome), "ok") << seed;
  }
}

TEST(Catalogue, ListsThatAreMadeOneAfterAnotherLiveInDifferentHomes) {
  Story story({}, {.slots_per_home = 256});
  Caller& client = story.new_client();
  std::set<HomeId> homes;
  for (size_t i = 0; i < story.world().homes(); ++i) {
    homes.insert(head_of(story.run(client, client.create(fmt::format("l{}", i))).value()).home());
  }
  EXPECT_EQ(homes.size(), story.world().homes());
}

TEST(Catalogue, NumberedListsThatAreMadeByAClientEachLiveOnDifferentNodes) {
  Story story({}, {.machines = 4, .slots_per_home = 256, .regions = 80});
  std::set<NodeId> nodes;
  for (size_t i = 0; i < 4; ++i) {
    Caller& client = story.new_client();
    const List list = story.run(client, client.create(fmt::format("l{}", i))).value();
    nodes.insert(story.placement(head_of(list)).primary.node);
  }
  EXPECT_EQ(nodes.size(), 4U);
}

}  // namespace
}  // namespace farlist::sim
