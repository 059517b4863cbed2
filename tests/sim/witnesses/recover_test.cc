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

class Outage {
 public:
  Outage(Shape shape, bool has_backup) : story(shape) {
    const State& backup = has_backup ? story.etcd.state() : story.etcd.states().front();
    EXPECT_EQ(story.raised_epoch(), 1U);
    story.run_for(kSecond);
    story.await(story.run_once(Cluster::kOperatorHost,
                               [this](Process& process) { return remember(process); }));
    lost = &story.etcd.state();
    story.etcd.put_back(backup);
  }

  // The run records the home in that epoch.
  Cluster::Outcome<Answer<void>> start(uint32_t epoch) {
    return story.run_once(Cluster::kOperatorHost, [this, epoch](Process& process) {
      latest_run = &process;
      return recover(process, epoch);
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
  // In place of the chroniclers, which go by the real clock.
  bool remember(Process& process) {
    const Stage::Directory directory = story.open_directory(process);
    for (const std::string_view prefix :
         {records::kSettingsKey, kCouncilKey, records::kNodePrefix, records::kLeasePrefix}) {
      const std::vector<Record> listed = directory->store().list(prefix).value();
      for (const Record& record : listed) report_.latest[record.key] = record;
    }
    return true;
  }

  Answer<void> recover(Process& process, uint32_t epoch) {
    auto store = make_etcd_store({std::make_unique<Etcd::Caller>(story.etcd, process), nullptr,
                                  process.sightings(), [this] { return story.draw_unique(); }},
                                 "etcd://sim", std::string(Etcd::kRoot), Heed::kNothing);
    auto draft = recovery::Draft::begin(std::make_unique<CountedStore>(std::move(store), calls_));
    FARLIST_TRY(draft);
    const std::unique_ptr<Ledgers> ledgers = story.open_ledgers(process);
    Report report = report_;
    recovery::Members members(report, *ledgers, *draft, /*gives_up_data=*/false);
    FARLIST_TRY(members.call_roll());
    FARLIST_TRY(members.rehearse());
    FARLIST_TRY(members.restore());
    return recovery::complete_directory(*draft, {{0, {Route{0, {epoch, {0, 0}, {1, 0}}}}}});
  }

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

}  // namespace
}  // namespace farlist::witnesses
