// How victims are batched. Unlinking them needs a cluster, and is tested in tests/sim.
#include "list/core/unlinker.h"

#include <gmock/gmock.h>

namespace farlist {
namespace {

using Prices = std::vector<std::vector<int64_t>>;

// An entry, in the slot with the number of its price, that was marked in `era` and leads to `next`.
Unlinker::Victim victim(uint32_t price, uint32_t next, Era era = 1) {
  const Link link = Link().pointing_to(Pointer(0, next, 1), Link::kAnonymous);
  return {{.link = link, .key = {price, 0, 0}, .self = Pointer(0, price, 1)}, era};
}

Prices runs_of(std::vector<Unlinker::Victim> victims) {
  Prices runs;
  for (const Unlinker::Run& run : Unlinker::split_into_runs(std::move(victims))) {
    runs.emplace_back();
    for (const Unlinker::Victim& one : run) runs.back().push_back(one.slot.key.price);
  }
  return runs;
}

TEST(UnlinkerRuns, AdjacentVictimsFormOneRunInWhateverOrderTheyWereMarked) {
  EXPECT_EQ(runs_of({victim(30, 40), victim(10, 20), victim(20, 30)}), (Prices{{10, 20, 30}}));
}

TEST(UnlinkerRuns, AnEntryInBetweenEndsARun) {
  EXPECT_EQ(runs_of({victim(10, 20), victim(20, 25), victim(30, 40)}), (Prices{{10, 20}, {30}}));
}

TEST(UnlinkerRuns, LinkToAnEarlierUseOfTheSameSlotEndsARun) {
  Unlinker::Victim in_reused_slot = victim(20, 30);
  in_reused_slot.slot.self = Pointer(0, 20, 2);
  EXPECT_EQ(runs_of({victim(10, 20), in_reused_slot}), (Prices{{10}, {20}}));
}

TEST(UnlinkerRuns, ErasSoFarApartThatAGenerationMayHaveWrappedEndARun) {
  EXPECT_EQ(runs_of({victim(10, 20, 5), victim(20, 30, 1)}), (Prices{{10, 20}}));
  EXPECT_EQ(runs_of({victim(10, 20, 1), victim(20, 30, 1 + Pointer::kGenerations)}),
            (Prices{{10}, {20}}));
}

}  // namespace
}  // namespace farlist
