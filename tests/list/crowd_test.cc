#include "list/crowd/crowd.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>

namespace farlist {
namespace {

constexpr PriceLevel kLevel{List{3}, 7};
constexpr double kTick = 0x1p64;
constexpr uint64_t kNow = 1'800'000'000'000'000'000;
constexpr uint64_t kBeat = 20'000'000;
constexpr double kStride = kBeat * kTick;

// Gives the median of what `figure` makes of 101 counts, each after so many inserts.
double median(uint64_t inserts, const std::function<Key(uint64_t, Random&)>& key_of, double stride,
              const std::function<double(const Crowd&)>& figure) {
  Random random(1);
  std::vector<double> figures;
  for (int i = 0; i < 101; ++i) {
    Notice notice;
    for (uint64_t number = 0; number < inserts; ++number) {
      notice.guests[Notice::draw_place(random)] = Notice::guest_of(kLevel, key_of(number, random));
    }
    const auto crowd = Crowd::count(notice.guests_around(kLevel, key_of(inserts, random)), stride);
    figures.push_back(figure(crowd.value()));
  }
  std::ranges::sort(figures);
  return figures[50];
}

double in_a_beat(const Crowd& crowd) { return crowd.inserts_in(kStride); }

TEST(Crowd, IsCountedToAFactorOfTwoAtAnyHeatWithOrWithoutASpeed) {
  for (const double heat : {0.2, 3.0, 50.0, 800.0}) {
    const auto key_of = [&](uint64_t number, Random& random) {
      const auto due = static_cast<uint64_t>(static_cast<double>(number * kBeat) / heat);
      return Key{7, kNow + due - random.below(kBeat / 2), number};
    };
    for (const double stride : {kStride, 0.0}) {
      const double counted = median(8000, key_of, stride, in_a_beat);
      EXPECT_GT(counted, heat / 2) << stride;
      EXPECT_LT(counted, heat * 2) << stride;
    }
  }
}

TEST(Crowd, OfABacklogHasItsUsualDensityAndItsWholeWidth) {
  const auto key_of = [](uint64_t number, Random& random) {
    return Key{7, kNow + random.below(50 * kBeat), number};
  };
  const double counted = median(1000, key_of, kStride, in_a_beat);
  EXPECT_GT(counted, 20 / 3.0);
  EXPECT_LT(counted, 20 * 3.0);
  EXPECT_GT(median(1000, key_of, kStride, &Crowd::behind), 15 * kStride);
}

TEST(Crowd, OfOneTickIsSpreadOverItsIds) {
  constexpr uint64_t kIds = uint64_t{400} << 40;
  const auto key_of = [](uint64_t number, Random& random) {
    return Key{7, kNow + number / 500 * 5 * kBeat, random.below(kIds)};
  };
  // The first of a tick knows that from the last.
  for (const uint64_t inserts : {2000, 2250}) {
    const double counted =
        median(inserts, key_of, kStride, [](const Crowd& crowd) { return crowd.inserts_in(kIds); });
    EXPECT_GT(counted, 500 / 2);
    EXPECT_LT(counted, 500 * 2);
  }
}

TEST(Crowd, IsNotSeenInANoticeThatIsBlankOrOldOrOfAnotherLevel) {
  const Key key{7, kNow, 1};
  Notice notice;
  EXPECT_FALSE(Crowd::count(notice.guests_around(kLevel, key), kStride));
  notice.guests.fill(Notice::guest_of({List{4}, 7}, {7, kNow - 1, 0}));
  EXPECT_FALSE(Crowd::count(notice.guests_around(kLevel, key), kStride));
  notice.guests.fill(Notice::guest_of(kLevel, {7, kNow - 1000 * kBeat, 0}));
  EXPECT_FALSE(Crowd::count(notice.guests_around(kLevel, key), kStride));
}

TEST(Notice, TellsTheKeysStoneInTheFinestFanOrTheLastBeforeIt) {
  const Slices outer{{7, kNow >> 20 << 20, 0}, 64 + 20};
  const Slices inner = outer.filling(outer.key_of(5), 0).value();
  const Pointer in_outer = Pointer::to_stone(Pointer(1, 2, 0), 3);
  const Pointer in_inner = Pointer::to_stone(Pointer(4, 5, 0), 0);
  Notice notice;
  notice.posts[1] = Notice::post_of(kLevel, in_inner, inner);
  notice.posts[2] = Notice::post_of(kLevel, in_outer, outer);
  const auto start_for = [&](const Key& key) {
    return Notice::start_for(kLevel, notice.posts, key);
  };
  EXPECT_FALSE(start_for(outer.key_of(2)));
  EXPECT_EQ(start_for(outer.key_of(3))->stone, in_outer);
  const Key within = key_at(7, offset_of(inner.key_of(9)) + inner.width() / 2);
  EXPECT_EQ(start_for(within)->stone, Pointer::to_stone(in_inner, 9));
  EXPECT_EQ(start_for(outer.key_of(6))->stone, Pointer::to_stone(in_outer, 6));
  EXPECT_EQ(start_for(outer.end())->stone, Pointer::to_stone(in_outer, Slices::kLast));
  EXPECT_EQ(start_for(outer.end())->slices_beyond, 1U);
  EXPECT_FALSE(Notice::start_for({List{4}, 7}, notice.posts, within));
}

TEST(Notice, OldFanOverIdsHidesNoFanThatHasTheKey) {
  const Slices spine{{7, kNow >> 20 << 20, 0}, 64 + 20};
  const Pointer first = Pointer::to_stone(Pointer(1, 2, 0), 0);
  Notice notice;
  notice.posts[0] = Notice::post_of(kLevel, first, spine);
  notice.posts[1] = Notice::post_of(kLevel, Pointer::to_stone(Pointer(4, 5, 0), 0), {{7, 5, 0}, 0});
  EXPECT_EQ(Notice::start_for(kLevel, notice.posts, {7, kNow, 9000})->stone, first);
}

// Anybody may have written anything there.
TEST(Crowd, OfAnyNoticeHasLengthsThatAreFinite) {
  Random random(1);
  const auto any = [&] { return random.next() >> random.below(64); };
  for (int i = 0; i < 100'000; ++i) {
    Notice notice;
    for (Notice::Pair& guest : notice.guests) {
      if (random.one_in(2)) guest = Notice::guest_of(kLevel, {7, any() % (i % 7 + 1), any()});
    }
    const double stride = random.one_in(2) ? 0 : std::ldexp(1, static_cast<int>(random.below(100)));
    const auto crowd = Crowd::count(notice.guests_around(kLevel, {7, any() % 3, any()}), stride);
    if (!crowd) continue;
    ASSERT_TRUE(std::isfinite(crowd->density + crowd->behind + crowd->ahead + crowd->stride));
    ASSERT_GE(crowd->density, 0);
    ASSERT_GT(crowd->stride, 0);
  }
}

}  // namespace
}  // namespace farlist
