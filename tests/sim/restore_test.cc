// `restore`, with a kill or a stall before each of its steps. Its runs go past the history's
// record, so the lists are read past that too.
#include "dump/dump.h"
#include "sim/command.h"

namespace farlist::sim {
namespace {

constexpr size_t kLeastSteps = 20;

// One list is long enough for a run, and the other's entries are inserted one by one.
class Restoration {
 public:
  explicit Restoration(bool standbys = true)
      : story({}, {.slots_per_home = 32, .standbys = standbys}) {
    const auto spool = EntryFile::spool_beside(testing::TempDir() + "dump").value();
    for (const auto& [name, count] : {std::pair("long", 20), std::pair("short", 2)}) {
      std::vector<Entry> entries;
      for (int64_t price = 1; price <= count; ++price) {
        entries.push_back({at(price), 7});
        wanted[name].push_back(price);
      }
      EXPECT_TRUE(dump_.lists.emplace_back(DumpedList{name}).entries.append(spool, entries));
    }
  }

  // Gives whether it has stalled.
  bool run(
      RestoreMode mode, size_t step = Command::kNoStep, std::function<void()> meanwhile = [] {}) {
    Command command(story, step, std::move(meanwhile));
    command.run([&] { outcome = restore(command.process().client(), dump_, mode); });
    inserted += outcome ? outcome->inserted : 0;
    return command.has_stalled();
  }

  std::map<std::string, Prices> lists() {
    std::map<std::string, Prices> found;
    Command reader(story);
    AsyncClient& client = reader.process().client();
    reader.run([&] {
      for (const DumpedList& dumped : dump_.lists) {
        const Result<List> list = client.run(client.open(dumped.name));
        if (!list) continue;
        std::vector<Entry> entries;
        for (farlist::Cursor cursor{*list, Key::min()}; cursor.from;) {
          ASSERT_TRUE(client.run(client.advance(cursor, kWholeList, entries)));
        }
        Prices& prices = found[dumped.name];
        for (const Entry& entry : entries) prices.push_back(entry.key.price);
      }
    });
    return found;
  }

  void expect_whole() {
    story.await_tidiness();
    EXPECT_EQ(lists(), wanted);
    EXPECT_LE(inserted, dump_.entries());
  }

  Story story;
  std::map<std::string, Prices> wanted;
  Answer<Restored> outcome;  // Of the run that has ended last.
  size_t inserted = 0;       // As all runs together have reported.

 private:
  Dump dump_;
};

TEST(Restore, RunThatIsInterruptedIsFinishedByAMerge) {
  for (const bool stalls_for_long : {false, true}) {
    at_each_step(kLeastSteps, [&](size_t step) {
      Restoration all;
      const bool has_stalled = all.run(RestoreMode::kIntoEmptyLists, step, [&] {
        all.run(RestoreMode::kMerge);
        EXPECT_TRUE(all.outcome) << all.outcome.error();
        if (stalls_for_long) all.expect_whole();  // Its slots have come free by then.
      });
      all.expect_whole();
      return has_stalled;
    });
  }
}

TEST(Restore, OutlastsTheDeathOfAMachineAtAnyStep) {
  at_each_step(kLeastSteps, [](size_t step) {
    Restoration all;
    const bool has_stalled = all.run(RestoreMode::kIntoEmptyLists, step, [&] {
      all.story.lose_and_mend({static_cast<NodeId>(step % 3), 0});
    });
    EXPECT_TRUE(all.outcome) << all.outcome.error();
    all.expect_whole();
    return has_stalled;
  });
}

TEST(Restore, DoesNotBeginWhileSomeHomeTakesNoWrites) {
  Restoration all(/*standbys=*/false);
  all.story.take_spares([] { return FenceKey::reserved(99, 2, 0); });
  all.story.world().set_state(0, Node::kDead);
  all.story.new_client().process().engine().become_janitor();
  all.story.world().timeline().run_for(6 * kSecond);
  all.run(RestoreMode::kIntoEmptyLists);
  ASSERT_FALSE(all.outcome);
  EXPECT_THAT(all.outcome.error(), testing::HasSubstr("take no writes; nothing changed"));
  EXPECT_THAT(all.lists(), testing::IsEmpty());
}

}  // namespace
}  // namespace farlist::sim
