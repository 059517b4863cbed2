#include "list/spines.h"

#include <gtest/gtest.h>

namespace farlist {
namespace {

constexpr List kList{7};
constexpr Nanos kUntil = 1000;

Spines::Known spine_at(int64_t price, uint8_t log_ticks) {
  return {{{price, 0, 0}, static_cast<uint8_t>(64 + log_ticks), 1, Grain::kSpine},
          Pointer::to_stone(Pointer(1, static_cast<uint32_t>(price), 0), 0),
          kUntil};
}

class KnownSpines : public testing::Test {
 protected:
  KnownSpines() {
    spines_.remember(kList, spine_at(10, 2), 0);
    spines_.remember(kList, spine_at(20, 5), 0);
  }
  uint64_t ticks_of_a_rib(const Key& key, Nanos now = 0) const {
    return static_cast<uint64_t>(spines_.advise(kList, key, now).rib_width >> 64);
  }

  Spines spines_;
};

TEST_F(KnownSpines, LeadOnlyToKeysThatTheyCover) {
  EXPECT_EQ(spines_.advise(kList, {20, 100, 0}, 0).spine->fan, spine_at(20, 5).fan);
  EXPECT_EQ(spines_.advise(kList, {20, 1'000'000, 0}, 0).spine, nullptr);
  EXPECT_EQ(spines_.advise(List{8}, {20, 100, 0}, 0).spine, nullptr);
}

// A quiet price between two hot ones would otherwise get a spine, and then make others seem hot.
TEST_F(KnownSpines, MakeTheirOwnPricesHotAndThoseBetterThanTheHottest) {
  EXPECT_EQ(ticks_of_a_rib({20, 1'000'000, 0}), 32U);
  EXPECT_EQ(ticks_of_a_rib({9, 0, 0}), 4U);
  EXPECT_EQ(ticks_of_a_rib({15, 0, 0}), 0U);
  EXPECT_EQ(ticks_of_a_rib({21, 0, 0}), 0U);
}

TEST_F(KnownSpines, AreForgottenInTimeOrWhenTheyHaveGone) {
  EXPECT_EQ(ticks_of_a_rib({20, 0, 0}, kUntil + 1), 0U);
  spines_.forget(kList, spine_at(20, 5).fan);
  EXPECT_EQ(ticks_of_a_rib({20, 0, 0}), 0U);
}

}  // namespace
}  // namespace farlist
