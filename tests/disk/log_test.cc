#include "disk/log.h"

#include <sys/file.h>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/descriptor.h"
#include "disk/desk.h"
#include "disk/faulty_drive.h"

namespace farlist::disk {
namespace {

using fabric::Verb;
using testing::HasSubstr;
using Target = Desk::Target;

Message one_write(uint64_t value) { return Message().chain(0).write(64, value); }
Message one_read() { return Message().chain(0).verb(Verb::run(128, 1)); }

void work_for(Desk& desk, Random& random, size_t groups) {
  for (; groups > 0; --groups) ASSERT_TRUE(desk.work(random));
}

// The drive must have a state that `desk` once had, and none before its last sync.
void expect_a_late_state(Desk& desk, FaultyDrive& drive) {
  Desk next(desk.image().shape());
  const Answer<Replay> read = next.resume(drive);
  ASSERT_TRUE(read) << read.error();
  ASSERT_GE(next.log().synced(), desk.log().synced());
  ASSERT_TRUE(next.words() == desk.states.at(next.log().synced()));
}

TEST(Log, KeepsEveryKindOfChangeThroughManyTurnsOfTheRing) {
  for (const Shape shape : {Desk::kShape, Shape{.ledger_bytes = 64 << 10}}) {
    FaultyDrive drive;
    Random random(1);
    Desk desk(shape);
    ASSERT_TRUE(desk.begin(drive));
    work_for(desk, random, 1000);

    Desk next(shape);
    const Answer<Replay> read = next.resume(*drive.after_power_cut(random));
    ASSERT_TRUE(read) << read.error();
    EXPECT_TRUE(next.words() == desk.words());
    EXPECT_FALSE(read->has_torn_tail);
    EXPECT_EQ(read->progress.beat, 1000 + desk.log().synced());
    EXPECT_EQ(next.log().stamp(), desk.log().stamp());
    EXPECT_TRUE(next.anchor().label == Desk::label());
    EXPECT_GT(read->progress.head.position, 10 * next.anchor().ring_bytes);
  }
}

TEST(Log, PowerCutBetweenAnyTwoStepsLosesNothingThatWasSynced) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    FaultyDrive drive;
    Random random(seed);
    Desk desk;
    ASSERT_TRUE(desk.begin(drive));
    drive.before_step = [&](std::string_view) {
      for (int cut = 0; cut < 3; ++cut) expect_a_late_state(desk, *drive.after_power_cut(random));
      return Answer<void>();
    };
    for (int group = 0; group < 150 && !HasFailure(); ++group) ASSERT_TRUE(desk.work(random));
  }
}

// Each process goes on behind whatever the last has left, which may be half a group.
TEST(Log, OutlastsOnePowerCutAfterAnother) {
  Random random(2);
  auto drive = std::make_unique<FaultyDrive>();
  auto desk = std::make_unique<Desk>();
  ASSERT_TRUE(desk->begin(*drive));
  size_t torn_tails = 0;
  for (int life = 0; life < 400; ++life) {
    std::unique_ptr<FaultyDrive> left;
    drive->before_step = [&](std::string_view) -> Answer<void> {
      if (!random.one_in(8)) return {};
      left = drive->after_power_cut(random);
      return failure("the power is off");
    };
    while (desk->work(random)) continue;
    auto next = std::make_unique<Desk>();
    const Answer<Replay> read = next->resume(*left);
    ASSERT_TRUE(read) << read.error();
    ASSERT_GE(next->log().synced(), desk->log().synced());
    ASSERT_TRUE(next->words() == desk->states.at(next->log().synced()));
    torn_tails += read->has_torn_tail ? 1 : 0;
    desk = std::move(next);
    drive = std::move(left);
  }
  EXPECT_GT(torn_tails, 10U);
}

TEST(Log, WhatAProcessHasFoundOutlastsAPowerCut) {
  FaultyDrive drive;
  Random random(3);
  Desk desk;
  ASSERT_TRUE(desk.begin(drive));
  desk.run(Target::kRegions, one_write(7));
  desk.log().seal();
  ASSERT_TRUE(desk.log().write());  // The process ends here, and its machine does not.

  Desk next;
  ASSERT_TRUE(next.resume(drive));
  ASSERT_TRUE(next.words() == desk.words());
  for (int cut = 0; cut < 20; ++cut) expect_a_late_state(next, *drive.after_power_cut(random));
}

TEST(Log, FlippedBitIsHarmlessOrKnownOrCostsOnlyTheLastGroup) {
  FaultyDrive drive;
  Random random(4);
  Desk desk;
  ASSERT_TRUE(desk.begin(drive));
  work_for(desk, random, 100);
  const size_t bits = 8 * drive.contents(kLogName).size();
  std::map<std::string, size_t> outcomes;
  for (size_t bit = 0; bit < bits; bit += 1 + random.below(500)) {
    const auto flipped = drive.copy();
    flipped->flip_bit(kLogName, bit);
    Desk next;
    const Answer<Replay> read = next.resume(*flipped);
    if (read) {
      ASSERT_GE(next.log().synced() + 1, desk.log().synced()) << bit;
      ASSERT_TRUE(next.words() == desk.states.at(next.log().synced())) << bit;
    }
    ++outcomes[!read ? "known" : next.log().synced() == desk.log().synced() ? "harmless" : "last"];
  }
  EXPECT_EQ(outcomes.size(), 3U);
}

TEST(Log, FlippedBitNeverSilentlyUndoesAnAnsweredChangeOfTheLedger) {
  FaultyDrive drive;
  Desk desk;
  ASSERT_TRUE(desk.begin(drive));
  const Group needs = desk.run(Target::kLedger, one_write(7));
  while (desk.log().synced() < needs) {
    ASSERT_EQ(desk.log().due(), Log::Due::kNow);
    ASSERT_TRUE(desk.save());
  }
  for (uint64_t block = 0; block < kAnchors + needs; ++block) {
    const auto flipped = drive.copy();
    flipped->flip_bit(kLogName, 8 * (block * kBlockBytes + 80));
    Desk next;
    EXPECT_TRUE(!next.resume(*flipped) || next.words() == desk.words()) << block;
  }
}

TEST(Log, FileThatIsCutShortIsDamagedAndAnUnreadableOneIsNot) {
  FaultyDrive drive;
  Random random(5);
  Desk desk;
  ASSERT_TRUE(desk.begin(drive));
  work_for(desk, random, 3);
  for (const uint64_t offset : {uint64_t{0}, uint64_t{kBlockBytes}, kRingOffset + kBlockBytes}) {
    const auto spoilt = drive.copy();
    spoilt->spoil_block(kLogName, offset);
    const Answer<Replay> read = Desk().resume(*spoilt);
    ASSERT_FALSE(read) << offset;
    EXPECT_THAT(read.error(), testing::StartsWith("a read has failed"));
  }

  const std::string whole = drive.contents(kLogName);
  drive.put(kLogName, whole.substr(0, whole.size() - 1));
  EXPECT_THAT(Desk().resume(drive).error(), HasSubstr("damaged: the file has been cut short"));
  drive.put(kLogName, "");
  EXPECT_THAT(Desk().resume(drive).error(), HasSubstr("no anchor"));
}

// No sound group is near enough to tell, and the memory would have only a part of its tour.
TEST(Log, LongStretchOfZerosBeforeTheTourIsWholeIsDamage) {
  const Shape shape{.regions = 4, .region_bytes = 64 << 10, .ledger_bytes = 1 << 10};
  FaultyDrive drive;
  Random random(6);
  Desk desk(shape);
  ASSERT_TRUE(desk.begin(drive));
  work_for(desk, random, 300);
  const Anchor anchor = find_log(drive).value().anchor.value();
  std::string bytes = drive.contents(kLogName);
  for (uint64_t at = 0; at < 4 * anchor.largest_group_bytes; ++at) {
    bytes[kRingOffset + (anchor.first.position + at) % anchor.ring_bytes] = 0;
  }
  drive.put(kLogName, bytes);
  EXPECT_FALSE(Desk(shape).resume(drive));
}

TEST(Log, FailedWriteOrSyncIsNeverReportedAsDone) {
  for (const std::string_view failing : {"write", "sync"}) {
    FaultyDrive drive;
    Desk desk;
    ASSERT_TRUE(desk.begin(drive));
    const Group needs = desk.run(Target::kRegions, one_write(7));
    drive.before_step = [&](std::string_view step) -> Answer<void> {
      if (step == failing) return failure("Input/output error");
      return {};
    };
    EXPECT_THAT(desk.save().error(), HasSubstr("Input/output error"));
    EXPECT_LT(desk.log().synced(), needs);
    EXPECT_LT(desk.log().stamp(), needs);
    EXPECT_TRUE(desk.log().is_backed_up());
    drive.before_step = nullptr;
    expect_a_late_state(desk, drive);
  }
}

TEST(Log, ReplyNeedsEveryEarlierChangeOfItsPart) {
  FaultyDrive drive;
  Desk desk;
  ASSERT_TRUE(desk.begin(drive));
  Log& log = desk.log();
  EXPECT_LE(desk.run(Target::kRegions, one_read()), log.stamp());
  EXPECT_EQ(log.due(), Log::Due::kNothing);

  const Group written = desk.run(Target::kRegions, one_write(7));
  EXPECT_GT(written, log.synced());
  EXPECT_EQ(desk.run(Target::kRegions, one_read()), written);
  EXPECT_EQ(desk.run(Target::kRegions, Message().chain(0, /*fence_key=*/9)), written);
  EXPECT_LE(desk.run(Target::kLedger, one_read()), log.synced());
  EXPECT_EQ(log.due(), Log::Due::kNow);
  EXPECT_EQ(desk.wakes, 1U);

  log.seal();
  EXPECT_EQ(desk.run(Target::kRegions, one_read()), written);
  EXPECT_EQ(log.due(), Log::Due::kNothing);
  ASSERT_TRUE(log.write());
  EXPECT_LT(log.stamp(), written);
  EXPECT_TRUE(log.sync().value().by_keeper);
  EXPECT_EQ(log.stamp(), written);

  const Group marked = desk.run(Target::kLedger, one_write(8));
  EXPECT_GT(marked, log.synced());
  EXPECT_EQ(desk.run(Target::kLedger, one_read()), marked);
  EXPECT_EQ(desk.run(Target::kRegions, one_read()), written);
}

TEST(Log, VotesWaitOnlyForADiskThatHasStalled) {
  FaultyDrive drive;
  Desk desk;
  ASSERT_TRUE(desk.begin(drive));
  Log& log = desk.log();
  EXPECT_LE(desk.run(Target::kVotes, one_write(1)), log.synced());
  EXPECT_EQ(log.due(), Log::Due::kWithinTheLag);
  log.seal();
  desk.time += Log::kStallsAfter - 1;
  EXPECT_LE(desk.run(Target::kVotes, one_write(2)), log.synced());
  desk.time += 1;
  EXPECT_EQ(desk.run(Target::kVotes, one_write(3)), log.synced() + 2);
  EXPECT_EQ(log.busy_for(), Log::kStallsAfter);
  ASSERT_TRUE(log.write());
  EXPECT_TRUE(log.sync().value().by_server);
  EXPECT_EQ(log.busy_for(), 0);
}

TEST(Log, BacksUpBeforeTheWorstMessagesOverfillAGroup) {
  const Shape shape{.regions = 1, .region_bytes = 1 << 20, .ledger_bytes = 1 << 10};
  FaultyDrive drive;
  Desk desk(shape);
  const std::span<uint64_t> words = desk.image().words_of(0);
  for (size_t i = 2; i < words.size(); ++i) words[i] = i % 2;
  ASSERT_TRUE(desk.begin(drive, "", Log::kUsualChangeBytes));

  uint64_t odd = 1;
  const auto run_the_worst = [&] {
    Message message;
    message.chain(0);
    for (uint32_t i = 1; i < 32; ++i) message.verb({Verb::kCas, i * 2048, 256}, {odd, odd + 1});
    while (message.bytes().size() + 12 <= fabric::kMaxMessageBytes) {
      message.verb({Verb::kWrite, 1 << 19, 256}, {odd});
    }
    desk.run(Target::kRegions, message);
    ++odd;
  };
  for (int group = 0; group < 12; ++group) {
    while (!desk.log().is_backed_up()) run_the_worst();
    run_the_worst();  // Another thread had looked just before.
    ASSERT_TRUE(desk.save());
    ASSERT_FALSE(desk.log().is_backed_up());
  }
  expect_a_late_state(desk, drive);
}

// The tour gains least on the ring when the changes fill just half of a group.
TEST(Log, RingHasRoomForGroupsOfEverySize) {
  const Shape shape{.regions = 16, .region_bytes = 256 << 10, .ledger_bytes = 128 << 10};
  for (const uint32_t writes : {0, 123, 124, 251}) {
    FaultyDrive drive;
    Desk desk(shape);
    ASSERT_TRUE(desk.begin(drive));
    Message message;
    message.chain(1);
    for (uint32_t i = 0; i < writes; ++i) message.write(64 + 16 * i, i);
    for (uint64_t bytes = 0; bytes < 2 * desk.anchor().ring_bytes; bytes += kBlockBytes) {
      desk.run(Target::kRegions, message);
      desk.log().seal();
      ASSERT_TRUE(desk.log().write().and_then([&] { return desk.log().sync(); }));
    }
  }
}

TEST(DataFolder, PowerCutWhileALogIsReplacedLeavesTheOldOneOrTheNew) {
  for (const std::string keep_as : {"", "log.old"}) {
    FaultyDrive drive;
    Random random(7);
    Desk old;
    ASSERT_TRUE(old.begin(drive));
    work_for(old, random, 5);
    const std::string old_bytes = drive.contents(kLogName);

    Desk heir;
    for (uint64_t& word : heir.image().words_of(1)) word = random.next();
    const auto is_the_heirs = [&](FaultyDrive& left) {
      Desk next;
      return next.resume(left) && next.words() == heir.words();
    };
    drive.before_step = [&](std::string_view step) {
      for (int cut = 0; cut < 10; ++cut) {
        const auto left = drive.after_power_cut(random);
        const auto is_old = [&](const std::string& name) {
          return left->has(name) && left->contents(name) == old_bytes;
        };
        EXPECT_TRUE(is_old(kLogName) || (keep_as.empty() ? is_the_heirs(*left) : is_old(keep_as)))
            << step;
        EXPECT_TRUE(!left->has(kLogName) || is_old(kLogName) || is_the_heirs(*left)) << step;
      }
      return Answer<void>();
    };
    ASSERT_TRUE(heir.begin(drive, keep_as));
    for (int cut = 0; cut < 20; ++cut) EXPECT_TRUE(is_the_heirs(*drive.after_power_cut(random)));
  }
}

TEST(DataFolder, FullDriveRefusesANewLogAndNeverStopsOneThatItHas) {
  FaultyDrive drive;
  Random random(8);
  Desk desk;
  ASSERT_TRUE(desk.begin(drive));
  drive.capacity = drive.contents(kLogName).size();
  EXPECT_THAT(Desk().begin(drive).error(), HasSubstr("No space"));
  EXPECT_FALSE(drive.has(kDraftName));
  work_for(desk, random, 200);
  expect_a_late_state(desk, drive);
}

TEST(DataFolder, IsForOneProcessAndOutlastsIt) {
  std::string name = std::filesystem::temp_directory_path() / "farlist-disk-XXXXXX";
  ASSERT_NE(mkdtemp(name.data()), nullptr);
  const std::filesystem::path folder = std::filesystem::path(name) / "data";
  Random random(9);
  Desk desk;
  {
    const auto drive = open_drive(folder).value();
    ASSERT_TRUE(desk.begin(*drive));
    work_for(desk, random, 60);
    EXPECT_THAT(open_drive(folder).error(), HasSubstr("another process is using"));
  }
  {
    Desk next;
    const auto drive = open_drive(folder).value();
    EXPECT_TRUE(next.resume(*drive));
    EXPECT_TRUE(next.words() == desk.words());
    EXPECT_TRUE(remove_log(*drive));
  }
  EXPECT_TRUE(std::filesystem::is_empty(folder));
  std::filesystem::remove_all(name);
}

// Every user who can read a folder can take such a lock.
TEST(DataFolder, IsNotKeptFromItsOwnerByALockOnTheFolderItself) {
  std::string name = std::filesystem::temp_directory_path() / "farlist-disk-XXXXXX";
  ASSERT_NE(mkdtemp(name.data()), nullptr);
  const Descriptor folder(open(name.c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_EQ(flock(folder.get(), LOCK_EX), 0);
  EXPECT_TRUE(open_drive(name));
  std::filesystem::remove_all(name);
}

}  // namespace
}  // namespace farlist::disk
