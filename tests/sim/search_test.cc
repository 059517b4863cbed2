#include "list/core/search.h"

#include <numeric>

#include "sim/story.h"

namespace farlist::sim {
namespace {

constexpr Shape kIndexed{.slots_per_home = 32, .pages_per_home = 4};

// Keys that all have one prefix, so that whoever reads one hint of a leaf reads them all.
constexpr Key tied(uint64_t id) { return {int64_t{1} << 62, uint64_t{1} << 63, id}; }

void mark_and_crash(Story& story, const Handle& handle) {
  Caller& canceller = story.new_puppet();
  ASSERT_EQ(answer(story.run(canceller, canceller.cancel(handle))), "ok");
  canceller.process().crash();
}

// Enough for an index of two levels.
Prices many_prices() {
  Prices prices(2 * size_t{Page::capacity(0)});
  std::iota(prices.begin(), prices.end(), 1);
  return prices;
}

// Runs a call during which the era is lost at every look at the index, as in a tangled one.
template <typename T>
T run_with_a_slow_index(Story& story, Caller& client, Task<T> call) {
  const auto reads_page = [&](const Access& access) {
    return access.reads() &&
           story.world().geometry().pages().has(access.offset() / Geometry::kPageBytes);
  };
  bool armed = true;
  const auto meddler = std::exchange(
      story.world().meddler, [&](Process& sender, NodeId, std::span<const std::byte> message) {
        if (armed && &sender == &client.process() && any_access(message, reads_page))
          sender.pause();
        return Fate::kDelivered;
      });
  const auto outcome = story.start(client, std::move(call));
  constexpr int kMostAttempts = 20;
  for (int i = 0; i < kMostAttempts && !*outcome; ++i) {
    story.run_until([&] { return *outcome || !client.process().running(); });
    story.pass_eras(kLag + 1);
    armed = false;  // For the message that it was about to send.
    client.process().resume();
    armed = true;
  }
  story.world().meddler = meddler;
  EXPECT_TRUE(*outcome) << "the call makes no headway";
  return story.finish(outcome);
}

// The monitor objects if an entry is retired while it is linked.
TEST(Search, MassCancelRetiresOnlyTheRunsThatItHasUnlinked) {
  const Prices prices = many_prices();
  Story story(prices, kIndexed);
  Caller& client = story.new_puppet();
  Prices kept;
  std::vector<Story::Outcome<Result<void>>> cancels;
  for (const int64_t price : prices) {
    if (price % 16 == 0) {
      kept.push_back(price);
      continue;
    }
    cancels.push_back(story.start(client, client.cancel({.list = story.list(), .key = at(price)})));
    if (price % 48 == 47) story.finish(cancels.back());
  }
  for (const auto& cancel : cancels) EXPECT_EQ(answer(story.finish(cancel)), "ok");
  story.run(client, client.process().client().settle());
  EXPECT_EQ(story.walk(), kept);
}

TEST(Search, IndexThatOutlastsEveryEraIsPassedOver) {
  Story story(many_prices(), kIndexed);
  Caller& reader = story.new_puppet();
  const int64_t last = many_prices().back();
  EXPECT_EQ(run_with_a_slow_index(story, reader, reader.walk(story.list(), at(last)))->size(), 1U);
}

TEST(Search, BrokenIndexIsGivenUpEvenByAClientWhoseCacheHoldsNothing) {
  Story story(many_prices(), kIndexed);
  const Root broken = story.root();
  ASSERT_EQ(broken.level(), 1);
  for (uint32_t word = Page::kFirstCellWord; word < Page::kWords; ++word) {
    story.forge(Page::word(broken.page(), word), 0);
  }
  Caller& client = story.new_client({.latency = Story::kLatency, .cache_bytes = 1});
  EXPECT_EQ(story.run(client, client.find(story.list(), at(1))), 1U);
  EXPECT_NE(story.root().page(), broken.page());
}

// The index is damaged by `spoil`, and then one of two machines dies, so nothing can be written.
void expect_reads_on_the_last_machine(const std::function<void(Story&, const Page& root)>& spoil) {
  Story story(many_prices(), {.machines = 2, .slots_per_home = 32, .pages_per_home = 4});
  ASSERT_EQ(story.root().level(), 1);
  const Pointer root = story.root().page();
  spoil(story, story.world().page(story.placement(root).primary, root));
  story.world().set_state(0, Node::kDead);
  Caller& reader = story.new_puppet();
  for (const int64_t price : many_prices()) {
    ASSERT_EQ(story.run(reader, reader.find(story.list(), at(price))), price);
  }
  EXPECT_EQ(story.walk(reader), many_prices());
}

Page first_leaf(Story& story, const Page& root) {
  const Pointer leaf = root.child(root.sorted().front())->page;
  return story.world().page(story.placement(leaf).primary, leaf);
}

TEST(Search, LastMachineServesReadsPastAHalfMergedPage) {
  expect_reads_on_the_last_machine([](Story& story, const Page& root) {
    const Page leaf = first_leaf(story, root);
    story.forge(Page::word(leaf.self, Slot::kLinkWord),
                leaf.left.pointing_to(leaf.left.target(), Link::kAnonymous).word());
  });
}

TEST(Search, LastMachineServesReadsPastAPageOfGarbage) {
  expect_reads_on_the_last_machine([](Story& story, const Page& root) {
    story.forge(Page::word(first_leaf(story, root).self, Slot::kOwnerWord), 0);
  });
}

TEST(Search, LastMachineServesReadsWithoutARoot) {
  expect_reads_on_the_last_machine([](Story& story, const Page& root) {
    story.forge(Page::word(root.self, Slot::kOwnerWord), 0);
  });
}

// A split cannot sort hints whose prefixes are tied, so it may leave some in a leaf far above their
// entries. A key before the leaf's own first entry has no other start there.
TEST(Search, HintFromFarBelowItsLeafDoesNotHideNearerOnes) {
  constexpr uint64_t kEntries = 300;
  Story story({}, {.slots_per_home = 64, .pages_per_home = 8});
  Caller& client = story.new_puppet();
  Engine& engine = client.process().engine();
  std::vector<Handle> handles;
  for (uint64_t i = 0; i < kEntries; ++i) {
    handles.push_back(story.run(client, client.insert(story.list(), tied(2 * i), i)).value());
    story.run(client, engine.settle());
  }
  const Cell stray = Cell::of(story.on_primary(slot_of(handles[0])));
  for (uint64_t i = 0; i < kEntries; ++i) {
    engine.tree().put({story.list(), 0, true, tied(2 * i), stray});
    story.run(client, engine.settle());
  }
  for (uint64_t i = 0; i < kEntries; ++i) {
    const uint64_t before = stats(client).hops;
    EXPECT_EQ(answer(story.run(client, client.find(story.list(), tied(2 * i + 1)))), "absent");
    ASSERT_LT(stats(client).hops - before, 10U) << i;
  }
}

TEST(Search, StartThatTurnsOutMarkedWhileReadingPastARunIsReplaced) {
  Story story({}, {.pages_per_home = 2});
  Caller& client = story.new_puppet();
  Engine& engine = client.process().engine();
  std::vector<Handle> handles;
  for (uint64_t id = 0; id < 7; ++id) {
    handles.push_back(story.run(client, client.insert(story.list(), tied(id), id)).value());
  }
  story.run(client, engine.settle());
  const Slot start = story.on_primary(slot_of(handles[0]));
  engine.tree().put({story.list(), 0, true, start.key, Cell::of(start)});
  story.run(client, engine.settle());

  Operation operation = engine.memory().begin();
  operation.deadline += 100 * kSecond;
  Position at(story.list(), tied(6), Position::Goal::kGap);
  at.seen.emplace_back(start).set_link(start.link);
  at.hops_until_seek = 0;
  for (uint64_t id = 0; id < 6; ++id) mark_and_crash(story, handles[id]);

  ASSERT_TRUE(
      story.run(client, engine.list().find({operation, engine.memory().homes().era()}, at)));
  EXPECT_EQ(at.pred().self, head_of(story.list()));
  EXPECT_EQ(at.next(), slot_of(handles[6]));
}

}  // namespace
}  // namespace farlist::sim
