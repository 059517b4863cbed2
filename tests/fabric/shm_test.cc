#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>

#include "base/random.h"
#include "fabric/segment.h"
#include "fabric/shm/segment_file.h"
#include "fabric/shm/tenancy.h"
#include "rig.h"

namespace farlist::fabric::shm {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint32_t kWord = 64;

class ShmTest : public testing::Test {
 protected:
  ShmTest() { rig_.start(0); }

  Tenancy tenancy() const { return Tenancy::begin(rig_.segment()).value(); }

  Rig rig_{{}};
};

TEST_F(ShmTest, TheSegmentIsPrivateAndCanBeRemoved) {
  namespace fs = std::filesystem;
  const fs::path path = "/dev/shm/" + rig_.segment();
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_THAT(create_shm_segment(rig_.segment()).error(), HasSubstr("exists"));
  remove_shm_segment(rig_.segment());
  EXPECT_THAT(make_shm_transport(1, rig_.segment()).error(), HasSubstr(path.string()));
}

TEST_F(ShmTest, ASegmentOfAnotherWireVersionIsRefused) {
  ++SegmentFile::open(rig_.segment())->lobby().wire_version;
  EXPECT_THAT(make_shm_transport(1, rig_.segment()).error(), HasSubstr("version"));
  Memory memory = Memory::create(1, 4096).value();
  ServerCounters counters;
  EXPECT_THAT(start_shm_server({rig_.segment(), {.node = 1}}, memory, counters).error(),
              HasSubstr("version"));
}

TEST_F(ShmTest, ClustersSideBySideShareNothing) {
  Rig other({});
  other.start(0);
  Caller(other.connect()).call(0, Message().chain(0).write(kWord, 1));
  EXPECT_THAT(Caller(rig_.connect()).call(0, Message().chain(0).read(kWord)),
              ElementsAre(0, kServed, 0));
}

TEST_F(ShmTest, ANodeHasOneServerAtATime) {
  Memory memory = Memory::create(1, 4096).value();
  ServerCounters counters;
  const auto start = [&] {
    return start_shm_server({rig_.segment(), rig_.identity(0)}, memory, counters);
  };
  rig_.process(0).freeze();
  EXPECT_THAT(start().error(), HasSubstr("running already"));
  rig_.kill(0);
  Caller caller(rig_.connect());
  for (int life = 0; life < 3; ++life) {
    const std::unique_ptr<Server> server = start().value();
    EXPECT_THAT(caller.call(0, Message().chain(0)), ElementsAre(0, kServed));
  }
  EXPECT_THAT(caller.call(0, Message().chain(0)), IsEmpty());
}

TEST(ShmLatency, HoldsBackRepliesWithoutOccupyingTheNode) {
  Rig rig({.latency = kSecond});
  rig.start(0);
  Caller caller(rig.connect());
  const Nanos began = monotonic_now();
  constexpr size_t kMessages = 5 * kRingTickets;
  for (size_t i = 0; i < kMessages; ++i) caller.send(0, Message().chain(0));
  ASSERT_TRUE(caller.poll_until([&] { return !caller.replies(0).empty(); }));
  EXPECT_GE(monotonic_now() - began, kSecond);
  EXPECT_EQ(rig.counters(0).messages, kMessages);
}

// No reply is due before a second has passed, so the messages cannot have waited for free blocks.
TEST(ShmLatency, DoesNotLimitTheMessagesInFlightToTheClientsBlocks) {
  Rig rig({.latency = kSecond});
  rig.start(0);
  Caller caller(rig.connect());
  const Nanos began = monotonic_now();
  const size_t messages = Tenancy::blocks() + 1;
  for (size_t id = 0; id < messages; ++id) caller.send(0, Message(id).chain(0));
  ASSERT_TRUE(caller.poll_until([&] { return !caller.replies(0).empty(); }));
  EXPECT_GE(monotonic_now() - began, kSecond);
  EXPECT_EQ(rig.counters(0).messages, messages);

  ASSERT_TRUE(caller.poll_until([&] { return caller.replies(0).size() == messages; }));
  for (size_t id = 0; id < messages; ++id) {
    EXPECT_THAT(caller.replies(0)[id], ElementsAre(id, kServed));
  }
}

TEST_F(ShmTest, ThePlaceOfADeadClientIsUsedAgain) {
  for (int i = 0; i < 20; ++i) {
    const Child client([&] {
      Caller caller(rig_.connect());
      while (true) caller.call(0, Message().chain(0));
    });
    const uint64_t before = rig_.counters(0).messages;
    while (rig_.counters(0).messages < before + 3) usleep(100);
  }
  EXPECT_LT(tenancy().lobby().places_opened, 10);
}

TEST_F(ShmTest, APlaceIsNotPassedOnWhileAFrozenNodeMayWriteToIt) {
  rig_.process(0).freeze();
  rig_.connect()->send(0, Message().chain(0).write(kWord, 1).bytes());  // And never rings.
  Caller successor(rig_.connect());
  EXPECT_EQ(SegmentFile::open(rig_.segment())->lobby().places_opened, 2);
  rig_.process(0).thaw();
  ASSERT_TRUE(successor.poll_until([&] { return rig_.counters(0).messages == 1; }));
  EXPECT_EQ(tenancy().place().id(), 0);
}

TEST_F(ShmTest, APlaceIsNotPassedOnWhileANodeIsFrozenBetweenAnsweringAndCounting) {
  rig_.process(0).freeze();
  {
    const Tenancy last = tenancy();  // It saw ticket 0 answered, and filled the ring again.
    for (Sequence sequence = 1; sequence <= kRingTickets; ++sequence) {
      last.place().ring(0)[sequence] =
          Ticket(last.lobby().signs[0].life, sequence, Place::kRingsBytes, 0);
    }
  }
  EXPECT_EQ(tenancy().place().id(), 1);
}

TEST_F(ShmTest, AClientThatScribblesOnItsPlaceHarmsOnlyItself) {
  const Tenancy vandal = tenancy();
  Lobby& lobby = vandal.lobby();
  const Place place = vandal.place();
  const Message bait = Message().chain(1).read_words(0, 500);
  Random random(4);
  Caller caller(rig_.connect());
  for (int round = 0; round < 2000; ++round) {
    const bool at_the_end = random.one_in(4);
    const size_t offset = at_the_end ? kPlaceBytes - kLineBytes : Place::kRingsBytes;
    std::byte* message = place.block(offset).message();
    if (!at_the_end) std::ranges::copy(bait.bytes(), message);
    const size_t bytes = random.one_in(4) ? random.below(1 << 16) : bait.bytes().size();
    const Sequence next = lobby.desks[0].next[place.id()];
    place.ring(0)[next] = Ticket(lobby.signs[0].life, next, offset, bytes);
    lobby.ring_bell(0, place.id());
    for (int i = 0; i < 100 && !at_the_end; ++i) {
      message[bait.bytes().size() - 1 - random.below(1000)] = static_cast<std::byte>(random.next());
    }
    ASSERT_THAT(caller.call(0, Message().chain(0).read(kWord)), ElementsAre(0, kServed, 0));
  }
}

}  // namespace
}  // namespace farlist::fabric::shm
