#include "batch/batch_plan.h"

#include <gmock/gmock.h>

namespace farlist {
namespace {

using Entries = std::vector<std::optional<Entry>>;

constexpr List kAsks{1, 1};
constexpr List kBids{2, 1};
constexpr Key kOld{10, 1, 7};
constexpr Key kNew{11, 2, 7};

Result<Batched> apply(const std::vector<BatchStep>& steps, Entries& entries) {
  return BatchPlan::of(steps).value().apply(entries);
}

TEST(BatchPlan, LaterStepFindsWhatAnEarlierOneHasLeft) {
  Entries entries{Entry{kOld, 100, 3}, std::nullopt};
  EXPECT_EQ(apply({BatchStep::move(kAsks, kOld, 11, 2), BatchStep::replace(kAsks, kNew, 100, 40)},
                  entries),
            (Batched{.value = 100}));
  EXPECT_EQ(entries, (Entries{std::nullopt, Entry{kNew, 40, 3}}));
}

TEST(BatchPlan, StepThatIsAtOddsWithAnEarlierOneIsRefused) {
  const BatchStep insert = BatchStep::insert(kAsks, kOld, 5);
  const auto on_nothing = [](const std::vector<BatchStep>& steps) {
    Entries entries(1);
    return apply(steps, entries).value();
  };
  EXPECT_EQ(on_nothing({insert, insert}), (Batched{Batched::kExists, 1}));
  EXPECT_EQ(on_nothing({insert, BatchStep::cancel(kAsks, kOld, 6)}),
            (Batched{Batched::kDiffers, 1, 5}));
  EXPECT_EQ(on_nothing({insert, BatchStep::move(kAsks, kOld, 10, 1)}),
            (Batched{Batched::kExists, 1}));
  EXPECT_EQ(on_nothing({insert, BatchStep::cancel(kAsks, kOld), BatchStep::cancel(kAsks, kOld)}),
            (Batched{Batched::kAbsent, 2}));
}

TEST(BatchPlan, OneKeyOfTwoListsIsTwoKeys) {
  const std::vector steps{BatchStep::cancel(kAsks, kOld), BatchStep::insert(kBids, kOld, 5, 9)};
  const BatchPlan plan = BatchPlan::of(steps).value();
  EXPECT_THAT(plan.keys(),
              testing::ElementsAre(testing::FieldsAre(kAsks, kOld, true, false, Pointer()),
                                   testing::FieldsAre(kBids, kOld, false, true, Pointer())));
}

TEST(BatchPlan, KeyThatStaysKeepsItsAccount) {
  const auto reinsert_for = [](uint32_t account) {
    Entries entries{Entry{kOld, 100, 3}};
    return apply({BatchStep::cancel(kAsks, kOld), BatchStep::insert(kAsks, kOld, 5, account)},
                 entries);
  };
  EXPECT_TRUE(reinsert_for(3).value().done());
  EXPECT_EQ(reinsert_for(4).error(), Error::kInvalid);
}

TEST(BatchPlan, HasALimit) {
  std::vector steps(kMostBatchSteps, BatchStep::cancel(kAsks, kOld));
  EXPECT_TRUE(BatchPlan::of(steps));
  steps.push_back(steps.back());
  EXPECT_FALSE(BatchPlan::of(steps));
}

}  // namespace
}  // namespace farlist
