#include <gtest/gtest.h>

#include <set>

#include "sim/world.h"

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

}  // namespace
}  // namespace farlist::sim
