// The closure of `down` (Q1 to Q3 and Q6), with a kill or a stall before each of its steps.
#include "cluster/closure.h"

#include "sim/command.h"
#include "sim/settings_store.h"

namespace farlist::sim {
namespace {

class Shutdown {
 public:
  using Job = std::function<void(Closure&)>;

  explicit Shutdown(const Shape& shape = {.machines = 4, .pages_per_home = 0, .standbys = true})
      : story({10}, shape) {
    Command founder(story);
    founder.run([&] {
      EXPECT_TRUE(directory_of(founder)->propose({.region_bytes = kMinRegionBytes,
                                                  .bootstrapped = true,
                                                  .cluster_id = 1,
                                                  .layout_version = 1,
                                                  .wire_version = fabric::kWireVersion}));
    });
  }

  // Gives whether it has stalled.
  bool run(
      const Job& job, size_t step = Command::kNoStep, std::function<void()> meanwhile = [] {}) {
    Command command(story, step, std::move(meanwhile));
    Closure closure(directory_of(command), command.process().engine(), mix(++runs_));
    command.run([&] { job(closure); });
    return command.has_stalled();
  }

  // As `down --save` does, up to the removal.
  Job save(bool& is_saved) {
    return [&is_saved](Closure& closure) {
      is_saved = closure.announce() && closure.close_homes() && closure.mark_saved();
      if (!is_saved) std::ignore = closure.reopen(Closure::Whose::kOwn);
    };
  }
  bool save() {
    bool is_saved = false;
    run(save(is_saved));
    return is_saved;
  }
  void close() {
    run([](Closure& closure) { EXPECT_TRUE(closure.announce() && closure.close_homes()); });
  }
  bool undo() {
    bool is_open = false;
    run([&](Closure& closure) { is_open = closure.reopen(Closure::Whose::kAnybodys).has_value(); });
    return is_open;
  }

  void expect_closed() { EXPECT_EQ(closed_copies(), 2 * story.world().homes()); }
  void expect_open() {
    EXPECT_EQ(closed_copies(), 0U);
    Caller& gateway = story.new_client();
    EXPECT_EQ(story.insert(gateway, ++price_), "ok");
    gateway.process().crash();
  }

  Story story;

 private:
  std::unique_ptr<ClusterDirectory> directory_of(Command& command) {
    return std::make_unique<ClusterDirectory>(
        std::make_unique<SettingsStore>(settings_, [&command] { command.take_step(); }));
  }

  size_t closed_copies() {
    World& world = story.world();
    world.timeline().run_for(kMillisecond);
    size_t count = 0;
    for (HomeId home = 0; home < world.homes(); ++home) {
      const Placement at = world.route(home).at;
      for (const Site site : {at.primary, at.mirror}) {
        if (world.words(site)[header::kMinEra / kWordBytes] >= fabric::kClosedBit) ++count;
      }
    }
    return count;
  }

  Record settings_;
  uint64_t runs_ = 0;
  int64_t price_ = 10;
};

constexpr size_t kLeastSteps = 8;

void reopen(Closure& closure) { std::ignore = closure.reopen(Closure::Whose::kAnybodys); }

TEST(Closure, SaveThatIsInterruptedIsFinishedByTheNext) {
  at_each_step(kLeastSteps, [](size_t step) {
    Shutdown down;
    bool is_saved = false;
    const bool has_stalled = down.run(down.save(is_saved), step, [&] {
      EXPECT_TRUE(down.save());
      down.expect_closed();
    });
    down.expect_closed();
    EXPECT_FALSE(down.undo());
    return has_stalled;
  });
}

TEST(Closure, Q6_SaveThatWakesAfterAnUndoClosesNothing) {
  for (const bool was_undone_before : {false, true}) {
    at_each_step(kLeastSteps / 2, [&](size_t step) {
      Shutdown down;
      if (was_undone_before) down.run(reopen);
      bool is_announced = false;
      bool is_undone = false;
      const auto close = [&](Closure& closure) {
        is_announced = closure.announce().has_value();
        EXPECT_NE(closure.close_homes() && closure.mark_saved(), is_undone);
      };
      const bool has_stalled = down.run(close, step, [&] {
        EXPECT_TRUE(down.undo());
        is_undone = is_announced;
        down.expect_open();
      });
      is_undone ? down.expect_open() : down.expect_closed();
      return has_stalled;
    });
  }
}

TEST(Closure, Q6_UndoThatWakesAfterASaveOpensNothing) {
  at_each_step(kLeastSteps, [](size_t step) {
    Shutdown down;
    down.close();
    const bool has_stalled = down.run(reopen, step, [&] {
      EXPECT_TRUE(down.undo());
      down.expect_open();
      EXPECT_TRUE(down.save());
    });
    has_stalled ? down.expect_closed() : down.expect_open();
    return has_stalled;
  });
}

TEST(Closure, Q1_HoldsThoughAMachineDiesDuringTheSave) {
  at_each_step(kLeastSteps, [](size_t step) {
    Shutdown down;
    bool is_saved = false;
    const bool has_stalled = down.run(down.save(is_saved), step, [&] {
      down.story.lose_and_mend(down.story.world().record(0).at.mirror);
    });
    is_saved ? down.expect_closed() : down.expect_open();
    return has_stalled;
  });
}

TEST(Closure, UndoOpensEveryHomeThoughAMachineDiesDuringIt) {
  at_each_step(kLeastSteps, [](size_t step) {
    Shutdown down;
    down.close();
    const bool has_stalled = down.run(
        reopen, step, [&] { down.story.lose_and_mend(down.story.world().record(0).at.mirror); });
    down.expect_open();
    return has_stalled;
  });
}

TEST(Closure, FallbackThatSleptThroughTheUndoIsOpenOnceItIsRecalled) {
  Shutdown down({.machines = 2, .pages_per_home = 0});
  World& world = down.story.world();
  const auto await_all = [&](bool mirrored) {
    down.story.run_until([&] {
      return std::ranges::all_of(world.registry().placements(), [&](const Placement& at) {
        return at.mirror.exists() == mirrored;
      });
    });
  };
  down.close();
  world.set_state(0, Node::kFrozen);
  down.story.new_client().process().engine().become_janitor();
  await_all(/*mirrored=*/false);
  EXPECT_TRUE(down.undo());
  world.set_state(1, Node::kDead);
  for (const size_t machine : {0, 1}) world.set_state(machine, Node::kUp);
  await_all(/*mirrored=*/true);
  down.expect_open();
}

}  // namespace
}  // namespace farlist::sim
