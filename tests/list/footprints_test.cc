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
    EXPECT_EQ(geometry.board().end * kWordBytes, geometry.history());
    EXPECT_EQ(geometry.board().end + 1, geometry.stamps().first);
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

TEST(ChangeToken, HoldsOnlyInItsOwnHistory) {
  const ChangeToken token(Vantage{.era = 1000, .history = 7});
  EXPECT_EQ(token.era_beside({.era = 2000, .history = 7}), 1000U);
  EXPECT_EQ(token.era_beside({.era = 2000, .history = 8}), std::nullopt);
}

TEST(ChangeToken, DamageIsNotTakenForAnotherEraOrForLaterRoutes) {
  const uint64_t word = ChangeToken(Vantage{.era = 70'000, .routes = 5}).word();
  std::vector<uint64_t> damaged;
  for (int shift = 0; shift < 54; ++shift) {
    for (uint64_t by = 1; by < 1000; ++by) {
      damaged.insert(damaged.end(), {word + (by << shift), word - (by << shift)});
    }
  }
  for (int bit = 0; bit < 64; ++bit) damaged.push_back(word ^ uint64_t{1} << bit);
  for (uint64_t routes = 5; routes < 50; ++routes) {
    const auto holds = [&](uint64_t one) {
      return ChangeToken(one).era_beside({.era = 90'000, .routes = routes}).has_value();
    };
    EXPECT_EQ(std::ranges::count_if(damaged, holds), 0);
  }
}

}  // namespace
}  // namespace farlist
