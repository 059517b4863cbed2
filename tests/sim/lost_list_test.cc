// A list that has lost a part must not use up the memory of the others (H8).
#include "sim/story.h"

namespace farlist::sim {
namespace {

// A queue with an index. Its first entries were in a home that is lost. Its head, its index and
// its other entries are in sound ones.
class LostList : public testing::Test {
 protected:
  static constexpr int64_t kLength = 100;

  LostList() {
    world_.found();
    Process& founder = new_client();
    run(founder, founder.engine().join());
    queue_ = run(founder, founder.client().create("queue")).value();
    other_ = run(founder, founder.client().create("other")).value();
    while (tail_ < kLength) {
      EXPECT_EQ(insert(founder), "ok");
      world_.timeline().run_for(kMillisecond);
    }
    run(founder, founder.client().settle());
    founder.crash();
    veteran_ = &new_client();
    // It learns where the index is, and so has no more need of the head.
    EXPECT_EQ(run(*veteran_, veteran_->client().find(queue_, at(kLength - 1))), 0U);
    lose_the_front();
  }
  ~LostList() override { EXPECT_EQ(world_.timeline().failure().value_or(""), ""); }

  Process& new_client() {
    Process& process = world_.add_process({.latency = Story::kLatency});
    run(process, process.engine().memory().homes().reload());
    return process;
  }
  template <typename T>
  T run(Process& process, Task<T> task) {
    std::optional<T> outcome;
    process.spawn(store(std::move(task), outcome));
    world_.timeline().run_until([&] { return outcome.has_value(); }, 30 * kSecond);
    return outcome.value();
  }
  void run(Process& process, Task<> task) { run(process, finishing(std::move(task))); }

  std::string_view insert(Process& process) {
    const Result<Handle> handle = run(process, process.client().insert(queue_, at(tail_), 0));
    if (handle) handles_[tail_++] = *handle;
    return answer(handle);
  }
  std::string_view cancel(Process& process) {
    return answer(run(process, process.client().cancel(handles_.at(front_++))));
  }
  // Its entry was in the lost home.
  std::string_view cancel_a_lost_entry(Process& process) {
    return answer(run(process, process.client().cancel(queue_, at(-1))));
  }
  void lead_the_head_to(Pointer first) {
    const Pointer head = head_of(queue_);
    world_.forge(link_of(head), world_.on_mirror(head)->link.pointing_to(first).word());
  }

  World world_{static_cast<uint64_t>(GTEST_FLAG_GET(random_seed)),
               {.slots_per_home = 128, .pages_per_home = 16},
               false};
  Process* veteran_ = nullptr;  // A client from before the loss.
  List queue_;
  List other_;
  int64_t front_ = 0;
  int64_t tail_ = 0;
  std::map<int64_t, Handle> handles_;

 private:
  // Adds a home that is lost, and makes the head lead there.
  void lose_the_front() {
    const auto home = static_cast<HomeId>(world_.homes());
    world_.registry().visit(
        0, [&](Directory& directory) { ASSERT_TRUE(directory.advance(home, {.epoch = 1})); });
    lead_the_head_to(Pointer(home, world_.geometry().slots().first, 1));
  }
  template <typename T>
  static Task<> store(Task<T> task, std::optional<T>& outcome) {
    outcome = co_await task;
  }
  static Task<bool> finishing(Task<> task) {
    co_await task;
    co_return true;
  }
};

// The client that inserts never unlinks, so it has to learn from the other.
TEST_F(LostList, H8_QueueStopsTakingSlotsAndOtherListsCarryOn) {
  Process& inserter = new_client();
  Process& canceller = new_client();
  std::string_view last = insert(inserter);
  ASSERT_EQ(last, "ok");
  for (; last == "ok"; last = insert(inserter)) ASSERT_EQ(cancel(canceller), "ok");
  EXPECT_EQ(last, "lost");
  EXPECT_LT(tail_, 2 * kLength);
  for (int64_t price = 0; price < kLength; ++price) {
    ASSERT_EQ(answer(run(inserter, inserter.client().insert(other_, at(price), 0))), "ok");
  }
  while (front_ < tail_) ASSERT_EQ(cancel(canceller), "ok");
}

TEST_F(LostList, H8_NewClientTakesNoSlotForAClosedList) {
  Process& canceller = new_client();
  ASSERT_EQ(cancel(canceller), "ok");
  run(canceller, canceller.client().settle());
  EXPECT_EQ(insert(new_client()), "lost");
  Process& client = new_client();
  EXPECT_EQ(answer(run(client, client.client().replace(queue_, at(kLength - 1), 0, 1))), "lost");
  EXPECT_EQ(run(client, client.client().find(queue_, at(kLength - 1))), 0U);
}

// The veteran hears only that a node has been retired, and never touches the lost home.
TEST_F(LostList, H8_ClientFromBeforeTheLossTakesNoSlotForAClosedList) {
  Process& canceller = new_client();
  ASSERT_EQ(cancel(canceller), "ok");
  run(canceller, canceller.client().settle());
  world_.add_node(world_.machines()).info.ended = true;
  veteran_->spawn(veteran_->engine().memory().homes().follow_nodes());
  world_.timeline().run_for(2 * kSecond);
  EXPECT_EQ(insert(*veteran_), "lost");
}

// Their successor would be in the lost home. The sweep could not judge a slot that they had
// written.
TEST_F(LostList, H8_InsertsThatAnswerLostLeaveNoWrittenSlotBehind) {
  const auto written_slots = [this] {
    size_t count = 0;
    const BlockRange& range = world_.geometry().slots();
    for (HomeId home = 0; home + 1U < world_.homes(); ++home) {
      for (uint32_t block = range.first; block < range.end; ++block) {
        const Slot slot = *world_.on_mirror(Pointer(home, block, 0));
        count += static_cast<size_t>(slot.claim.held() && slot.owner.list() == queue_ &&
                                     slot.key.price < 0);
      }
    }
    return count;
  };
  Process& client = new_client();
  for (int64_t price = -1; price > -kLength; --price) {
    ASSERT_EQ(answer(run(client, client.client().insert(queue_, at(price), 0))), "lost");
    ASSERT_EQ(answer(run(client, client.client().insert(other_, at(price), 0))), "ok");
  }
  run(client, client.client().settle());
  EXPECT_EQ(written_slots(), 0U);
}

// As if the client that marked the entry had died.
TEST_F(LostList, H8_SweepClosesTheList) {
  const Link link = world_.on_mirror(slot_of(handles_[0]))->link;
  world_.forge(link_of(slot_of(handles_[0])),
               link.pointing_to(link.target(), Link::kAnonymous).word());
  Process& janitor = new_client();
  janitor.engine().become_janitor();
  run(janitor, janitor.engine().join());
  world_.timeline().run_for(10 * kSecond);
  EXPECT_EQ(insert(new_client()), "lost");
}

// Nothing is marked, so there is nothing that anybody could fail to unlink.
TEST_F(LostList, H8_QueueWhoseCancelsAllAnswerLostStopsTakingSlots) {
  Process& inserter = new_client();
  Process& canceller = new_client();
  std::string_view last = insert(inserter);
  ASSERT_EQ(last, "ok");
  for (; last == "ok"; last = insert(inserter)) ASSERT_EQ(cancel_a_lost_entry(canceller), "lost");
  EXPECT_EQ(last, "lost");
  EXPECT_LT(tail_, 2 * kLength);
}

// The lost entry was marked, and whoever marked it unlinks it just after the cancel has come by.
TEST_F(LostList, H8_ListThatIsWholeAgainIsNotClosed) {
  Process& client = new_client();
  ASSERT_EQ(cancel_a_lost_entry(client), "lost");
  lead_the_head_to(slot_of(handles_[0]));
  run(client, client.client().settle());
  // An insert would open it again.
  EXPECT_FALSE(world_.on_mirror(head_of(queue_))->is_closed());
  EXPECT_EQ(insert(client), "ok");
  EXPECT_EQ(insert(new_client()), "ok");
}

// The same, but the unlink comes after the list has been closed.
TEST_F(LostList, H8_ListThatIsWholeAgainIsOpened) {
  Process& client = new_client();
  ASSERT_EQ(cancel_a_lost_entry(client), "lost");
  run(client, client.client().settle());
  lead_the_head_to(slot_of(handles_[0]));
  Process& janitor = new_client();
  janitor.engine().become_janitor();
  run(janitor, janitor.engine().join());
  world_.timeline().run_for(10 * kSecond);
  const std::string_view end = insert(new_client());
  EXPECT_EQ(end, "ok") << "the insert ended " << end;
}

TEST_F(LostList, H8_ClientThatWasRefusedInsertsOnceTheListIsWhole) {
  Process& client = new_client();
  ASSERT_EQ(cancel_a_lost_entry(client), "lost");
  run(client, client.client().settle());
  Process& other = new_client();
  ASSERT_EQ(insert(client), "lost");
  world_.timeline().run_for(2 * kSecond);
  ASSERT_EQ(insert(other), "lost");
  lead_the_head_to(slot_of(handles_[0]));
  EXPECT_EQ(insert(client), "ok");
  EXPECT_EQ(insert(other), "ok");
}

// No node has ended, and the veteran never touches the lost home.
TEST_F(LostList, H8_ClientThatSuspectsNothingStopsInTheEnd) {
  Process& canceller = new_client();
  ASSERT_EQ(cancel(canceller), "ok");
  run(canceller, canceller.client().settle());
  // Refused inserts count too, and leave memory for the rest.
  std::string_view last = "exists";
  for (uint32_t i = 0; last == "exists" && i < 2 * tuning::kUpdatesBetweenGlancesAtAHead; ++i) {
    last = answer(run(*veteran_, veteran_->client().insert(queue_, at(kLength - 1), 0)));
  }
  EXPECT_EQ(last, "lost");
}

// As after a stale copy was accepted: the list is damaged, and the client knows of no lost home.
TEST_F(LostList, H8_ClientThatReadsTheHeadAnywayTakesNoSlotForAClosedList) {
  const Pointer head = head_of(other_);
  world_.forge(slot_word(head, Slot::kValueWord), world_.on_mirror(head)->value | Slot::kClosed);
  EXPECT_EQ(answer(run(*veteran_, veteran_->client().insert(other_, at(0), 0))), "lost");
}

// A known issue. The first entry behind the loss lacks its linked bit. Memory would look the same
// if its insert had never linked it.
TEST_F(LostList, DISABLED_SlotThatWasBeingLinkedIsAccountedFor) {
  const Pointer slot = slot_of(handles_[0]);
  const Owner without_bit(queue_, Owner::kEntry, world_.on_mirror(slot)->claim);
  world_.forge(slot_word(slot, Slot::kOwnerWord), without_bit.word());
  Process& janitor = new_client();
  janitor.engine().become_janitor();
  run(janitor, janitor.engine().join());
  world_.timeline().run_for(10 * kSecond);
  const Slot now = *world_.on_mirror(slot);
  EXPECT_TRUE(now.owner.linked() || !now.claim.held()) << "the slot is neither live nor retired";
}

TEST_F(LostList, H8_ListStaysOpenWhileEveryCancelledSlotComesBack) {
  Process& client = new_client();
  for (front_ = kLength / 2; tail_ < 2 * kLength;) {
    ASSERT_EQ(insert(client), "ok");
    ASSERT_EQ(cancel(client), "ok");
    world_.timeline().run_for(kMillisecond);
  }
}

TEST_F(LostList, DropByAClientFromBeforeTheLossChangesNothing) {
  EXPECT_EQ(answer(run(*veteran_, veteran_->client().drop("queue"))), "lost");
  Process& client = new_client();
  EXPECT_EQ(answer(run(client, client.client().find(queue_, at(kLength - 1)))), "ok");
  EXPECT_EQ(answer(run(client, client.client().create("queue"))), "exists");
}

TEST_F(LostList, ClearOfAllListsGoesOnPastNamesThatAreLost) {
  Name lost{.part = 0};
  while (lost.part == Name::parse("queue")->part || lost.part == Name::parse("other")->part)
    ++lost.part;
  const Pointer head = head_of(lost.catalogue());
  const Pointer first = world_.on_mirror(head_of(queue_))->link.target();
  world_.forge(link_of(head), world_.on_mirror(head)->link.pointing_to(first).word());
  Process& client = new_client();
  ASSERT_TRUE(run(client, client.client().insert(other_, at(1), 0)));
  EXPECT_EQ(answer(run(client, client.client().names())), "lost");
  EXPECT_EQ(answer(run(client, client.client().clear_all())), "unknown");
  EXPECT_EQ(run(client, client.client().count(other_)), 0U);
}

TEST_F(LostList, ClearOfAllListsReachesOneWhoseNameIsLost) {
  const Pointer head = head_of(Name::parse("other")->catalogue());
  const Pointer first = world_.on_mirror(head_of(queue_))->link.target();
  world_.forge(link_of(head), world_.on_mirror(head)->link.pointing_to(first).word());
  Process& client = new_client();
  ASSERT_TRUE(run(client, client.client().insert(other_, at(1), 0)));
  EXPECT_EQ(answer(run(client, client.client().clear_all())), "unknown");
  EXPECT_EQ(run(client, client.client().count(other_)), 0U);
}

// Hints lead to the name, but only the link before it can say that it is absent.
TEST_F(LostList, NameBehindALostOneIsNotDropped) {
  Process& client = new_client();
  std::map<Key, std::string> names;
  for (int i = 0; names.size() < 20; ++i) {
    const std::string text = fmt::format("book{}", i);
    const Name name = *Name::parse(text);
    if (name.part != Name::parse("other")->part) continue;
    ASSERT_TRUE(run(client, client.client().create(names[name.key] = text)));
  }
  names[Name::parse("other")->key] = "other";
  for (const auto& [key, text] : names) ASSERT_TRUE(run(client, client.client().open(text)));
  run(client, client.client().settle());
  const Pointer head = head_of(Name::parse("other")->catalogue());
  const Pointer lost = world_.on_mirror(head_of(queue_))->link.target();
  world_.forge(link_of(head), world_.on_mirror(head)->link.pointing_to(lost).word());
  while (!names.empty() && !run(client, client.client().open(names.begin()->second))) {
    names.erase(names.begin());
  }
  ASSERT_FALSE(names.empty());
  const std::string first = names.begin()->second;
  EXPECT_EQ(answer(run(client, client.client().drop(first))), "lost");
  EXPECT_EQ(answer(run(client, client.client().create(first))), "exists");
}

// Only hints lead to it, and no search could store them again.
TEST_F(LostList, NameBehindALostOneOutlastsAShortageOfPages) {
  Process& client = new_client();
  const Name other = *Name::parse("other");
  std::map<Key, std::string> names{{other.key, "other"}};
  for (int i = 0; names.size() < 20; ++i) {
    const std::string text = fmt::format("book{}", i);
    const Name name = *Name::parse(text);
    if (name.part != other.part) continue;
    ASSERT_TRUE(run(client, client.client().create(names[name.key] = text)));
  }
  for (const auto& [key, text] : names) ASSERT_TRUE(run(client, client.client().open(text)));
  run(client, client.client().settle());
  const Slot head = *world_.on_mirror(head_of(other.catalogue()));
  const Pointer lost = world_.on_mirror(head_of(queue_))->link.target();
  world_.forge(link_of(head_of(other.catalogue())), head.link.pointing_to(lost).word());
  const auto open_the_last = [&] {
    Process& opener = new_client();
    return answer(run(opener, opener.client().open(names.rbegin()->second)));
  };
  ASSERT_EQ(open_the_last(), "ok");

  const Pointer root = Root(head.extra).page();
  const Held page{root, world_.page(world_.route(root.home()).at.primary, root).claim};
  Process& janitor = new_client();
  Engine& sweeper = janitor.engine();
  const auto take_back = [&](Attempt attempt) {
    return sweeper.tree().check_reachable(attempt, page, Tree::Reclaim::kEvenIfUseful);
  };
  ASSERT_TRUE(run(janitor, sweeper.memory().try_once(Urgency::kNow, sweeper.memory().homes().era(),
                                                     take_back)));
  EXPECT_EQ(open_the_last(), "ok") << "the name is out of reach";
}

TEST_F(LostList, NameBeforeALostOneIsNotDropped) {
  const Name name = *Name::parse("other");
  Slot entry = *world_.on_mirror(head_of(name.catalogue()));
  while (entry.key != name.key) entry = *world_.on_mirror(entry.link.target());
  const Pointer lost = world_.on_mirror(head_of(queue_))->link.target();
  world_.forge(link_of(entry.self), entry.link.pointing_to(lost).word());
  Process& client = new_client();
  EXPECT_EQ(answer(run(client, client.client().drop("other"))), "lost");
  EXPECT_EQ(run(client, client.client().open("other")), other_);
}

TEST_F(LostList, MemoryIsFullThoughStrandedSlotsStayMarked) {
  Process& janitor = new_client();
  janitor.engine().become_janitor();
  run(janitor, janitor.engine().join());
  Process& filler = new_client();
  int64_t price = 0;
  const auto fill = [&] {
    std::string_view said = "ok";
    while (said == "ok") said = answer(run(filler, filler.client().insert(other_, at(price++), 0)));
    return said;
  };
  run(filler, filler.engine().join());
  for (const int64_t stranded : {int64_t{1}, kLength - 1}) {  // The long run clogs its list.
    while (front_ < stranded) ASSERT_EQ(cancel(*veteran_), "ok");
    fill();
    world_.timeline().run_for(10 * kSecond);  // What others had claimed comes back.
    EXPECT_EQ(fill(), "full") << stranded;
  }
}

// Beside a lost home a marked slot may be stranded, but this one is not.
TEST_F(LostList, MemoryIsNotFullAfterACancel) {
  Process& janitor = new_client();
  janitor.engine().become_janitor();
  run(janitor, janitor.engine().join());
  Process& filler = new_client();
  int64_t price = 0;
  const auto insert_by = [&](Process& process) {
    return answer(run(process, process.client().insert(other_, at(price++), 0)));
  };
  while (insert_by(filler) != "full") ASSERT_LT(price, 100 * kLength);
  world_.timeline().run_for(10 * kSecond);  // What others had claimed comes back.
  while (insert_by(filler) != "full") ASSERT_LT(price, 100 * kLength);

  janitor.crash();  // Its sweep would soon retire the slot.
  filler.crash();
  Process& canceller = new_client();
  Process& inserter =
      world_.add_process({.latency = Story::kLatency, .deadline = 20 * kMillisecond});
  run(inserter, inserter.engine().memory().homes().reload());
  ASSERT_EQ(answer(run(canceller, canceller.client().cancel(other_, at(0)))), "ok");
  canceller.pause();  // As a blocking client does between its calls.
  const std::string_view said = insert_by(inserter);
  EXPECT_NE(said, "full") << "the insert ended " << said;

  // Now it advances the era and sweeps, and is not told `full` however long that takes.
  run(inserter, inserter.engine().join());
  std::string_view later = "unavailable";
  for (int i = 0; i < 1000 && later == "unavailable"; ++i) later = insert_by(inserter);
  EXPECT_EQ(later, "ok");
  canceller.resume();
}

// A known issue. A drop cannot unlink what lies behind the loss.
TEST_F(LostList, DISABLED_SlotsOfADoomedListComeBack) {
  const Slot head = *world_.on_mirror(head_of(queue_));
  world_.forge(slot_word(head_of(queue_), Slot::kOwnerWord), head.owner.as_doomed().word());
  Process& janitor = new_client();
  janitor.engine().become_janitor();
  run(janitor, janitor.engine().join());
  world_.timeline().run_for(20 * kSecond);
  const Handle last = handles_.at(kLength - 1);
  EXPECT_NE(world_.on_mirror(slot_of(last))->claim.word(), last.claim) << "the slot is still held";
}

// A known issue. A client looks at the head only now and then.
TEST_F(LostList, DISABLED_ClientThatHasJustLookedTakesNoSlotForAClosedList) {
  Process& inserter = new_client();
  ASSERT_EQ(insert(inserter), "ok");
  Process& canceller = new_client();
  ASSERT_EQ(cancel(canceller), "ok");
  run(canceller, canceller.client().settle());
  world_.timeline().run_for(10 * kSecond);
  EXPECT_EQ(insert(inserter), "lost") << "the insert took a slot";
}

// As if the loss had come in the midst of a drop.
TEST_F(LostList, X7_DoomedListGivesUpItsName) {
  const Slot head = *world_.on_mirror(head_of(queue_));
  world_.forge(slot_word(head_of(queue_), Slot::kOwnerWord), head.owner.as_doomed().word());
  Process& janitor = new_client();
  janitor.engine().become_janitor();
  run(janitor, janitor.engine().join());
  Process& client = new_client();
  ASSERT_EQ(answer(run(client, client.client().create("queue"))), "ok");
  EXPECT_EQ(insert(*veteran_), "no_such_list");
  world_.timeline().run_for(10 * kSecond);
  EXPECT_TRUE(world_.on_mirror(head_of(queue_))->claim.held());
  const List heir = run(client, client.client().open("queue")).value();
  EXPECT_EQ(run(client, client.client().count(heir)), 0U);
}

TEST_F(LostList, H8_NextListWithTheIdOfAClosedOneIsOpen) {
  Process& client = new_client();
  const Pointer head = head_of(other_);
  Slot slot = *world_.on_mirror(head);
  world_.forge(slot_word(head, Slot::kValueWord), slot.value | Slot::kClosed);
  const Pointer lost = world_.on_mirror(head_of(queue_))->link.target();
  world_.forge(link_of(head), slot.link.pointing_to(lost).word());
  for (int i = 0; i < 2; ++i) {
    ASSERT_EQ(answer(run(client, client.client().insert(other_, at(0), 0))), "lost");
  }
  // As if it had been dropped, and its head reused.
  slot.claim = slot.claim.taken_in(slot.claim.era());
  slot.owner = Owner(other_, Owner::kHead, slot.claim).as_linked();
  world_.forge(slot_word(head, Slot::kClaimWord), slot.claim.word());
  world_.forge(slot_word(head, Slot::kOwnerWord), slot.owner.word());
  world_.forge(slot_word(head, Slot::kValueWord), slot.value);
  world_.forge(link_of(head), slot.link.word());
  EXPECT_EQ(answer(run(client, client.client().insert(other_, at(0), 0))), "no_such_list");
  EXPECT_EQ(answer(run(client, client.client().insert(slot.headed_list(), at(0), 0))), "ok");
}

}  // namespace
}  // namespace farlist::sim
