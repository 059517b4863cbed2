#include "directory/etcd_history.h"

#include <algorithm>
#include <array>

#include <gtest/gtest.h>

namespace farlist::etcd {
namespace {

Sighting head_at(uint64_t revision) {
  return {.etcd_id = 1, .revision = revision, .origin = 2, .written_in = 1, .count = revision};
}

// Members with old disks answer only once they have elected a leader, so they are most, and agree.
TEST(ChoiceOfAMember, TwoThatHaveGoneBackDoNotOutvoteTheTrueOne) {
  const Sighting old = head_at(54);
  const Sighting latest = head_at(77);
  std::array answers{old, old, latest};
  for (size_t turn = 0; turn < answers.size(); ++turn) {
    std::ranges::rotate(answers, answers.begin() + 1);
    EXPECT_EQ(answers.at(choose(answers, answers.size()).value()).revision, latest.revision);
  }
}

}  // namespace
}  // namespace farlist::etcd
