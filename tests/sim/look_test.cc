// `look`: rules Z13 and Z14.
#include "sim/story.h"

namespace farlist::sim {
namespace {

using testing::ElementsAre;

// The list has no index, so a look reads its entries one after another.
class Looks : public testing::Test {
 protected:
  auto start(Caller& client, size_t levels = 9) {
    return story_.start(client, client.process().client().look({&list_, 1}, levels));
  }
  Prices finish(const Story::Outcome<Result<Depths>>& look) {
    looker_.process().resume();
    const Depths depths = story_.finish(look).value();
    Prices prices;
    for (const Level& level : depths.at(0)) prices.push_back(level.price);
    return prices;
  }
  // It has passed 10 and 20, and has not yet read 50 and 60.
  auto stop_halfway() {
    story_.pause_before(looker_, Story::read_of(story_.slot_of(30)));
    const auto look = start(looker_);
    story_.await_cues();
    return look;
  }

  // The word of the stamp, as it was, stands for a write that has not come.
  void move_and_die_without_a_stamp(int64_t from, int64_t to) {
    const Address address = stamps::address_of(list_, story_.world().geometry());
    story_.crash_before(owner_, finishing());
    story_.start(owner_, owner_.move(list_, at(from), at(to)));
    story_.await_cues();
    story_.forge(address, 0);
  }
  Slot slot_at(const Access& access) {
    return story_.on_primary({access.key.home(), access.offset() / Geometry::kSlotBytes, 0});
  }
  Cue finishing() {
    return [this](const Access& access) {
      const Geometry& geometry = story_.world().geometry();
      const bool lifts = access.writes() && access.at_slot_word(geometry, Slot::kExtraWord) &&
                         FirstLink(access.desired).is_one();
      const bool marks = access.is_cas() && access.at_slot_word(geometry, Slot::kLinkWord) &&
                         Link(access.desired).marked();
      return (lifts || marks) && slot_at(access).claim.held() &&
             slot_at(access).owner.written_under(slot_at(access).claim) &&
             slot_at(access).is_conditional();
    };
  }
  Cue commit(const Cue& link) {
    return [this, link](const Access& access) {
      return link(access) && Link(access.desired).mark() == kCommitMark &&
             is_status(slot_at(access));
    };
  }

  Story story_{{10, 20, 30, 40, 50, 60}, {.slots_per_home = 128, .pages_per_home = 0}};
  List list_ = story_.list();
  Caller& looker_ = story_.new_puppet();
  Caller& owner_ = story_.new_puppet();
  Caller& rival_ = story_.new_puppet();
};

TEST_F(Looks, GivesTheFirstLevelsOfEachList) {
  AsyncClient& client = looker_.process().client();
  const std::array lists{story_.run(looker_, looker_.create("empty")).value(), list_};
  const Depths depths = story_.run(looker_, client.look(lists, 2)).value();
  EXPECT_EQ(depths, (Depths{{}, {{10, 10, 1}, {20, 20, 1}}}));
  EXPECT_EQ(answer(story_.run(looker_, client.look({}, 2))), "invalid");
}

TEST_F(Looks, PlainUpdatesDoNotMakeItReadAgain) {
  const auto look = stop_halfway();
  ASSERT_EQ(story_.insert(rival_, 5), "ok");
  ASSERT_EQ(story_.cancel(rival_, 60), "ok");
  EXPECT_THAT(finish(look), ElementsAre(10, 20, 30, 40, 50));
}

TEST_F(Looks, Z14_StampShowsAMoveToBehindIt) {
  const auto look = stop_halfway();
  ASSERT_TRUE(story_.run(owner_, owner_.move(list_, at(60), at(5))));
  story_.run(owner_, owner_.settle());
  EXPECT_THAT(finish(look), ElementsAre(5, 10, 20, 30, 40, 50));
}

TEST_F(Looks, Z14_StatusShowsAMoveThatHasLeftNoStamp) {
  const auto look = stop_halfway();
  move_and_die_without_a_stamp(10, 55);
  EXPECT_THAT(finish(look), ElementsAre(20, 30, 40, 50, 55, 60));
}

TEST_F(Looks, Z13_WriterStampsBeforeItFinishesAMember) {
  const auto look = stop_halfway();
  move_and_die_without_a_stamp(60, 5);
  ASSERT_EQ(story_.cancel(rival_, 60), "absent");
  EXPECT_THAT(finish(look), ElementsAre(5, 10, 20, 30, 40, 50));
}

TEST_F(Looks, Z14_BatchThatItHasSeenOpenMustStaySo) {
  story_.befall(owner_, commit(story_.link_on_mirror()), Fate::kHeld);
  story_.pause_after(owner_, commit(story_.link_on_primary()), Fate::kHeld);
  const auto moved = story_.start(owner_, owner_.move(list_, at(60), at(5)));
  story_.await_cues();
  story_.world().timeline().run_for(20 * Story::kLatency);
  EXPECT_THAT(finish(start(looker_)), ElementsAre(10, 20, 30, 40, 50, 60));

  const auto look = stop_halfway();
  story_.world().network().release();
  owner_.process().resume();
  ASSERT_TRUE(story_.finish(moved));
  story_.run(owner_, owner_.settle());
  EXPECT_THAT(finish(look), ElementsAre(5, 10, 20, 30, 40, 50));
}

TEST_F(Looks, SaysSoIfEachPassMeetsABatch) {
  Caller& distant =
      story_.new_client({.latency = 2 * kMillisecond, .deadline = 200 * kMillisecond});
  story_.new_client().process().engine().become_janitor();
  const auto look = start(distant);
  for (int64_t price = 100; !look->has_value(); ++price) {
    ASSERT_TRUE(
        story_.run(owner_, owner_.move(list_, at(price == 100 ? 60 : price - 1), at(price))));
    story_.world().timeline().run_for(10 * kMillisecond);
  }
  EXPECT_EQ(answer(**look), "unavailable");
}

}  // namespace
}  // namespace farlist::sim
