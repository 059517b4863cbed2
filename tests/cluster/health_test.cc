#include "status/health.h"

#include <algorithm>

#include <gtest/gtest.h>

namespace farlist {
namespace {

TEST(Health, AlarmsThatEtcdDoesNotTellAreNotTakenForNone) {
  const auto are_missed = [](const EtcdStatus& etcd) {
    const std::vector<Problem> problems = find_problems({ClusterStatus(), etcd});
    return std::ranges::count(problems, "etcd_alarms_unknown", &Problem::code) == 1;
  };
  EXPECT_TRUE(are_missed({{{"a:1", {}}}, std::nullopt}));
  EXPECT_FALSE(are_missed({{{"a:1", {}}}, std::set<std::string>()}));
  EXPECT_FALSE(are_missed({{{"a:1", failure("it is down")}}, std::nullopt}));
}

TEST(Health, EtcdOfTwoMembersHasNoVoteToSpare) {
  const EtcdStatus etcd{{{"a:1", {}}, {"b:1", {}}}};
  EXPECT_TRUE(etcd.has_no_vote_to_spare());
  EXPECT_EQ(std::ranges::count(find_problems({ClusterStatus(), etcd}), "no_vote_to_spare",
                               &Problem::code),
            1);
}

}  // namespace
}  // namespace farlist
