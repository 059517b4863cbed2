#include "floor/workload/workload.h"

#include <filesystem>

#include <gmock/gmock.h>

namespace farlist::floor {
namespace {

using testing::HasSubstr;

constexpr std::string_view kLeast = R"(seconds = 0.5
[cluster]
nodes = 3
[books]
instruments = 2
[checkers]
count = 0
[gateways]
count = 1
)";

std::string refusal_of(std::string_view more, const std::vector<std::string>& overrides = {}) {
  const Answer<Workload> workload =
      parse_workload(std::string(kLeast) + std::string(more), "w.toml", overrides);
  return workload ? "accepted" : workload.error();
}

TEST(Workload, EveryOneInTheRepositoryLoads) {
  for (const auto& file : std::filesystem::directory_iterator(WORKLOADS)) {
    const Answer<Workload> workload = load_workload(file.path(), {});
    EXPECT_TRUE(workload) << workload.error();
  }
}

TEST(Workload, ARefusalNamesTheKeyAndTheLine) {
  EXPECT_THAT(refusal_of("rat = 5"), HasSubstr("w.toml, line 10: `gateways.rat` is not"));
  for (const std::string bad : {"1.5", "-0.1", "nan", "'half'", "true", "[1]"}) {
    EXPECT_THAT(refusal_of("\nfills = " + bad), HasSubstr("line 11: `gateways.fills` must be"));
  }
  for (const std::string bad : {"0", "1.5", "-1", "99999999999"}) {
    EXPECT_THAT(refusal_of("in_flight = " + bad), HasSubstr("line 10: `gateways.in_flight` must"));
  }
  EXPECT_THAT(refusal_of("rate ="), HasSubstr("line 10"));
  EXPECT_THAT(refusal_of("[extras]"), HasSubstr("line 10: `extras` is not"));
  EXPECT_THAT(refusal_of("[fault]"), HasSubstr("line 10: `fault` must be written [[fault]]"));
  EXPECT_THAT(refusal_of("[[fault]]\nkind = 'melt'"), HasSubstr("line 11: `fault.kind` must be"));
  EXPECT_THAT(refusal_of("[[fault]]\ncount = 2"), HasSubstr("line 11: `fault.count` is 2"));
  EXPECT_THAT(refusal_of("[[fault]]\ntarget = 'checker'"), HasSubstr("line 10: `fault.count`"));
}

TEST(Workload, ARequiredKeyIsMissed) {
  EXPECT_THAT(parse_workload("seconds = 1", "w.toml").error(),
              HasSubstr("w.toml, line 1: `cluster.nodes` is required"));
}

TEST(Workload, AnOverrideReplacesOneKey) {
  const Answer<Workload> workload = parse_workload(kLeast, "w", {"seed=9", "gateways.rate=1e3"});
  EXPECT_EQ(workload->seed, 9U);
  EXPECT_EQ(workload->gateways.rate, 1000);
  EXPECT_EQ(workload->gateways.count, 1U);
  EXPECT_THAT(refusal_of("", {"cluster.machines=4"}),
              HasSubstr("--set cluster.machines=4: `cluster.machines` must not exceed"));
}

}  // namespace
}  // namespace farlist::floor
