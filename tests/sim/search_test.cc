#include "list/search.h"

#include "sim/story.h"

namespace farlist::sim {
namespace {

// Keys that all have one sketch, so that whoever reads one hint of a leaf reads them all.
constexpr Key tied(uint64_t id) { return {int64_t{1} << 62, uint64_t{1} << 63, id}; }

void mark_and_crash(Story& story, const Handle& handle) {
  Caller& canceller = story.new_puppet();
  ASSERT_EQ(answer(story.run(canceller, canceller.cancel(handle))), "ok");
  canceller.process().crash();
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
  story.run(client, engine.tree().put(engine.memory().begin(), story.list(), 0, start.key,
                                      Cell::of(start), true));

  Op op = engine.memory().begin();
  op.deadline += 100 * kSecond;
  Search search(engine.memory(), engine.hints(), op, story.list(), tied(6));
  search.know(start);
  for (uint64_t id = 0; id < 6; ++id) mark_and_crash(story, handles[id]);

  ASSERT_TRUE(story.run(client, search.run()));
  EXPECT_EQ(search.pred().self, head_of(story.list()));
  EXPECT_EQ(search.next(), slot_of(handles[6]));
}

}  // namespace
}  // namespace farlist::sim
