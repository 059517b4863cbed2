// Lists whose links are wrong, as after an operator has accepted a copy that was out of date. Calls
// must answer `lost` where they can tell, and must never end their process, spin, or walk backwards
// (H5). No monitor watches these stories, since their memory breaks every rule.
#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr int64_t kEntries = 40;

class DamagedCluster {
 public:
  explicit DamagedCluster(const Shape& shape, uint64_t variant = 0)
      : world(GTEST_FLAG_GET(random_seed) * 1000 + variant, shape, false) {
    world.found();
  }
  ~DamagedCluster() { EXPECT_EQ(world.timeline().failure().value_or(""), ""); }

  Process& new_client() {
    Process& process = world.add_process({.latency = Story::kLatency});
    process.expects_damage = true;
    run(process, process.engine().memory().homes().reload());
    return process;
  }
  template <typename T>
  T run(Process& process, Task<T> task) {
    std::optional<T> outcome;
    process.spawn(store(std::move(task), outcome));
    world.timeline().run_until([&] { return outcome.has_value(); }, 30 * kSecond);
    return outcome.value();
  }
  // How a walk ends. Whatever it has shown must be ascending.
  std::string_view walk(Process& process, List list, size_t batch = SIZE_MAX) {
    std::vector<Entry> entries;
    Result<std::optional<Key>> from = Key::min();
    while (from && *from && entries.size() < kWholeList) {
      from = run(process, process.client().scan(list, **from, batch, entries));
    }
    EXPECT_EQ(std::ranges::adjacent_find(entries, std::greater_equal{}, &Entry::key),
              entries.end());
    return answer(from);
  }

  World world;

 private:
  template <typename T>
  static Task<> store(Task<T> task, std::optional<T>& outcome) {
    outcome = co_await task;
  }
};

// One list without an index, so that every call has to follow its links.
class Damage : public testing::Test, protected DamagedCluster {
 protected:
  Damage() : DamagedCluster({.slots_per_home = 24, .pages_per_home = 0, .fans_per_home = 1}) {
    Process& founder = new_client();
    run(founder, founder.engine().join());
    list_ = run(founder, founder.client().create("book")).value();
    for (int64_t price = 0; price < kEntries; ++price) {
      slots_.push_back(slot_of(run(founder, founder.client().insert(list_, at(price), 0)).value()));
    }
    world.timeline().run_for(20 * kMillisecond);
    founder.crash();
  }

  void link(Pointer from, Pointer to, Link::Mark mark = Link::kUnmarked) {
    world.forge(link_of(from), world.on_mirror(from)->link.pointing_to(to, mark).word());
  }
  // A fan between the entries 10 and 11. Gives its first stone.
  Pointer lay_fan() {
    const Pointer block(0, world.geometry().fans().first, 0);
    const Claim claim = Claim().taken_in(kLag);
    const Address header = block.address(world.geometry().fans());
    world.forge(header, Owner(list_, Owner::kFan, claim).as_linked().word());
    world.forge(header.word(2), 10);
    world.forge(header.word(3), 1);
    world.forge(header.word(Slot::kClaimWord), claim.word());
    for (uint32_t i = 0; i < Slices::kCount; ++i) {
      const Pointer next = i == Slices::kLast ? slots_[11] : Pointer::to_stone(block, i + 1);
      world.forge(link_of(Pointer::to_stone(block, i)), Link(next).word());
    }
    link(slots_[10], Pointer::to_stone(block, 0));
    return Pointer::to_stone(block, 0);
  }
  void expect_lost() {
    Process& process = new_client();
    AsyncClient& client = process.client();
    EXPECT_EQ(walk(process, list_), "lost");
    EXPECT_EQ(walk(process, list_, 1), "lost");
    EXPECT_EQ(answer(run(process, client.find(list_, at(kEntries - 1)))), "lost");
    EXPECT_EQ(answer(run(process, client.cancel(list_, at(kEntries - 1)))), "lost");
    EXPECT_EQ(answer(run(process, client.insert(list_, at(kEntries), 0))), "lost");
  }

  List list_;
  std::vector<Pointer> slots_;  // By price.
};

TEST_F(Damage, H5_LinkIntoAReusedSlot) {
  const Claim claim = world.on_mirror(slots_[20])->claim;
  world.forge(slot_word(slots_[20], Slot::kClaimWord), claim.taken_in(claim.era()).word());
  expect_lost();
}

TEST_F(Damage, H5_LinkIntoAFanThatWasNeverWritten) {
  link(slots_[20], Pointer::to_stone(Pointer(0, world.geometry().fans().first, 0), 3));
  expect_lost();
}

TEST_F(Damage, H5_LinkToWhatIsNoSlot) {
  link(slots_[20], Pointer(0, 0xbfff, 1));
  expect_lost();
}

TEST_F(Damage, H5_LinkToWhatIsNoStone) {
  const Pointer fan = lay_fan();
  link(Pointer::to_stone(fan.fan(), Slices::kLast), Pointer::to_stone(fan.fan(), 127));
  expect_lost();
}

TEST_F(Damage, H5_LinkToTheHead) {
  const Claim claim = world.on_mirror(head_of(list_))->claim;
  link(slots_[20], Pointer::to_block(list_.id, claim.generation()));
  expect_lost();
}

TEST_F(Damage, H5_MarkedHead) {
  link(head_of(list_), slots_[0], Link::kAnonymous);
  expect_lost();
}

TEST_F(Damage, H5_LinkThatLeadsBack) {
  link(slots_[20], slots_[10]);
  expect_lost();
}

TEST_F(Damage, H5_EntryThatLeadsToItself) {
  link(slots_[20], slots_[20]);
  expect_lost();
}

TEST_F(Damage, H5_MarkedEntryThatLeadsToItself) {
  link(slots_[20], slots_[20], Link::kAnonymous);
  expect_lost();
}

TEST_F(Damage, H5_StonesInACircle) {
  const Pointer fan = lay_fan();
  ASSERT_EQ(walk(new_client(), list_), "ok");
  link(Pointer::to_stone(fan.fan(), Slices::kLast), fan);
  expect_lost();
}

// Traders crowd two lists, which have indexes and fans, and a janitor sweeps. Now and then a home
// gets back the slots, fans and pages that it had a while ago.
class StaleHomes : DamagedCluster {
 public:
  explicit StaleHomes(uint64_t variant)
      : DamagedCluster({.slots_per_home = 40, .pages_per_home = 3, .fans_per_home = 2}, variant) {}

  void tell() {
    Process& janitor = new_client();
    run(janitor, janitor.engine().join());
    janitor.engine().become_janitor();
    for (const char* name : {"a", "b"}) {
      lists_.push_back(run(janitor, janitor.client().create(name)).value());
    }
    for (int i = 0; i < 3; ++i) {
      Process& trader = new_client();
      for (int j = 0; j < 3; ++j) trader.spawn(trade(trader.client()));
    }
    for (int i = 0; i < 4; ++i) {
      set_back(dice_.below(world.homes()), dice_.spread(kMillisecond, 300 * kMillisecond));
      for (const List list : lists_) walk(new_client(), list, dice_.spread(1, 1000));
    }
    for (Process& process : world.processes()) process.crash();
    world.timeline().run_for(kMillisecond);
  }

 private:
  void set_back(HomeId home, Nanos age) {
    const std::span<const uint64_t> now = world.words(world.route(home).at.primary);
    const std::vector<uint64_t> then(now.begin(), now.end());
    world.timeline().run_for(age);
    for (uint32_t word = Slot::kWords; word < then.size(); ++word) {
      world.forge({home, word * kWordBytes}, then[word]);
    }
  }
  Task<> trade(AsyncClient& client) {
    for (std::vector<Handle> own;;) {
      const Nanos now = world.timeline().now();
      // They all wake at once, and so race.
      co_await client.sleep(
          std::chrono::nanoseconds(10 * kMillisecond - now % (10 * kMillisecond)));
      const Key key{dice_.between(0, 2), static_cast<uint64_t>(world.timeline().now()), ++ids_};
      const Result<Handle> order = co_await client.insert(dice_.among(lists_), key, 0);
      if (order) own.push_back(*order);
      if (own.size() < 5) continue;
      std::swap(own.back(), dice_.among(own));
      const Handle old = own.back();
      own.pop_back();
      if (dice_.one_in(4)) co_await client.replace(old.list, old.key, 0, 1);
      co_await client.cancel(old);
    }
  }

  Dice& dice_ = world.timeline().dice();
  std::vector<List> lists_;
  uint64_t ids_ = 0;
};

TEST(StaleCopies, H5_EndNoProcessAndKeepNoneSpinning) {
  for (uint64_t variant = 0; variant < 8; ++variant) StaleHomes(variant).tell();
}

}  // namespace
}  // namespace farlist::sim
