// The steps that `recover` takes on etcd and on the ledgers, with a stall before each, during which
// it counts as killed. ../recover_test.cc has those on the nodes' memory.
#include "directory/etcd_store.h"
#include "directory/records.h"
#include "recovery/home_recovery.h"
#include "sim/witnesses/story.h"

namespace farlist::witnesses {
namespace {

using recovery::Report;

class CountedStore final : public Store {
 public:
  CountedStore(std::unique_ptr<Store> store, size_t& calls)
      : store_(std::move(store)), calls_(calls) {}

  Answer<Record> get(std::string_view key) override { return counted().get(key); }
  Answer<std::vector<Record>> list(std::string_view prefix) override {
    return counted().list(prefix);
  }
  Answer<std::vector<Record>> get_each(std::span<const std::string> keys) override {
    return counted().get_each(keys);
  }
  Answer<std::vector<Record>> put_each(std::span<const Record> records,
                                       std::span<const Record> guards) override {
    return counted().put_each(records, guards);
  }

 private:
  Store& counted() {
    ++calls_;
    Fiber::sleep(kMicrosecond);  // The story may pause the process here.
    return *store_;
  }

  std::unique_ptr<Store> store_;
  size_t& calls_;
};

// In place of the chroniclers, which go by the real clock.
Report remember(Story& story) {
  const auto read = [&story](Process& process) {
    const Stage::Directory directory = story.open_directory(process);
    Report report;
    for (const std::string_view prefix :
         {records::kSettingsKey, kCouncilKey, records::kNodePrefix, records::kLeasePrefix}) {
      const std::vector<Record> listed = directory->store().list(prefix).value();
      for (const Record& record : listed) report.latest[record.key] = record;
    }
    return report;
  };
  return story.await(story.run_once(Cluster::kOperatorHost, read)).value();
}

// It records the home in that epoch.
Answer<void> recover(Story& story, Process& process, Report report, uint32_t epoch, size_t& calls) {
  auto store = make_etcd_store({std::make_unique<Etcd::Caller>(story.etcd, process), nullptr,
                                process.sightings(), [&story] { return story.draw_unique(); }},
                               "etcd://sim", std::string(Etcd::kRoot), Heed::kNothing);
  auto draft = recovery::Draft::begin(std::make_unique<CountedStore>(std::move(store), calls));
  FARLIST_TRY(draft);
  const std::unique_ptr<Ledgers> ledgers = story.open_ledgers(process);
  recovery::Members members(report, *ledgers, *draft, /*gives_up_data=*/false);
  FARLIST_TRY(members.call_roll());
  FARLIST_TRY(members.rehearse());
  FARLIST_TRY(members.restore());
  return recovery::complete_directory(*draft, {{0, {Route{0, {epoch, {0, 0}, {1, 0}}}}}});
}

class Outage {
 public:
  Outage(Shape shape, bool has_backup) : story(shape) {
    const State& backup = has_backup ? story.etcd.state() : story.etcd.states().front();
    EXPECT_EQ(story.raised_epoch(), 1U);
    story.run_for(kSecond);
    report_ = remember(story);
    lost = &story.etcd.state();
    story.etcd.put_back(backup);
  }

  // The run records the home in that epoch.
  Cluster::Outcome<Answer<void>> start(uint32_t epoch) {
    return story.run_once(Cluster::kOperatorHost, [this, epoch](Process& process) {
      latest_run = &process;
      return recover(story, process, report_, epoch, calls_);
    });
  }

  // Calls to etcd, and marks that were voided.
  size_t steps() {
    size_t count = calls_;
    for (NodeId id = 0; id < story.nodes(); ++id) {
      const Mark mark{story.node(id).gate().ledger().region(0)[ledger::kMark / kWordBytes]};
      count += static_cast<size_t>(etcd::generation_of(mark.count() + 1) != 0);
    }
    return count;
  }

  Story story;
  const State* lost = nullptr;
  Process* latest_run = nullptr;

 private:
  Report report_;
  size_t calls_ = 0;
};

void stall_at_each_step(Shape shape, bool has_backup, bool one_is_silent) {
  constexpr size_t kLeastSteps = 15;
  for (size_t step = 0; !testing::Test::HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("step {}", step));
    Outage outage(shape, has_backup);
    Story& story = outage.story;
    if (one_is_silent) story.set_state(2, Is::kPaused);
    const auto first = outage.start(10);
    story.run_until([&] { return outage.steps() > step || first->has_value(); });
    if (first->has_value()) {
      EXPECT_GE(step, kLeastSteps);
      EXPECT_EQ(story.epoch(), 10U);
      return;
    }
    Process& stalled = *outage.latest_run;
    stalled.become(Is::kPaused);
    const Answer<void> second = story.await(outage.start(20)).value();
    ASSERT_TRUE(second) << second.error();
    EXPECT_EQ(story.raised_epoch(), 21U);

    // One that has not even read the request would simply be the later run.
    if (step != 0) {
      stalled.become(Is::kRunning);
      EXPECT_FALSE(story.await(first).value());
    }
    story.set_state(2, Is::kRunning);
    demand_recovery(story, 30 * kSecond);
    EXPECT_EQ(story.epoch(), 21U);
    for (NodeId id = 0; id < story.nodes(); ++id) EXPECT_TRUE(story.answers(id)) << "node " << id;
    story.etcd.put_back(*outage.lost);
    EXPECT_EQ(story.epoch(), 0U);
  }
}

TEST(Recover, EmptyEtcdIsRebuiltHoweverARunIsInterrupted) {
  stall_at_each_step({}, /*has_backup=*/false, /*one_is_silent=*/false);
}

TEST(Recover, EmptyEtcdIsRebuiltBesideASilentNode) {
  const int given = GTEST_FLAG_GET(random_seed);
  for (const int seed : {given, 8, 15}) {
    GTEST_FLAG_SET(random_seed, seed);
    stall_at_each_step({}, /*has_backup=*/false, /*one_is_silent=*/true);
  }
  GTEST_FLAG_SET(random_seed, given);
}

TEST(Recover, BackupIsRebuiltHoweverARunIsInterrupted) {
  for (const bool one_is_silent : {false, true})
    stall_at_each_step({}, /*has_backup=*/true, one_is_silent);
}

TEST(Recover, NodesBeyondTheCouncilServeOn) {
  stall_at_each_step({.machines = 7, .extra_nodes = 3}, /*has_backup=*/false,
                     /*one_is_silent=*/true);
}

// A durable cluster that loses all power, and with it etcd's latest state.
class Blackout : public Story {
 public:
  explicit Blackout(size_t machines) : Story({.machines = machines, .is_durable = true}) {
    for (NodeId id = 0; id < nodes(); ++id) first_.push_back(node(id).info().incarnation);
    EXPECT_EQ(raised_epoch(), 1U);
    chronicle = remember(*this);
  }

  // The write is on the disks of the witnesses that have heard of it.
  bool takes_a_write(NodeId id) {
    const bool is_taken = answers(id);
    run_for(3 * disk::Log::kLongestLag);
    return is_taken;
  }
  void strike(const State& etcd_has) {
    for (NodeId id = 0; id < nodes(); ++id) set_state(id, Is::kVanished);
    etcd.put_back(etcd_has);
  }
  const State& nothing() const { return etcd.states().front(); }
  void switch_on(Hosts machines) {
    for (NodeId id = 0; id < nodes(); ++id) {
      if ((machines & only(id)) != 0) start(id);
    }
  }

  // Gives the machines that have reported.
  Hosts ask() {
    is_recovery_asked = true;
    run_for(10 * kSecond);
    is_recovery_asked = false;
    Hosts reporters = 0;
    for (NodeId id = 0; id < nodes(); ++id) {
      const std::optional<LeaseRecord>& lease = node(id).report();
      if (node(id).is_dead() || !lease) continue;
      chronicle.own_leases[id] = *lease;
      reporters |= only(id);
    }
    return reporters;
  }
  bool recovers() {
    const auto run = [this](Process& process) {
      return recover(*this, process, chronicle, 10, calls_);
    };
    const Answer<void> outcome = await(run_once(kOperatorHost, run)).value();
    timeline.trace("`recover`: {}", outcome ? "done" : outcome.error());
    return outcome.has_value();
  }
  bool is_as_at_first(NodeId id) { return node(id).info().incarnation == first_[id]; }
  bool serves_its_first_memory(NodeId id) { return is_as_at_first(id) && answers(id); }

  Report chronicle;

 private:
  std::vector<fabric::Incarnation> first_;
  size_t calls_ = 0;
};

TEST(Recover, W15_AllResumeFromTheirDisksAfterAPowerCutThatHasLostEtcd) {
  for (const size_t machines : {2, 3, 7}) {
    for (const bool has_backup : {false, true}) {
      Blackout story(machines);
      const State& backup = has_backup ? story.etcd.state() : story.nothing();
      ASSERT_EQ(story.raised_epoch(), 2U);
      story.trade_busily(0);
      story.strike(backup);
      story.switch_on(kMachines);
      EXPECT_EQ(story.ask(), only(machines) - 1);
      EXPECT_FALSE(story.answers(0));
      ASSERT_TRUE(story.recovers());
      demand_recovery(story, 30 * kSecond);
      EXPECT_EQ(story.epoch(), 10U);
      for (NodeId id = 0; id < machines; ++id) EXPECT_TRUE(story.serves_its_first_memory(id));
    }
  }
}

// Only the first two witnesses and the lost record have heard of node 0 since its disk's backup.
void strike_behind_half_of_the_witnesses(Blackout& story, bool has_backup) {
  const Cut cut = story.isolate(0, ~(only(3) | only(4)));
  story.run_for(300 * kMillisecond);
  const std::shared_ptr<Platter> old = story.platter(0)->copy();
  const State& backup = has_backup ? story.etcd.state() : story.nothing();
  story.chronicle = remember(story);
  story.run_for(kSecond);
  ASSERT_TRUE(story.takes_a_write(0));
  story.strike(backup);
  story.network.mend(cut);
  story.platter(0) = old;
}

TEST(Recover, W15_HalfOfTheWitnessesDoNotShowADiskToBeCurrent) {
  Blackout story(5);
  strike_behind_half_of_the_witnesses(story, /*has_backup=*/false);
  story.switch_on(only(0) | only(3) | only(4));
  EXPECT_EQ(story.ask() & only(0), 0U);
}

// With a backup it has resumed on the word of the old record, and waits to enrol.
TEST(Recover, W16_RebuiltRecordDoesNotVouchForAnOldDisk) {
  for (const bool has_backup : {false, true}) {
    Blackout story(5);
    strike_behind_half_of_the_witnesses(story, has_backup);
    const Cut cut = story.isolate(0, ~(only(1) | only(2)));
    story.switch_on(kMachines);
    EXPECT_EQ(story.ask(), 0b11110U);
    ASSERT_TRUE(story.recovers());
    story.run_for(10 * kSecond);
    EXPECT_TRUE(has_backup || story.node(0).gate().is_in_doubt()) << "it votes";
    EXPECT_FALSE(story.answers(0));
    story.network.mend(cut);
    story.run_for(5 * kSecond);
    demand_recovery(story, 30 * kSecond);
    EXPECT_FALSE(story.is_as_at_first(0));
  }
}

TEST(Recover, W16_SoundDiskThatComesLateResumes) {
  Blackout story(5);
  story.strike(story.nothing());
  story.switch_on(0b11110);
  EXPECT_EQ(story.ask(), 0b11110U);
  ASSERT_TRUE(story.recovers());
  demand_recovery(story, 30 * kSecond);
  EXPECT_TRUE(story.serves_its_first_memory(0));
}

// The backup has the beat that made the change, and the old witnesses have nothing later.
TEST(Recover, W15_DiskFromTheMidstOfAChangeNeedsBothSetsOfWitnesses) {
  Blackout story(5);
  const Seats first = story.seats_on(only(1) | only(2));
  const Seats second = story.seats_on(only(3) | only(4));
  const auto change_to = [&](const Seats& seats, const std::function<bool()>& is_far_enough) {
    for (int tries = 0; tries < 20'000 && !is_far_enough(); ++tries) {
      story.node(0).wish_for(seats);  // The seating has other wishes.
      story.run_for(50 * kMicrosecond);
    }
    EXPECT_TRUE(is_far_enough());
  };
  change_to(first, [&] { return story.node(0).lease().witnesses() == first; });
  const Beat before = story.node(0).lease().beat();
  change_to(second, [&] { return story.node(0).lease().beat() != before; });
  const std::shared_ptr<Platter> old = story.platter(0)->copy();
  change_to(second, [&] { return story.node(0).lease().witnesses() == second; });
  const Cut cut = story.isolate(0, ~(only(1) | only(2)));
  ASSERT_TRUE(story.takes_a_write(0));
  story.strike(story.nothing());
  story.network.mend(cut);
  story.platter(0) = old;
  story.switch_on(only(0) | only(1) | only(2));
  EXPECT_EQ(story.ask() & only(0), 0U);
}

// Cuts and pauses change the witnesses. One disk is put back, and the machines return in two waves.
void strike_at_random(size_t machines, uint64_t salt, size_t& recoveries) {
  Blackout story(machines);
  Random dice(mix(salt) + GTEST_FLAG_GET(random_seed));
  const auto some_machines = [&] { return dice.next() & (only(machines) - 1); };
  std::shared_ptr<Platter> old = story.platter(0)->copy();
  const State* backup = &story.nothing();
  const Hosts everybody = only(machines) - 1;
  Cut cut = story.isolate(0, kAllHosts);
  for (size_t steps = dice.below(8); steps > 0; --steps) {
    story.network.mend(cut);
    cut = story.isolate(0, ~(some_machines() & some_machines() & ~only(0)));
    story.run_for(dice.below(2) == 0 ? dice.below(300 * kMillisecond) : dice.below(4 * kSecond));
    if (dice.below(3) == 0) old = story.platter(0)->copy();
    if (dice.below(6) == 0) backup = &story.etcd.state();
  }
  if (!story.takes_a_write(0) || story.raised_epoch() == 0) return;
  story.strike(*backup);
  story.network.mend(cut);
  story.platter(0) = old;
  cut = story.isolate(0, ~(some_machines() & ~only(0)));
  story.switch_on(some_machines() | some_machines() | some_machines());
  EXPECT_EQ(story.ask() & only(0), 0U);
  const bool believes_etcd = story.node(0).lease().beat() != Beat() && !story.node(0).is_dead();
  if (believes_etcd || !story.recovers()) return;  // The first is a case that no witness can tell.
  ++recoveries;
  story.switch_on(everybody);
  story.run_for(8 * kSecond);
  EXPECT_FALSE(story.serves_its_first_memory(0));
  story.network.mend(cut);
  story.run_for(5 * kSecond);
  demand_recovery(story, 60 * kSecond);
  for (NodeId id = 0; id < machines; ++id) EXPECT_EQ(story.is_as_at_first(id), id != 0) << id;
}

TEST(Recover, NoOldDiskPassesHoweverTheWitnessesHaveChanged) {
  size_t recoveries = 0;
  for (uint64_t salt = 0; salt < 24 && !HasFailure(); ++salt) {
    SCOPED_TRACE(salt);
    strike_at_random(4 + salt % 4, salt, recoveries);
  }
  EXPECT_GT(recoveries, 0U);
}

}  // namespace
}  // namespace farlist::witnesses
