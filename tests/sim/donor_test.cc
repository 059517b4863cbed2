// Rule R12: a node that has been drained, or whose process has been superseded, is given no region,
// however old the plan to give it one.

#include "sim/story.h"

namespace farlist::sim {
namespace {

// A new machine has joined, and is the emptiest of all.
class Donors : public testing::Test {
 protected:
  Memory& memory(Caller& client) { return client.process().engine().memory(); }

  void drain() {
    newcomer_.info.draining = true;
    ++newcomer_.info.revision;
  }
  void supersede() {
    for (Node* old : world_.supersede(newcomer_.machine)) {
      world_.network().set_state(*old, Node::kUp);
    }
  }
  bool is_needed() {
    return std::ranges::any_of(world_.registry().placements(),
                               [this](const Placement& at) { return at.needs(spare_.site.node); });
  }
  // Gives the standby to the new machine, and does `deed` once the janitor has read its record.
  void renew_despite(const std::function<void()>& deed) {
    Caller& janitor = story_.new_puppet();
    const Cue last_look = [](const Access& access) {
      return Story::rekeying_to(FenceKey::kStandby)(access) && access.expected == access.desired;
    };
    story_.before(janitor, last_look, [&] {
      deed();
      return Fate::kDelivered;
    });
    story_.run(janitor, memory(janitor).failover().replace_standby(record_, spare_));
    story_.await_cues();
  }

  Story story_{{10, 30}};
  World& world_ = story_.world();
  Route record_ = world_.record(story_.slot_of(10).home());
  Node& newcomer_ = world_.add_node(world_.machines(), 2 * Shape().regions_per_node());
  Copy spare_{{newcomer_.info.id, 0}};
};

TEST_F(Donors, R12_ClientFromBeforeADrainRepairsElsewhere) {
  Caller& client = story_.new_puppet();
  drain();
  story_.kill(record_.at.primary);
  EXPECT_EQ(story_.insert(client, 20), "ok");
  EXPECT_FALSE(is_needed());
  EXPECT_NE(world_.registry().declined(), 0U);
}

TEST_F(Donors, R12_PlanFromBeforeADrainRenewsWithoutAStandby) {
  Caller& janitor = story_.new_puppet();
  drain();
  EXPECT_TRUE(story_.run(janitor, memory(janitor).failover().replace_standby(record_, spare_)));
  EXPECT_FALSE(is_needed());
}

TEST_F(Donors, R12_StandbyIsNotRecordedOnANodeThatIsDrainedAtTheLastMoment) {
  renew_despite([this] { drain(); });
  EXPECT_FALSE(is_needed());
  EXPECT_EQ(story_.insert(story_.new_client(), 20), "ok");
}

TEST_F(Donors, R12_StandbyIsNotRecordedInAProcessThatIsSupersededAtTheLastMoment) {
  renew_despite([this] { supersede(); });
  EXPECT_FALSE(is_needed());
  story_.await_tidiness();
}

}  // namespace
}  // namespace farlist::sim
