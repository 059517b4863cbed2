#include <gtest/gtest.h>

#include "list/changes/known_lists.h"
#include "mirror/era_word.h"

namespace farlist {
namespace {

constexpr HomeId kHomes = 90;
constexpr uint32_t kCells = Geometry(512 << 10).footprints().size();

// Gives how many of 10,000 lists are named after so many have changed, each in one home.
size_t named_after(size_t changed, bool at_home) {
  Random random(1);
  std::vector<KnownLists::Named> lists;
  for (uint32_t i = 0; i < 10'000; ++i) {
    const Pointer head(i % kHomes, 2 + i / kHomes * 40 + random.below(40), 0);
    lists.push_back({std::to_string(100'000 + i), head.block()});
  }
  std::vector<std::vector<Era>> tables(kHomes, std::vector<Era>(kCells));
  for (size_t i = 0; i < changed; ++i) {
    const List list = List::of(lists[i].number);
    const HomeId home =
        (head_of(list).home() + (at_home ? 0 : 1 + random.below(kHomes - 1))) % kHomes;
    for (const uint32_t cell : Footprint::cells_of(list, home, kCells)) tables[home].at(cell) = 7;
  }
  KnownLists known(kCells);
  known.replace(lists, {});
  std::vector<bool> chosen(lists.size());
  size_t named = 0;
  for (HomeId home = 0; home < kHomes; ++home) named += known.choose(home, tables[home], 7, chosen);
  for (size_t i = 0; i < changed; ++i) EXPECT_TRUE(chosen[i]) << i;
  return named;
}

TEST(Footprints, NameEveryChangedListAndFewOthers) {
  for (const size_t changed : {3, 30, 300}) {
    EXPECT_LE(named_after(changed, true), 2 * changed + 3);
    EXPECT_LE(named_after(changed, false), 4 * changed + 3);
  }
}

TEST(Footprints, LieBetweenTheOtherNotesAndTheFans) {
  for (uint32_t bytes = kMinRegionBytes; bytes <= kMaxRegionBytes; bytes *= 2) {
    const Geometry geometry(bytes);
    EXPECT_GE(geometry.board().size(), geometry.footprints().size());
    EXPECT_EQ(geometry.board().end, geometry.stamps().first);
    EXPECT_EQ(geometry.stamps().end, geometry.footprints().first);
    EXPECT_NE(geometry.stamps().size(), 0U);
    EXPECT_EQ(geometry.footprints().end * kWordBytes, geometry.fans().first * Geometry::kPageBytes);
  }
}

TEST(ChangeToken, HoldsOnlyUnderTheSameRoutesAndHighBitsOfTheEra) {
  const ChangeToken token(Vantage{.era = 1000, .routes = 5});
  EXPECT_EQ(token.era_beside({.era = 2000, .routes = 5}), 1000U);
  EXPECT_EQ(token.era_beside({.era = 2000, .routes = 6}), std::nullopt);
  EXPECT_EQ(token.era_beside({.era = 2000 + EraWord::kLeap, .routes = 5}), std::nullopt);
  EXPECT_LE(token.word(), uint64_t{INT64_MAX});
}

}  // namespace
}  // namespace farlist
