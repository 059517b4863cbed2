// Stretches without hints that take several deadlines to pass, as clients leave them that exit in
// the midst of their work. A search that runs out of time must leave the next one less to do.
#include <numeric>

#include "sim/story.h"

namespace farlist::sim {
namespace {

// A deadline is then fewer than 200 round trips, and an attempt fewer than 50.
constexpr Nanos kFar = 5 * kMillisecond;  // One way.
constexpr Nanos kEra = 150 * kMillisecond;
constexpr uint64_t kNodes = 500;
constexpr int kMostTries = 8;

constexpr Key at_time(uint64_t time) { return {1000, time, 0}; }
constexpr uint64_t kFirstTime = uint64_t{1} << 40;
constexpr uint64_t kLastTime = kFirstTime + (1 << 30);

enum class Stretch : uint8_t { kEntries, kMarkedEntries, kEntriesInASlice, kFans, kMarkedFans };

std::ostream& operator<<(std::ostream& out, Stretch stretch) {
  constexpr std::array kNames{"Entries", "MarkedEntries", "EntriesInASlice", "Fans", "MarkedFans"};
  return out << kNames.at(static_cast<size_t>(stretch));
}

void cancel_and_crash(Story& story, Pointer entry) {
  Caller& canceller = story.new_puppet();
  const Handle handle = story.on_primary(entry).handle(story.list());
  ASSERT_EQ(answer(story.run(canceller, canceller.cancel(handle))), "ok");
  canceller.process().crash();
}

// A list with an index, which ends with the stretch and then the entry `last_`.
class Waymarks : public testing::TestWithParam<Stretch> {
 protected:
  explicit Waymarks(size_t machines = 3) : machines_(machines) {
    Caller& writer = story_.new_puppet();
    const auto add = [&](uint64_t time) {
      return slot_of(story_.run(writer, writer.insert(story_.list(), at_time(time), 7)).value());
    };
    const Pointer front = add(1);
    const bool of_fans = GetParam() == Stretch::kFans || GetParam() == Stretch::kMarkedFans;
    for (uint64_t i = 1; !of_fans && i <= kNodes; ++i) entries_.push_back(add(kFirstTime + i));
    last_ = add(kLastTime);
    story_.run(writer, writer.process().client().settle());
    for (const Pointer entry : entries_) story_.run(writer, erase_hint(writer, entry));
    story_.run(writer, erase_hint(writer, last_));
    story_.run(writer, writer.process().client().settle());
    writer.process().crash();

    if (GetParam() == Stretch::kMarkedEntries) {
      for (const Pointer entry : entries_) cancel_and_crash(story_, entry);
    }
    if (GetParam() == Stretch::kEntriesInASlice) {
      // The last stone has the first time, and its slice holds all the entries.
      lay_fan(front, {at_time(kFirstTime - (uint64_t{Slices::kLast} << 32)), 64 + 32}, false);
    }
    for (uint64_t i = kNodes; of_fans && i != 0; --i) {
      lay_fan(front, {at_time(kFirstTime + 1024 * i), 64}, GetParam() == Stretch::kMarkedFans);
    }
    story_.pass_eras(kLag + 1);
  }

  // Runs a call of a client, while eras pass as they do on such a network.
  template <typename T>
  T run(Caller& client, Task<T> call) {
    const auto outcome = story_.start(client, std::move(call));
    while (!*outcome) {
      story_.world().timeline().run_for(kEra);
      story_.pass_eras(1);
    }
    return **outcome;
  }

  size_t machines_;
  Story story_{
      {10, 20, 30, 40, 50, 60, 70, 80, 90, 100, 110, 120, 130, 140, 150, 160},
      {.machines = machines_, .slots_per_home = 256, .pages_per_home = 16, .fans_per_home = 80}};
  std::vector<Pointer> entries_;  // Of the stretch.
  Pointer last_;
  std::vector<Address> signatures_;  // Of the fans.

 private:
  Task<> erase_hint(Caller& client, Pointer entry) {
    const Slot slot = story_.on_primary(entry);
    Engine& engine = client.process().engine();
    Operation operation = engine.memory().begin();
    co_await engine.index().erase_hints({operation, engine.memory().homes().era()}, {&slot, 1});
  }

  // Links a fan behind `pred`, and sets its linked bit.
  void lay_fan(Pointer pred, const Slices& slices, bool marked) {
    World& world = story_.world();
    const BlockRange& range = world.geometry().fans();
    const Pointer place(fans_ % world.homes(), range.first + fans_ / world.homes(), 0);
    ++fans_;
    const Era era = story_.janitor().process().engine().memory().homes().era();
    const Claim claim = story_.on_primary(Pointer::to_stone(place, 0)).claim.taken_in(era);
    const Held block{Pointer(place.home(), place.index(), claim.generation()), claim};
    const Address header = block.pointer.address(range);
    signatures_.push_back(header.word(Fan::kSignatureWord));
    const Link link = story_.on_primary(pred).link;
    story_.world().note_change(header, era);
    story_.forge(header.word(Slot::kClaimWord), claim.word());
    story_.run(story_.janitor(), write_fan(block, slices, link.target()));
    story_.forge(link_of(pred), link.pointing_to(Pointer::to_stone(block.pointer, 0)).word());
    story_.forge(header, Owner(story_.list(), Owner::kFan, claim).as_linked().word());
    for (uint32_t i = 0; marked && i < Slices::kCount; ++i) {
      const Slot stone = story_.on_primary(Pointer::to_stone(block.pointer, i));
      story_.forge(link_of(stone.self),
                   stone.link.pointing_to(stone.link.target(), Link::kAnonymous).word());
    }
  }
  Task<> write_fan(Held block, Slices slices, Pointer next) {
    Operation operation = story_.janitor().process().engine().memory().begin();
    Round round(Attempt(operation, block.claim.era()));
    Fan::write(round, block, story_.list(), slices, next);
    co_await round.run();
  }

  uint32_t fans_ = 0;
};

// Each try is by a new client, so only what is in the list can help it.
TEST_P(Waymarks, CallThatIsMadeAgainGetsPastTheStretch) {
  for (const Pointer entry : entries_) story_.clear_linked_bit(slot_word(entry, Slot::kOwnerWord));
  // As if the slice's owner lived on. Otherwise a passer would lift it, and put all the hints (S8).
  if (GetParam() == Stretch::kEntriesInASlice) story_.forge(signatures_.front(), 1'000'000);
  int tries = 0;
  for (bool found = false; !found; ++tries) {
    ASSERT_LT(tries, kMostTries);
    Caller& client = story_.new_client({.latency = kFar});
    found = run(client, client.find(story_.list(), at_time(kLastTime))).has_value();
    client.process().crash();
  }
  EXPECT_GT(tries, 1) << "the stretch is too short";
}

// As on 200 slow machines, a deadline has time for fewer round trips than lie between waymarks.
TEST_P(Waymarks, CallsOfADozenRoundTripsGetPastTheStretch) {
  constexpr uint64_t kPassed = 24;
  const Key key = at_time(kFirstTime + (entries_.empty() ? 1024 * kPassed : kPassed));
  std::string_view end = "unavailable";
  uint64_t tries = 0;
  for (; end == "unavailable"; ++tries) {
    ASSERT_LT(tries, kPassed) << "the calls get no further";
    Caller& client = story_.new_client({.latency = kFar, .deadline = 12 * 2 * kFar});
    client.process().is_steady = true;
    end = answer(run(client, client.find(story_.list(), key)));
    story_.world().timeline().run_for(kEra);
    client.process().crash();
  }
  EXPECT_GT(tries, 1U) << "the stretch is too short";
}

TEST_P(Waymarks, SweepReachesAMarkedEntryBehindTheStretch) {
  cancel_and_crash(story_, last_);
  story_.new_client({.latency = kFar}).process().engine().become_janitor();
  // The sweep goes on once in each pass, and a pass takes about six seconds.
  for (Nanos waited = 0; story_.on_primary(last_).claim.held(); waited += kSecond) {
    ASSERT_LT(waited, 60 * kSecond);
    story_.world().timeline().run_for(kSecond);
  }
}

INSTANTIATE_TEST_SUITE_P(, Waymarks,
                         testing::Values(Stretch::kEntries, Stretch::kMarkedEntries,
                                         Stretch::kEntriesInASlice, Stretch::kFans,
                                         Stretch::kMarkedFans),
                         testing::PrintToStringParamName());

class WaymarksOnTheLastMachine : public Waymarks {
 protected:
  WaymarksOnTheLastMachine() : Waymarks(2) { story_.world().set_state(0, Node::kDead); }
};

// Nobody can leave a waymark or unlink anything, and no trawl finds fans.
TEST_P(WaymarksOnTheLastMachine, H13_WalkGetsPastTheStretch) {
  Caller& near = story_.new_client();
  ASSERT_EQ(answer(story_.run(near, near.walk(story_.list()))), "ok");
  near.process().crash();
  Caller& far = story_.new_client({.latency = kFar});
  std::string_view end;
  for (int tries = 0; tries < kMostTries && end != "ok"; ++tries) {
    end = answer(story_.run(far, far.walk(story_.list())));
  }
  EXPECT_EQ(end, "ok") << "the walk ended " << end;
}

INSTANTIATE_TEST_SUITE_P(, WaymarksOnTheLastMachine, testing::Values(Stretch::kMarkedFans),
                         testing::PrintToStringParamName());

// The cluster has no pages, so only the client can remember how far its search came.
TEST(WithoutAnIndex, SearchThatIsMadeAgainGetsPastALongStretch) {
  Prices prices(300);
  std::iota(prices.rbegin(), prices.rend(), 1);
  Story story(prices, {.slots_per_home = 200, .pages_per_home = 0});
  story.pass_eras(kLag + 1);
  const auto find_last = [&](Caller& client) {
    return std::string(answer(story.run(client, client.find(story.list(), at(300)))));
  };
  ASSERT_EQ(find_last(story.new_puppet()), "ok");
  Caller& far = story.new_client({.latency = 5 * kMillisecond});
  std::string end;
  for (int tries = 0; tries < 8 && end != "ok"; ++tries) end = find_last(far);
  EXPECT_EQ(end, "ok") << "the search ended " << end;
}

// A list without an index, whose entries 1 to 40 are old enough for waymarks.
class Waymark : public testing::Test {
 protected:
  static Prices prices() {
    Prices prices(40);
    std::iota(prices.rbegin(), prices.rend(), 1);
    return prices;
  }
  void mark_from(int64_t first) {
    for (int64_t price = first; price < 40; ++price) {
      cancel_and_crash(story_, story_.slot_of(price));
    }
  }
  Task<Result<uint64_t>> find_last(Caller& reader) { return reader.find(story_.list(), at(40)); }

  Story story_{prices(), {.machines = 2, .slots_per_home = 32, .pages_per_home = 0}};
};

TEST_F(Waymark, LastMachineServesReadsPastMarkedEntriesThatItCannotUnlink) {
  mark_from(1);
  story_.world().set_state(0, Node::kDead);
  Caller& reader = story_.new_puppet();
  EXPECT_EQ(story_.run(reader, find_last(reader)), 40U);
}

// Without their linked bits no trawl finds them, so the search has to pass every waymark.
TEST_F(Waymark, LastMachineServesReadsPastMarkedEntriesThatNoTrawlFinds) {
  mark_from(1);
  for (int64_t price = 1; price < 40; ++price) {
    story_.clear_linked_bit(slot_word(story_.slot_of(price), Slot::kOwnerWord));
  }
  story_.world().set_state(0, Node::kDead);
  Caller& reader = story_.new_puppet();
  EXPECT_EQ(story_.run(reader, find_last(reader)), 40U);
}

// The unlink would take the link into a new segment, for which it needs the era (E5).
TEST_F(Waymark, ReadDoesNotDependOnTheErasHome) {
  mark_from(2);
  const Link link = story_.on_primary(story_.slot_of(1)).link;
  story_.forge(link_of(story_.slot_of(1)),
               (link.word() & ~Version::kMax) | (Eras::kSegmentVersions - 1));
  Caller& reader = story_.new_puppet();
  const auto asks = std::make_shared<int>(0);
  story_.world().meddler = [asks](Process&, NodeId, std::span<const std::byte> message) {
    const auto at_era = [](const Access& access) { return access.offset() == header::kEra; };
    if (!any_access(message, at_era)) return Fate::kDelivered;
    ++*asks;
    return Fate::kLost;
  };
  EXPECT_EQ(story_.run(reader, find_last(reader)), 40U);
  EXPECT_EQ(*asks, 0);
}

TEST_F(Waymark, InsertThatBeatsTheUnlinkIsKept) {
  mark_from(2);
  Caller& reader = story_.new_puppet();
  story_.pause_before(reader, story_.link_on_mirror());
  const auto found = story_.start(reader, reader.find(story_.list(), at(30)));
  story_.await_cues();
  ASSERT_EQ(story_.insert(story_.new_puppet(), 5), "ok");
  reader.process().resume();
  EXPECT_EQ(answer(story_.finish(found)), "absent");
  EXPECT_EQ(story_.walk(), (Prices{1, 5, 40}));
}

// Whichever copy has the unlink, the marked entries are freed only once neither leads to them.
TEST_F(Waymark, UnlinkOnTheMirrorAloneLeaksNothing) {
  mark_from(2);
  Caller& reader = story_.new_puppet();
  story_.leave_half_done(Story::kMirror, reader, find_last(reader));
  story_.await_tidiness();
  EXPECT_EQ(story_.walk(), (Prices{1, 40}));
}

TEST_F(Waymark, UnlinkOnThePrimaryAloneLeaksNothing) {
  mark_from(2);
  Caller& reader = story_.new_puppet();
  story_.leave_half_done(Story::kPrimary, reader, find_last(reader));
  story_.await_tidiness();
  EXPECT_EQ(story_.walk(), (Prices{1, 40}));
}

}  // namespace
}  // namespace farlist::sim
