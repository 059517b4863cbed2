// A doomed or dropped list means the same to every call (X1 to X3). lost_list_test.cc has X7.
#include "sim/story.h"

namespace farlist::sim {
namespace {

// The history knows of no drops, so these stories go past it.
class Doom : public testing::Test {
 protected:
  static constexpr int64_t kEntries = 100;

  Doom() {
    list_ = story_.run(holder_, client_.create("asks")).value();
    for (int64_t price = 1; price <= kEntries; ++price) {
      last_ = story_.run(holder_, client_.insert(list_, at(price), 1)).value();
    }
    story_.run(holder_, client_.settle());
  }

  template <typename T>
  std::string_view ask(Task<Result<T>> call) {
    return answer(story_.run(holder_, std::move(call)));
  }
  // As by a dropper that has died before it could raise the count of drops.
  void doom() {
    const Slot head = story_.on_primary(head_of(list_));
    story_.forge(head.address(), head.owner.as_doomed().word());
  }
  void drop() {
    Caller& dropper = story_.new_puppet();
    ASSERT_TRUE(story_.run(dropper, dropper.process().client().drop("asks")));
  }
  void expect_no_such_list(List list) {
    std::vector<Entry> entries;
    Handle handle = last_;
    handle.list = list;
    EXPECT_EQ(ask(client_.find(list, at(70))), "no_such_list");
    EXPECT_EQ(ask(client_.cancel(handle)), "no_such_list");
    EXPECT_EQ(ask(client_.cancel(list, at(71))), "no_such_list");
    EXPECT_EQ(ask(client_.remove(list, at(72))), "no_such_list");
    EXPECT_EQ(ask(client_.replace(list, at(73), 1, 2)), "no_such_list");
    EXPECT_EQ(ask(client_.insert(list, at(500), 1)), "no_such_list");
    EXPECT_EQ(ask(client_.take(list, 1000, 1)), "no_such_list");
    EXPECT_EQ(ask(client_.count(list)), "no_such_list");
    EXPECT_EQ(ask(client_.range(list, 80, 90, entries)), "no_such_list");
    EXPECT_EQ(ask(client_.scan(list, Key::min(), 0, entries)), "no_such_list");
    EXPECT_EQ(ask(client_.clear(list)), "no_such_list");
    EXPECT_TRUE(entries.empty());
  }

  Story story_{{}, {.slots_per_home = 64, .pages_per_home = 4}};
  Caller& holder_ = story_.new_puppet();
  AsyncClient& client_ = holder_.process().client();
  List list_;
  Handle last_;
};

TEST_F(Doom, X3_ClientThatHasBeenToldOfItGetsNoOtherAnswer) {
  doom();
  ASSERT_EQ(ask(client_.take(list_, 1000, 1)), "no_such_list");
  expect_no_such_list(list_);
}

TEST_F(Doom, X2_ListWithAnotherBirthIsRefusedThoughNoneWasEverDropped) {
  for (Era era = 0; era < 2 * Sightings::kEras; ++era) {
    story_.pass_eras(1);
    ASSERT_EQ(ask(client_.find(list_, at(70))), "ok");
  }
  expect_no_such_list({list_.id, list_.birth + 1});
  EXPECT_EQ(story_.run(holder_, client_.count(list_)), kEntries);
}

TEST_F(Doom, X1_ListInAHomeThatDoesNotExistIsRefused) {
  const auto home = static_cast<HomeId>(story_.world().homes() + 5);
  expect_no_such_list({Pointer(home, head_of(list_).index(), 0).block(), list_.birth});
}

TEST_F(Doom, X1_SameHeadHasAnotherBirthInAnotherCluster) {
  Engine& engine = holder_.process().engine();
  Catalogue of_another(engine.memory(), engine.slots(), engine.search(), engine.list(),
                       engine.calls(), engine.walker(), engine.dropper(), /*cluster_id=*/7);
  const auto create = [&](Attempt attempt) {
    return of_another.create(attempt, *Name::parse("bids"));
  };
  const List list =
      story_.run(holder_, engine.memory().retry(engine.memory().begin(), create)).value();
  Slot head = story_.on_primary(head_of(list));
  ASSERT_EQ(head.headed_list(), list);
  head.value = story_.on_primary(head_of(list_)).value;
  EXPECT_NE(head.headed_list(), list);
}

TEST_F(Doom, CursorThatHasReadAheadIsToldOfTheDrop) {
  std::vector<Entry> entries;
  std::deque<farlist::Cursor> cursors;
  for (const size_t limit : {1, 10, 70, 95, 99, 200}) {
    ASSERT_EQ(ask(client_.advance(cursors.emplace_back(farlist::Cursor{list_}), limit, entries)),
              "ok");
  }
  drop();
  for (farlist::Cursor& cursor : cursors)
    EXPECT_EQ(ask(client_.advance(cursor, 1, entries)), "no_such_list");
  expect_no_such_list(list_);
}

TEST_F(Doom, FullMemoryDoesNotHideTheDrop) {
  drop();
  story_.await_tidiness();
  Caller& filler = story_.new_client();
  for (int64_t price = 0; story_.insert(filler, price) != "full";) ++price;
  AsyncClient& client = filler.process().client();
  EXPECT_EQ(answer(story_.run(filler, client.insert(list_, at(1), 1))), "no_such_list");
}

TEST_F(Doom, ClearThatHasDoneAPartSaysSo) {
  // Its marks have won, and the walk that follows them meets the doom.
  story_.before(holder_, story_.link_on_mirror(), [this] {
    doom();
    return Fate::kDelivered;
  });
  EXPECT_EQ(ask(client_.clear(list_)), "unknown");
  EXPECT_EQ(ask(client_.clear(list_)), "no_such_list");
}

TEST_F(Doom, K1_InsertThatLandedBeforeItIsResolvedAsDone) {
  story_.befall(holder_, story_.link_on_mirror(), Fate::kUnanswered);
  story_.befall(holder_, story_.link_on_primary(), Fate::kUnanswered);
  Doubt doubt;
  const auto inserted = story_.start(holder_, client_.insert(list_, at(0), 1, nullptr, &doubt));
  story_.await_cues();
  holder_.process().mute.set();
  ASSERT_EQ(answer(story_.finish(inserted)), "unknown");
  holder_.process().mute.reset();
  doom();
  EXPECT_EQ(story_.run(holder_, client_.resolve(doubt)).value().verdict, Resolution::kDone);
}

// One list over many machines, of which the client cannot reach two.
class PartOutOfReach : public testing::Test {
 protected:
  static constexpr int64_t kEntries = 300;

  static Prices all_prices() {
    Prices prices;
    for (int64_t price = 1; price <= kEntries; ++price) prices.push_back(price);
    return prices;
  }
  NodeSet nodes_of(Pointer slot) {
    const Placement at = story_.placement(slot);
    return NodeSet().set(at.primary.node).set(at.mirror.node);
  }
  // The second of several entries in a row that share no node with the head.
  int64_t far_from_the_head() {
    int in_a_row = 0;
    for (int64_t price = 1;; ++price) {
      in_a_row = (nodes_of(story_.slot_of(price)) & nodes_of(head_)).none() ? in_a_row + 1 : 0;
      if (in_a_row == 3) return price - 1;
    }
  }

  Story story_{all_prices(), {.machines = 8, .slots_per_home = 64, .pages_per_home = 0}};
  Pointer head_ = head_of(story_.list());
  Caller& caller_ = story_.new_puppet();
  Process& process_ = caller_.process();
};

TEST_F(PartOutOfReach, DropLeavesTheListAsItIs) {
  process_.mute = nodes_of(story_.slot_of(far_from_the_head()));
  EXPECT_EQ(answer(story_.run(caller_, process_.engine().dropper().drop(story_.list()))),
            "unavailable");
  EXPECT_FALSE(story_.on_primary(head_).is_doomed());
  process_.mute.reset();
}

TEST_F(PartOutOfReach, WalkGoesOnWithoutTheHead) {
  const int64_t price = far_from_the_head();
  farlist::Cursor cursor{story_.list(), at(price)};
  std::vector<Entry> entries;
  ASSERT_EQ(answer(story_.run(caller_, process_.client().advance(cursor, 1, entries))), "ok");
  process_.mute = nodes_of(head_);
  EXPECT_EQ(answer(story_.run(caller_, process_.client().advance(cursor, 1, entries))), "ok");
  EXPECT_EQ(entries.back().key, at(price + 1));
  process_.mute.reset();
}

}  // namespace
}  // namespace farlist::sim
