// Cancels that go by what the client remembers of its insert.
#include "sim/story.h"

namespace farlist::sim {
namespace {

uint32_t round_trips_to_cancel(Story& story, Caller& client, int64_t price) {
  const uint64_t before = stats(client).round_trips;
  EXPECT_EQ(story.cancel(client, price), "ok");
  return stats(client).round_trips - before;
}

TEST(Shortcut, YoungEntryIsMarkedWithoutALook) {
  Story story({10, 30});
  Caller& owner = story.new_puppet();
  ASSERT_EQ(story.insert(owner, 20), "ok");
  story.run(owner, owner.process().client().settle());
  EXPECT_EQ(round_trips_to_cancel(story, owner, 20), 1U);
  EXPECT_EQ(story.walk(), (Prices{10, 30}));
}

TEST(Shortcut, LinkThatHasChangedCostsOneRoundTrip) {
  Story story({10, 30});
  Caller& owner = story.new_puppet();
  ASSERT_EQ(story.insert(owner, 20), "ok");
  story.run(owner, owner.process().client().settle());
  ASSERT_EQ(story.insert(story.new_puppet(), 25), "ok");
  EXPECT_EQ(round_trips_to_cancel(story, owner, 20), 2U);
  EXPECT_EQ(story.walk(), (Prices{10, 25, 30}));
}

TEST(Shortcut, EntryThatAnotherReplacedIsFoundByItsKey) {
  Story story({10, 30});
  Caller& owner = story.new_puppet();
  Caller& other = story.new_puppet();
  ASSERT_EQ(story.insert(owner, 20), "ok");
  ASSERT_EQ(answer(story.run(other, other.replace(story.list(), at(20), 20, 21))), "ok");
  EXPECT_EQ(story.cancel(owner, 20), "ok");
  EXPECT_EQ(story.walk(), (Prices{10, 30}));
}

TEST(Shortcut, HandleFromAReplaceSavesTheSearch) {
  Story story({10, 30});
  Caller& owner = story.new_puppet();
  ASSERT_EQ(story.insert(owner, 20), "ok");
  const Result<Replaced> replaced = story.run(owner, owner.replace(story.list(), at(20), 20, 21));
  ASSERT_EQ(answer(replaced), "ok");
  story.run(owner, owner.process().client().settle());
  const uint64_t before = stats(owner).round_trips;
  EXPECT_EQ(answer(story.run(owner, owner.cancel(replaced->handle))), "ok");
  EXPECT_EQ(stats(owner).round_trips - before, 2U);
  EXPECT_EQ(story.walk(), (Prices{10, 30}));
}

// H3. The slot's next user leads to the same entry, so its link is the very word remembered.
TEST(Shortcut, RememberedLinkIsChangedOnlyInTheEraOfTheInsert) {
  constexpr int64_t kLast = 1000;
  Story story({10, kLast});
  Caller& owner = story.new_puppet();
  Caller& other = story.new_puppet();
  const Handle handle = *story.run(owner, owner.insert(story.list(), at(20), 20));
  ASSERT_EQ(answer(story.run(other, other.cancel(handle))), "ok");
  story.run(other, other.process().client().settle());

  story.pass_eras(kLag / 2);
  ASSERT_EQ(answer(story.run(owner, owner.find(story.list(), at(10)))), "ok");  // Learns the era.
  story.pass_eras(kLag / 2 + 1);
  int64_t price = 20;
  for (Handle heir; heir.slot != handle.slot;) {
    ++price;
    heir = story.run(other, other.insert(story.list(), at(price), price)).value();
  }

  EXPECT_EQ(story.cancel(owner, 20), "absent");
  EXPECT_THAT(story.walk(), testing::Contains(price));
}

}  // namespace
}  // namespace farlist::sim
