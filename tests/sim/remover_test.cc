// How a removal signs its mark without a slot: rules K2, K3 and K6.
#include "sim/story.h"

namespace farlist::sim {
namespace {

Prices odd_prices() {
  Prices prices(40);
  for (size_t i = 0; i < prices.size(); ++i) prices[i] = static_cast<int64_t>(2 * i + 1);
  return prices;
}

// The owner has inserted 20 long ago, into a list with an index. The stranger has its handle.
class Removing : public testing::Test {
 protected:
  Removing() {
    handle_ = story_.run(owner_, owner_.insert(list_, at(20), 20)).value();
    story_.run(owner_, owner_.settle());
    story_.pass_eras(2 * kLag);
    for (Caller* client : {&owner_, &stranger_, &rival_}) {
      client->ask_for_doubts();
      EXPECT_TRUE(story_.run(*client, client->find(list_, at(20))));
    }
  }

  Link link() { return story_.on_primary(slot_of(handle_)).link; }
  static Cue marking(const Cue& copy, Link::Mark mark) {
    return
        [=](const Access& access) { return copy(access) && Link(access.desired).mark() == mark; };
  }

  // Gives its round trips, and asserts that it neither reads the index nor claims a slot.
  uint32_t cancel_directly(Caller& client, const Handle& handle) {
    EXPECT_TRUE(story_.run(client, client.find(list_, at(21))));  // It learns the era.
    story_.run(client, client.settle());
    const Geometry& geometry = story_.world().geometry();
    bool is_marked = false;
    story_.world().meddler = [&](Process&, NodeId, auto message) {
      EXPECT_FALSE(!is_marked && any_access(message, [&](const Access& access) {
        return geometry.pages().has(access.offset() / Geometry::kPageBytes) ||
               (access.is_cas() && access.at_slot_word(geometry, Slot::kClaimWord));
      }));
      is_marked |= link().marked() || any_access(message, [](const Access& access) {
                     return access.is_cas() && Link(access.desired).marked();
                   });
      return Fate::kDelivered;
    };
    const uint64_t before = stats(client).round_trips;
    EXPECT_EQ(answer(story_.run(client, client.cancel(handle))), "ok");
    story_.world().meddler = [](Process&, NodeId, auto) { return Fate::kDelivered; };
    return stats(client).round_trips - before;
  }

  // Its mark of that kind meets this fate, and the client is cut off until the call has ended.
  void leave_in_doubt(Caller& client, Link::Mark mark, Fate fate) {
    story_.befall(client, marking(story_.link_on_mirror(), mark), fate);
    // One that has often been overtaken sends its CAS to the mirror first (V4).
    if (mark != Link::kAnonymous)
      story_.befall(client, marking(story_.link_on_primary(), mark), fate);
    const auto cancelled = story_.start(client, client.cancel(handle_));
    story_.await_cues();
    client.process().mute.set();
    ASSERT_EQ(answer(story_.finish(cancelled)), "unknown");
    client.process().mute.reset();
  }

  // As rivals would that reserve just before each of the client's marks, and never mark.
  void overtake(Caller& client, int times) {
    story_.before(client, marking(story_.link_on_mirror(), Link::kReserved), [&, this, times] {
      story_.forge(link_of(slot_of(handle_)), next_version(link().word()));
      if (times > 1) overtake(client, times - 1);
      return Fate::kDelivered;
    });
  }

  std::string_view verdict(Caller& client) {
    constexpr std::array<std::string_view, 3> kVerdicts{"done", "not_done", "forgotten"};
    return kVerdicts.at(story_.run(client, client.resolve()).value().verdict);
  }

  Story story_{odd_prices(), {.slots_per_home = 200}};
  const List list_ = story_.list();
  Caller& owner_ = story_.new_puppet();
  Caller& stranger_ = story_.new_puppet();
  Caller& rival_ = story_.new_puppet();
  Handle handle_;
};

TEST_F(Removing, OwnerReadsAndMarks) {
  EXPECT_EQ(cancel_directly(owner_, handle_), 2U);
  EXPECT_EQ(link().mark(), Link::kSigned);
  story_.await_tidiness();
}

TEST_F(Removing, OwnerNeedsNoHandleHoweverManyItHasInsertedSince) {
  for (int64_t price = 100; price < 400; ++price) ASSERT_EQ(story_.insert(owner_, price), "ok");
  story_.run(owner_, owner_.settle());
  EXPECT_EQ(cancel_directly(owner_, {.list = list_, .key = at(20)}), 2U);
}

TEST_F(Removing, StrangerReadsReservesAndMarks) {
  EXPECT_EQ(cancel_directly(stranger_, handle_), 3U);
  EXPECT_EQ(link().mark(), Link::kReserved);
  story_.await_tidiness();
}

TEST_F(Removing, K2_OwnerDoesNotTakeAStrangersMarkForItsOwn) {
  leave_in_doubt(owner_, Link::kSigned, Fate::kLost);
  leave_in_doubt(stranger_, Link::kReserved, Fate::kUnanswered);
  EXPECT_EQ(verdict(owner_), "not_done");
  EXPECT_EQ(verdict(stranger_), "done");
}

TEST_F(Removing, K2_StrangerDoesNotTakeAnothersMarkForItsOwn) {
  leave_in_doubt(stranger_, Link::kReserved, Fate::kLost);
  leave_in_doubt(rival_, Link::kReserved, Fate::kUnanswered);
  EXPECT_EQ(verdict(stranger_), "not_done");
  EXPECT_EQ(verdict(rival_), "done");
}

// By then the client has no CAS to shut out, so the link still has the same version.
TEST_F(Removing, K2_OwnerHasItsRightOnlyOnce) {
  leave_in_doubt(owner_, Link::kSigned, Fate::kLost);
  for (int looks = 0; looks < 8 && owner_.process().engine().doubts().size() != 0; ++looks) {
    story_.pass_eras(3 * kLag);
    ASSERT_TRUE(story_.run(owner_, owner_.find(list_, at(21))));
    story_.run(owner_, owner_.settle());
  }
  ASSERT_EQ(owner_.process().engine().doubts().size(), 0U);
  ASSERT_EQ(answer(story_.run(owner_, owner_.cancel(handle_))), "ok");
  EXPECT_EQ(link().mark(), Link::kReserved);
  EXPECT_EQ(verdict(owner_), "not_done");
}

TEST_F(Removing, K2_RightDoesNotPassToALaterEntryWithTheKey) {
  ASSERT_EQ(story_.cancel(rival_, 20), "ok");
  handle_ = story_.run(rival_, rival_.insert(list_, at(20), 21)).value();
  leave_in_doubt(rival_, Link::kSigned, Fate::kLost);
  ASSERT_EQ(story_.cancel(owner_, 20), "ok");
  EXPECT_EQ(link().mark(), Link::kReserved);
  EXPECT_EQ(verdict(rival_), "not_done");
}

// The repetition finds the very word that it wanted to write.
TEST_F(Removing, K2_UnansweredReservationIsNotReliedOn) {
  story_.befall(stranger_, story_.link_on_mirror(), Fate::kLost);
  story_.befall(stranger_, story_.link_on_primary(), Fate::kLost);
  const auto cancelled = story_.start(stranger_, stranger_.cancel(handle_));
  story_.await_cues();
  stranger_.process().pause();
  story_.befall(rival_, marking(story_.link_on_mirror(), Link::kReserved), Fate::kLost);
  story_.befall(rival_, marking(story_.link_on_primary(), Link::kReserved), Fate::kLost);
  const uint64_t version = link().version();
  story_.start(rival_, rival_.cancel(handle_));
  story_.await_cues();
  rival_.process().crash();
  stranger_.process().resume();
  EXPECT_EQ(answer(story_.finish(cancelled)), "ok");
  EXPECT_EQ(link().version(), version + 3);
}

TEST_F(Removing, ReservationOfAPausedClientHoldsUpNobody) {
  story_.befall(stranger_, marking(story_.link_on_mirror(), Link::kReserved), Fate::kHeld);
  story_.befall(stranger_, marking(story_.link_on_primary(), Link::kReserved), Fate::kHeld);
  const auto cancelled = story_.start(stranger_, stranger_.cancel(handle_));
  story_.await_cues();
  stranger_.process().pause();
  const uint64_t before = stats(rival_).round_trips;
  EXPECT_EQ(answer(story_.run(rival_, rival_.cancel(handle_))), "ok");
  EXPECT_EQ(stats(rival_).round_trips - before, 3U);
  story_.world().network().release();
  stranger_.process().resume();
  EXPECT_EQ(answer(story_.finish(cancelled)), "absent");
}

TEST_F(Removing, K2_OvertakenCallReservesAgain) {
  overtake(stranger_, 3);
  const uint64_t version = link().version();
  EXPECT_EQ(answer(story_.run(stranger_, stranger_.cancel(handle_))), "ok");
  EXPECT_EQ(link().mark(), Link::kReserved);
  EXPECT_EQ(link().version(), version + 3 * 2 + 2);
}

TEST_F(Removing, K3_CallThatIsAlwaysOvertakenStopsReserving) {
  overtake(stranger_, 8);
  EXPECT_EQ(answer(story_.run(stranger_, stranger_.cancel(handle_))), "ok");
  EXPECT_EQ(link().mark(), Link::kAnonymous);
}

TEST_F(Removing, K6_AnonymousMarkIsClaimedByNobody) {
  overtake(stranger_, 8);
  leave_in_doubt(stranger_, Link::kAnonymous, Fate::kLost);
  Caller& careless = story_.new_puppet();
  ASSERT_EQ(answer(story_.run(careless, careless.cancel(handle_))), "ok");
  careless.process().crash();
  EXPECT_EQ(verdict(stranger_), "forgotten");
}

TEST_F(Removing, K6_MarkIsNotClaimedIfTheVersionsMayHaveComeRound) {
  const Link before = link();
  leave_in_doubt(stranger_, Link::kReserved, Fate::kLost);
  const auto change_link_from = [&](uint64_t version) {
    story_.forge(link_of(slot_of(handle_)), Link(before.target()).word() | Version::of(version));
    Outcomes& outcomes = rival_.process().engine().calls().outcomes();
    Memory& memory = rival_.process().engine().memory();
    const Key key = at(20);  // The task refers to it.
    const auto raise = [&](Attempt attempt) {
      return outcomes.shut_out_late_changes(attempt, list_, key);
    };
    story_.pass_eras(kLag + 1);
    ASSERT_TRUE(story_.run(rival_, rival_.find(list_, at(20))));
    ASSERT_TRUE(story_.run(rival_, memory.try_once(Urgency::kNow, memory.homes().era(), raise)));
  };
  for (uint64_t segment = 1; segment <= 8; ++segment) {
    change_link_from(segment * Eras::kSegmentVersions - 1);
  }
  story_.forge(link_of(slot_of(handle_)), before.word());
  ASSERT_EQ(answer(story_.run(rival_, rival_.cancel(handle_))), "ok");
  rival_.process().crash();
  EXPECT_EQ(verdict(stranger_), "forgotten");
}

TEST_F(Removing, K6_MarkIsClaimedLongAfterwardsIfNoVersionsHaveComeRound) {
  leave_in_doubt(stranger_, Link::kReserved, Fate::kUnanswered);
  story_.pass_eras(20 * kLag);
  EXPECT_EQ(verdict(stranger_), "done");
}

}  // namespace
}  // namespace farlist::sim
