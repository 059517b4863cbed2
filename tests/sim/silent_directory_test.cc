// A call does not wait for the directory once its home serves again, or could fail over (R17).

#include "sim/story.h"

namespace farlist::sim {
namespace {

enum class Outage : uint8_t { kHangs, kRefuses };

// The home's primary and its standby stall together, so its repair turns to the directory.
class SilentDirectory : public testing::TestWithParam<Outage> {
 protected:
  SilentDirectory() {
    for (int i = 0; i < 60; ++i) {  // Its timeout comes down.
      story_.walk(client_);
      timeline_.run_for(60 * kMillisecond);
    }
    world_.registry().down = true;
    if (GetParam() == Outage::kHangs) world_.registry().delay = 5 * kSecond;
    set(at_.primary, Node::kFrozen);
    set(at_.standby, Node::kFrozen);
    walk_ = story_.start(client_, client_.walk(story_.list()));
    timeline_.run_for(150 * kMillisecond);
  }

  void set(Site site, Node::State state) { world_.set_state(story_.machine(site), state); }
  Nanos rest_of_the_walk() {
    const Nanos began = timeline_.now();
    EXPECT_EQ(answer(story_.finish(walk_)), "ok");
    return timeline_.now() - began;
  }

  Story story_{{10}, {.pages_per_home = 0, .standbys = true}};
  World& world_ = story_.world();
  Timeline& timeline_ = world_.timeline();
  Placement at_ = world_.record(head_of(story_.list()).home()).at;
  Caller& client_ = story_.new_puppet();
  Story::Outcome<Result<std::vector<Entry>>> walk_;
};

TEST_P(SilentDirectory, R17_CallGoesOnWhenTheStallEnds) {
  set(at_.primary, Node::kUp);
  set(at_.standby, Node::kUp);
  EXPECT_LT(rest_of_the_walk(), 30 * kMillisecond);
}

TEST_P(SilentDirectory, R17_HomeFailsOverOnceItsStandbyAnswers) {
  set(at_.standby, Node::kUp);
  EXPECT_LT(rest_of_the_walk(), 90 * kMillisecond);
}

TEST_P(SilentDirectory, R17_HomeFailsOverThoughTheRepairOfAnEarlierStallStillWaits) {
  set(at_.primary, Node::kUp);
  set(at_.standby, Node::kUp);
  rest_of_the_walk();
  story_.kill(at_.primary);
  walk_ = story_.start(client_, client_.walk(story_.list()));
  EXPECT_LT(rest_of_the_walk(), 150 * kMillisecond);
}

INSTANTIATE_TEST_SUITE_P(, SilentDirectory, testing::Values(Outage::kHangs, Outage::kRefuses),
                         [](const auto& info) {
                           return info.param == Outage::kHangs ? "Hangs" : "Refuses";
                         });

}  // namespace
}  // namespace farlist::sim
