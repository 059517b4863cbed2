#include "tunnel/scene.h"

#include <gmock/gmock.h>

namespace farlist::tunnel {
namespace {

using testing::HasSubstr;

const std::string kHarlow = WORKLOADS "/harlow.toml";

TEST(Scene, BusiestListKeepsItsTrueRateAndAllGateways) {
  const floor::Workload workload = load_scene({.path = kHarlow, .busiest = 1}, {}).value();
  EXPECT_EQ(workload.books.instruments * workload.books.sides, 1U);
  EXPECT_EQ(workload.gateways.count, 400U);
  EXPECT_NEAR(workload.gateways.rate, 109'956, 1);  // 2M over twice the 5,000th harmonic number.
  EXPECT_EQ(workload.checkers.count, 33U);
  EXPECT_EQ(workload.cluster.nodes, 64U);
}

TEST(Scene, ShareKeepsEveryListAndSomeOfTheMachines) {
  const floor::Workload workload = load_scene({.path = kHarlow, .share = 0.32}, {}).value();
  EXPECT_EQ(workload.books.instruments, 5000U);
  EXPECT_EQ(workload.cluster.nodes, 64U);
  EXPECT_EQ(workload.gateways.count, 128U);
  EXPECT_DOUBLE_EQ(workload.gateways.rate, 640'000);
  EXPECT_EQ(workload.checkers.count, 192U);
  EXPECT_DOUBLE_EQ(workload.checkers.rate, 3'200'000);
}

TEST(Scene, OverridesTakeThePlaceOfThePresets) {
  const Scene scene = {
      kHarlow, {"cluster.nodes=70", "cluster.memory_mib=8", "gateways.in_flight=9"}, 2};
  const floor::Workload workload = load_scene(scene, {}).value();
  EXPECT_EQ(workload.cluster.nodes, 70U);
  EXPECT_EQ(workload.cluster.memory_mib, 8U);
  EXPECT_EQ(workload.gateways.in_flight, 9U);
}

TEST(Scene, RefusesWhatItCouldOnlyGuessAt) {
  EXPECT_THAT(load_scene({.path = kHarlow, .busiest = 3}, {}).error(), HasSubstr("1 or even"));
  EXPECT_THAT(load_scene({.path = kHarlow, .busiest = 10'002}, {}).error(),
              HasSubstr("only 10000"));
  EXPECT_THAT(load_scene({.path = WORKLOADS "/faults.toml"}, {}).error(), HasSubstr("no faults"));
}

}  // namespace
}  // namespace farlist::tunnel
