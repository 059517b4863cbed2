#include "fabric/memory.h"

#include <gmock/gmock.h>

#include "message.h"

namespace farlist::fabric {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kRegionBytes = 4096;

uint64_t verdict(Verdict::Status status, uint64_t floor = 0) {
  return Verdict(status, floor).word();
}

class MemoryTest : public testing::Test {
 protected:
  std::vector<uint64_t> serve(std::span<const std::byte> message) {
    std::vector<uint64_t> reply(kMaxReplyBytes / sizeof(uint64_t));
    reply.resize(memory_.serve(message, reply.data()));
    return reply;
  }
  std::vector<uint64_t> serve(const Message& message) { return serve(message.bytes()); }

  Memory memory_ = Memory::create(2, kRegionBytes).value();
};

TEST_F(MemoryTest, VerbsRunInOrderAndSayWhatTheyFound) {
  EXPECT_THAT(serve(Message(9).chain(1).read(64).write(64, 5).cas(64, 4, 6).cas(64, 5, 7).read(64)),
              ElementsAre(9, verdict(Verdict::kServed), 0, 5, 5, 7));
  EXPECT_THAT(memory_.region(0), Each(0));
}

TEST_F(MemoryTest, AWrongKeyRunsNothingAndLearnsTheRightOne) {
  serve(Message().chain(0).cas(kKeyOffset, 0, 77));
  EXPECT_THAT(serve(Message(1).chain(0, 76).write(64, 1).read(64).chain(0, 77).read(64)),
              ElementsAre(1, verdict(Verdict::kWrongKey), 77, verdict(Verdict::kServed), 0));
}

TEST_F(MemoryTest, AnEraBelowTheFloorRunsNothingAndLearnsTheFloor) {
  serve(Message().chain(0).cas(kFloorOffset, 0, 10));
  EXPECT_THAT(serve(Message(1).chain(0, 0, 9).cas(64, 0, 1).chain(0, 0, 10).read(64)),
              ElementsAre(1, verdict(Verdict::kExpired, 10), verdict(Verdict::kServed, 10), 0));
}

TEST_F(MemoryTest, EachChainIsCheckedAfterThoseBeforeItHaveRun) {
  EXPECT_THAT(serve(Message(1).chain(0).write(kKeyOffset, 3).chain(0)),
              ElementsAre(1, verdict(Verdict::kServed), verdict(Verdict::kWrongKey), 3));
}

TEST_F(MemoryTest, AnUnknownRegionIsRefusedAndTheRestIsServed) {
  EXPECT_THAT(serve(Message(1).chain(2).write(64, 1).chain(0).read(64)),
              ElementsAre(1, verdict(Verdict::kNoRegion), verdict(Verdict::kServed), 0));
}

TEST_F(MemoryTest, AMalformedMessageChangesNothing) {
  const auto sound = [] { return Message().chain(0).write(64, 1); };
  EXPECT_THAT(serve(sound().read(68)), IsEmpty());
  EXPECT_THAT(serve(sound().write(65, 1)), IsEmpty());
  EXPECT_THAT(serve(sound().read(kRegionBytes)), IsEmpty());
  EXPECT_THAT(serve(sound().cas(kRegionBytes, 0, 1)), IsEmpty());
  EXPECT_THAT(serve(sound().verb(Verb::run(kRegionBytes - 8, 2)).chain(0).read(0)), IsEmpty());
  EXPECT_THAT(serve(sound().read(0).grow_reply(-1)), IsEmpty());
  Message too_long = sound();
  while (too_long.bytes().size() <= kMaxMessageBytes) too_long.read(0);
  EXPECT_THAT(serve(too_long), IsEmpty());
  EXPECT_THAT(memory_.region(0), Each(0));
}

TEST_F(MemoryTest, ATruncatedMessageChangesNothing) {
  const Message whole = Message().chain(0).write(64, 1).read(64).cas(72, 0, 1);
  for (size_t size = 0; size < whole.bytes().size(); ++size) {
    const std::vector<std::byte> part(whole.bytes().begin(), whole.bytes().begin() + size);
    EXPECT_EQ(serve(part).empty(), size != sizeof(MessageHeader)) << size;
  }
  EXPECT_THAT(memory_.region(0), Each(0));
}

TEST_F(MemoryTest, AnExecutionCanStopBetweenAnyTwoVerbs) {
  const Message message = Message(4).chain(0).write(64, 1).write(72, 2).chain(1).read(0);
  std::array<uint64_t, 8> reply{};
  Execution execution(memory_, memory_.check(message.bytes()).value(), reply.data());
  execution.step();
  execution.step();
  EXPECT_THAT(memory_.region(0).subspan(8, 2), ElementsAre(1, 0));
  while (!execution.done()) execution.step();
  EXPECT_THAT(memory_.region(0).subspan(8, 2), ElementsAre(1, 2));
  EXPECT_THAT(execution.reply(),
              ElementsAre(4, verdict(Verdict::kServed), verdict(Verdict::kServed), 0));
}

TEST(MemoryShape, ImpossibleOnesAreRefused) {
  EXPECT_FALSE(Memory::create(0, kRegionBytes));
  EXPECT_FALSE(Memory::create(kMaxRegions + 1, kRegionBytes));
  EXPECT_FALSE(Memory::create(1, kRegionBytes + 1));
}

}  // namespace
}  // namespace farlist::fabric
