#include "tunnel/tunnel.h"

#include <gmock/gmock.h>

#include "floor/report/report.h"
#include "tunnel/scene.h"

namespace farlist::tunnel {
namespace {

using floor::Report;

Report blow(const Settings& settings, const std::vector<std::string>& overrides = {}) {
  Scene scene = {WORKLOADS "/harlow.toml",
                 {"cluster.nodes=5", "cluster.memory_mib=8", "books.instruments=1",
                  "books.deepest=400", "gateways.count=6", "gateways.rate=600", "checkers.count=2",
                  "checkers.rate=2000", "warmup_seconds=0.5", "seconds=1"}};
  scene.overrides.insert(scene.overrides.end(), overrides.begin(), overrides.end());
  const Answer<floor::Results> results = run_tunnel(load_scene(scene, {}).value(), settings);
  EXPECT_TRUE(results) << results.error();
  return floor::make_report(results.value());
}

double longest_wait_ms(const Report& report, double from_s, double until_s) {
  double longest = 0;
  for (const Report& row : report["timeline"]) {
    if (row["at_s"] < from_s || row["at_s"] >= until_s) continue;
    longest = std::max(longest, row["max_us"].get<double>() / 1000);
  }
  return longest;
}

// Any use of an address, of a hash table's order or of the machine's clock would show here. The
// list is hot enough for fans, and for threads to be used.
TEST(Tunnel, OneSeedGivesOneReportOnAnyNumberOfThreads) {
  const std::vector<std::string> hot = {"books.sides=1", "gateways.count=20", "gateways.rate=8000"};
  const Report alone = blow({.threads = 1}, hot);
  EXPECT_GT(alone["clients"]["gateways"]["fans_laid"], 0);
  EXPECT_EQ(alone["check"]["violations"], 0);
  EXPECT_EQ(blow({.threads = 3}, hot), alone);
}

TEST(Tunnel, AnotherSeedGivesAnotherRun) {
  EXPECT_NE(blow({}, {"seed=1"})["updates"], blow({}, {"seed=2"})["updates"]);
}

TEST(Tunnel, RoundTripTakesAsLongAsWasAsked) {
  const Report report = blow({.weather = {.round_trip_ms = 10, .jitter = 0}});
  EXPECT_NEAR(report["fabric"]["round_trip_us"], 11'000, 1000);
  EXPECT_NEAR(report["updates"]["offered_per_s"], 600, 150);
  EXPECT_EQ(report["updates"]["errors"], 0);
  EXPECT_GT(report["walks"]["bytes_per_entry"], 32);
  EXPECT_GT(report["check"]["operations"], 1000);
  EXPECT_GT(report["check"]["walks_against_history"], 0);
  EXPECT_EQ(report["check"]["final_lists"], 2);
}

TEST(Tunnel, SlowMachinesAndNarrowLinksLengthenIt) {
  const auto round_trip = [](const Weather& weather) {
    return blow({.weather = weather})["fabric"]["round_trip_us"].get<double>();
  };
  const double usual = round_trip({});
  EXPECT_GT(round_trip({.slow_machines = 1, .slow_ms = 40}), 1.3 * usual);
  EXPECT_GT(round_trip({.node_mb_s = 1}), 1.1 * usual);
}

// A deadline has time for about ten round trips.
TEST(Tunnel, ListsAreFilledOverAVerySlowNetwork) {
  const Report report =
      blow({.weather = {.round_trip_ms = 100}, .slow_fill = true},
           {"books.sides=1", "books.deepest=1500", "gateways.count=20", "gateways.rate=20"});
  EXPECT_GT(report["answers"]["unavailable"], 0);
  EXPECT_GT(report["failures"]["filling"]["inserts"], 0);
  EXPECT_EQ(report["check"]["violations"], 0);
}

TEST(Tunnel, FailuresOfTheWarmUpAreReportedApart) {
  const Stall stall = {.target = Stall::Target::kNetwork, .at_s = -8, .for_ms = 4000};
  const Report report =
      blow({.weather = {.round_trip_ms = 4, .stall = stall}}, {"warmup_seconds=9"});
  EXPECT_GT(report["failures"]["warmup"]["inserts"], 0);
  EXPECT_EQ(report["failures"]["measured"]["updates"], report["updates"]["errors"]);
  EXPECT_THAT(floor::summarize(report), testing::HasSubstr(" in the warm-up: "));
}

TEST(Tunnel, RampHalvesWhatIsOffered) {
  const Report report = blow({}, {"warmup_seconds=0", "seconds=4", "ramp_seconds=4"});
  EXPECT_NEAR(report["updates"]["offered_per_s"], 300, 60);
}

// For three known issues, which were first seen at the target load on 200 machines.
Report blow_at_a_busy_list(const Weather& weather, std::vector<std::string> overrides) {
  overrides.insert(overrides.begin(), {"books.sides=1", "gateways.count=20", "gateways.rate=4000"});
  Report report = blow({.weather = weather}, overrides);
  EXPECT_EQ(report["check"]["violations"], 0) << report["check"]["examples"];
  return report;
}

TEST(BusyList, DISABLED_FailsNoUpdateBesideASlowMachine) {
  const Report report = blow_at_a_busy_list({.slow_machines = 1, .slow_ms = 150}, {"seconds=3"});
  EXPECT_EQ(report["updates"]["errors"], 0) << "updates have failed";
}

TEST(BusyList, DISABLED_FailsNoUpdateFromAColdStartOnASlowNetwork) {
  const Report report = blow_at_a_busy_list(
      {.round_trip_ms = 30, .jitter = 0.8},
      {"cluster.memory_mib=32", "gateways.count=100", "gateways.rate=20000", "warmup_seconds=0"});
  EXPECT_EQ(report["updates"]["errors"], 0) << "updates have failed";
}

// At a fortieth of the rate of updates, its longest walk takes 1.7 s.
TEST(BusyList, DISABLED_IsWalkedInTimeByASlowMachine) {
  const Report report =
      blow_at_a_busy_list({.slow_machines = 1, .slow_ms = 150},
                          {"cluster.memory_mib=32", "books.deepest=20000", "checkers.count=5",
                           "checkers.rate=100000", "seconds=6"});
  EXPECT_LT(report["walks"]["duration_p99_us"].get<double>(), 2.5e6) << "walks took seconds";
}

// The gateways die two deadlines before the measured seconds, and the best price then moves away
// from the fans that they have left. Without a fault a fill takes 6 round trips, and 18 at the p99.
Report fills_after_all_gateways_have_died(double absent_ms) {
  const Stall deaths = {.target = Stall::Target::kGateways, .at_s = -4, .for_ms = absent_ms};
  return blow_at_a_busy_list(
      {.round_trip_ms = 40, .jitter = 0.05, .stall = deaths},
      {"seed=247", "cluster.nodes=8", "cluster.memory_mib=64", "books.deepest=1500",
       "gateways.count=16", "gateways.rate=10000", "checkers.count=0", "ramp_seconds=2",
       "warmup_seconds=8.5", "seconds=8"})["fills"];
}

// A fill took 20 when only the sweep lifted those fans.
TEST(BusyList, FillsAreCheapAgainSoonAfterAllGatewaysHaveDied) {
  EXPECT_LT(fills_after_all_gateways_have_died(50)["round_trips_mean"].get<double>(), 13);
}

TEST(BusyList, DISABLED_NoFillIsSlowedByFansThatRestingOrdersHadHidden) {
  int longest = 0;
  for (const double absent_ms : {50, 80}) {
    const Report fills = fills_after_all_gateways_have_died(absent_ms);
    longest = std::max(longest, fills["round_trips_p99"].get<int>());
  }
  EXPECT_LE(longest, 20) << "fills were slow";
}

// A node that can serve only 4 MB/s stands for one that lacks processor time. Four such nodes bear
// the load, so five should once one of them has stood still for two seconds.
TEST(StarvedCluster, DISABLED_FailsNoCallTenSecondsAfterAFault) {
  const auto errors_from = [](double second, int nodes, Stall stall) {
    const Report report =
        blow({.weather = {.round_trip_ms = 5, .jitter = 1, .node_mb_s = 4, .stall = stall}},
             {fmt::format("cluster.nodes={}", nodes), "cluster.memory_mib=32",
              "books.instruments=100", "gateways.count=10", "gateways.rate=4000", "seconds=15"});
    EXPECT_EQ(report["check"]["violations"], 0) << report["check"]["examples"];
    uint64_t errors = 0;
    for (const Report& row : report["timeline"]) {
      if (row["at_s"] >= second) errors += row["errors"].get<uint64_t>();
    }
    return errors;
  };
  ASSERT_EQ(errors_from(0, 4, {}), 0U);
  EXPECT_EQ(errors_from(13, 5, {.target = Stall::Target::kMachine, .at_s = 1, .for_ms = 2000}), 0U)
      << "calls still fail";
}

class Stalled : public testing::TestWithParam<Stall::Target> {};

TEST_P(Stalled, ShowsInTheTimelineAndChangesNoAnswer) {
  const Stall stall = {.target = GetParam(), .at_s = 1, .for_ms = 1000};
  const Report report = blow({.weather = {.round_trip_ms = 4, .stall = stall}}, {"seconds=5"});
  EXPECT_EQ(report["check"]["violations"], 0) << report["check"]["examples"];
  // The others give up on a machine before it is back.
  const double least_ms = stall.target == Stall::Target::kMachine ? 40 : 900;
  const double before_ms = longest_wait_ms(report, 0, 0.8);
  EXPECT_GT(longest_wait_ms(report, 0.9, 2), std::max(least_ms, before_ms));
  EXPECT_LT(longest_wait_ms(report, 4, 5), 300);
}

INSTANTIATE_TEST_SUITE_P(Tunnel, Stalled,
                         testing::Values(Stall::Target::kEverything, Stall::Target::kMachine,
                                         Stall::Target::kNetwork));

// Each gateway acknowledges one cancel that it has not made.
class ForgottenCancel final : public floor::UpdateCalls {
 public:
  using UpdateCalls::cancel;
  using UpdateCalls::UpdateCalls;

  Task<Result<void>> cancel(Handle handle, Cost* cost, Doubt* doubt) override {
    return ++cancels_ == 10 ? pretend() : UpdateCalls::cancel(handle, cost, doubt);
  }

 private:
  static Task<Result<void>> pretend() { co_return Result<void>(); }
  int cancels_ = 0;
};

// Each gateway removes its first order again, behind the floor's back.
class VanishingOrder final : public floor::UpdateCalls {
 public:
  using UpdateCalls::UpdateCalls;

  Task<Result<Handle>> insert(List list, Key key, uint64_t value, Cost* cost,
                              Doubt* doubt) override {
    const bool is_first = std::exchange(is_new_, false);
    const Result<Handle> handle = co_await client().insert(list, key, value, cost, doubt);
    if (handle && is_first) std::ignore = co_await client().cancel(*handle);
    co_return handle;
  }

 private:
  bool is_new_ = true;
};

// Ends one insert of each gateway with `unknown`, though it is done, and names no doubt.
class InsertInDoubt final : public floor::UpdateCalls {
 public:
  using UpdateCalls::UpdateCalls;

  Task<Result<Handle>> insert(List list, Key key, uint64_t value, Cost* cost,
                              Doubt* doubt) override {
    EXPECT_NE(doubted_, key) << "an insert in doubt was repeated";
    const Result<Handle> handle = co_await client().insert(list, key, value, cost, doubt);
    if (++inserts_ != 160) co_return handle;
    doubted_ = key;
    co_return tl::unexpected(Error::kUnknown);
  }

 private:
  int inserts_ = 0;
  std::optional<Key> doubted_;
};

TEST(Tunnel, AnUpdateThatStaysInDoubtIsNotRepeated) {
  const Report report = blow({.calls = floor::make_update_calls<InsertInDoubt>});
  EXPECT_GT(report["answers"]["unknown"], 0);
  EXPECT_EQ(report["check"]["violations"], 0) << report["check"]["examples"];
}

// An insert that was done and is made again meets `exists`.
TEST(Tunnel, UpdatesInDoubtAreResolved) {
  const Stall stall = {.target = Stall::Target::kNetwork, .at_s = 1, .for_ms = 3000};
  const Report report = blow({.weather = {.stall = stall}}, {"seconds=8", "gateways.rate=3000"});
  EXPECT_GT(report["answers"]["unknown"], 0);
  EXPECT_EQ(report["answers"]["exists"], 0);
  EXPECT_EQ(report["check"]["violations"], 0) << report["check"]["examples"];
}

TEST(Tunnel, ConvictsACancelThatWasNotMade) {
  const Report report = blow({.calls = floor::make_update_calls<ForgottenCancel>});
  EXPECT_GT(report["check"]["by_kind"]["ghost"], 0);
}

TEST(Tunnel, ConvictsAnOrderThatVanished) {
  const Report report = blow({.calls = floor::make_update_calls<VanishingOrder>});
  EXPECT_GT(report["check"]["by_kind"]["skipped"], 0);
  EXPECT_GT(report["check"]["by_kind"]["lost"], 0);
}

}  // namespace
}  // namespace farlist::tunnel
