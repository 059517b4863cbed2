#include "list/core/recent.h"

#include <gtest/gtest.h>

#include "list/tuning.h"

namespace farlist {
namespace {

Slot entry_in(List list, const Key& key, Claim claim = Claim().taken_in(1)) {
  return {.owner = Owner(list, Owner::kEntry, claim), .key = key, .claim = claim};
}

// Each id has a slot of its own.
Slot add(OwnEntries& own, List list, const Key& key) {
  Slot entry = entry_in(list, key);
  entry.self = Pointer::to_block(key.id + 1, entry.claim.generation());
  own.add_recent(list, key, 1) = {entry, Pointer(), Link(entry.self), false, Pointer(), 0};
  return entry;
}

TEST(RecentInsert, KeepsEveryBitInOneCacheLine) {
  Random random(1);
  for (int i = 0; i < 10'000; ++i) {
    const List list{Pointer(random.next()).block()};
    const Key key{static_cast<int64_t>(random.next()), random.next(), random.next()};
    Slot entry = entry_in(list, key, Claim(random.next()));
    entry.self = Pointer(random.next());
    entry.set_link(Link(random.next()));
    const Pointer pred(random.next());
    const Link pred_link = Link(random.next()).pointing_to(entry.self);
    const Pointer leaf(random.next());
    const bool hinted = random.one_in(2);
    const auto cell = static_cast<uint8_t>(random.below(64));

    const RecentInsert insert(entry, pred, pred_link, hinted, leaf, cell);
    const Slot kept = insert.entry();
    ASSERT_EQ(kept.owner, entry.owner);
    ASSERT_EQ(kept.owner.list(), list);
    ASSERT_EQ(kept.key, key);
    ASSERT_EQ(kept.claim, entry.claim);
    ASSERT_EQ(kept.self, entry.self);
    ASSERT_EQ(kept.link, entry.link);
    ASSERT_TRUE(kept.decided());
    ASSERT_EQ(insert.pred(), pred);
    ASSERT_EQ(insert.pred_link, pred_link);
    ASSERT_EQ(insert.leaf(), leaf);
    ASSERT_EQ(insert.hinted != 0, hinted);
    ASSERT_EQ(uint64_t{insert.cell}, cell);
  }
}

TEST(OwnEntries, GivesAnInsertOnceAndOnlyForItsOwnListAndKey) {
  constexpr List kList{0x1'0007};
  constexpr Key kKey{1, 2, 3};
  OwnEntries recent;
  add(recent, kList, kKey);
  for (uint32_t high = 2; high < 100; ++high)
    EXPECT_FALSE(recent.take_recent({high << 16 | 7}, kKey, 0));
  for (uint64_t id = 4; id < 100; ++id) EXPECT_FALSE(recent.take_recent(kList, {1, 2, id}, 0));
  EXPECT_TRUE(recent.take_recent(kList, kKey, 0));
  EXPECT_FALSE(recent.take_recent(kList, kKey, 0));
}

TEST(OwnEntries, GrowsUntilItKeepsMostOfTheLatest) {
  constexpr List kList{7};
  constexpr uint64_t kInserts = tuning::kMostRecentInserts;
  constexpr uint64_t kLatest = kInserts / 8;
  OwnEntries recent;
  for (uint64_t id = 0; id < kInserts; ++id) add(recent, kList, {100, 1000 * id, id});
  uint64_t kept = 0;
  for (uint64_t id = kInserts - kLatest; id < kInserts; ++id) {
    kept += recent.take_recent(kList, {100, 1000 * id, id}, 0) ? 1 : 0;
  }
  EXPECT_GT(kept, kLatest * 9 / 10);
}

TEST(OwnEntries, KeepsNearlyAllRestingEntriesAndGivesEachRightOnce) {
  constexpr List kList{7};
  constexpr uint64_t kInserts = 10 * tuning::kMostRecentInserts;
  OwnEntries own;
  std::vector<Slot> entries;
  for (uint64_t id = 0; id < kInserts; ++id) entries.push_back(add(own, kList, {100, id, id}));
  uint64_t rights = 0;
  for (const Slot& entry : entries) {
    const std::optional<Held> found = own.find(kList, entry.key);
    const bool has_right = own.take_right(entry);
    ASSERT_EQ(has_right, found && found->pointer == entry.self);
    ASSERT_FALSE(own.take_right(entry));
    rights += has_right ? 1 : 0;
  }
  EXPECT_GT(rights, kInserts * 99 / 100);
}

TEST(OwnEntries, GivesNoRightToAnotherUseOfTheSlot) {
  OwnEntries own;
  Slot entry = add(own, {7}, {1, 2, 3});
  entry.claim = Claim(entry.claim.word() + 2);  // The same generation, in a later era.
  EXPECT_FALSE(own.take_right(entry));
}

}  // namespace
}  // namespace farlist
