#include "list/recent.h"

#include <gtest/gtest.h>

#include "list/tuning.h"

namespace farlist {
namespace {

Slot entry_in(List list, const Key& key, Claim claim = Claim().taken_in(1)) {
  return {.owner = Owner(list, Owner::kEntry, claim), .key = key, .claim = claim};
}

void add(RecentInserts& recent, List list, const Key& key) {
  recent.add(list, key, 1) = {entry_in(list, key), Pointer(), Link(), false, Pointer(), 0};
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

TEST(RecentInserts, GivesAnInsertOnceAndOnlyForItsOwnListAndKey) {
  constexpr List kList{0x1'0007};
  constexpr Key kKey{1, 2, 3};
  RecentInserts recent;
  add(recent, kList, kKey);
  for (uint32_t high = 2; high < 100; ++high) EXPECT_FALSE(recent.take({high << 16 | 7}, kKey));
  for (uint64_t id = 4; id < 100; ++id) EXPECT_FALSE(recent.take(kList, {1, 2, id}));
  EXPECT_TRUE(recent.take(kList, kKey));
  EXPECT_FALSE(recent.take(kList, kKey));
}

TEST(RecentInserts, GrowsUntilItKeepsMostOfTheLatest) {
  constexpr List kList{7};
  constexpr uint64_t kInserts = tuning::kMostRecentInserts;
  constexpr uint64_t kLatest = kInserts / 8;
  RecentInserts recent;
  for (uint64_t id = 0; id < kInserts; ++id) add(recent, kList, {100, 1000 * id, id});
  uint64_t kept = 0;
  for (uint64_t id = kInserts - kLatest; id < kInserts; ++id) {
    kept += recent.take(kList, {100, 1000 * id, id}) ? 1 : 0;
  }
  EXPECT_GT(kept, kLatest * 9 / 10);
}

}  // namespace
}  // namespace farlist
