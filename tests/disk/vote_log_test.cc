#include "disk/vote_log.h"

#include <gtest/gtest.h>

#include "base/wait_until.h"
#include "disk/desk.h"
#include "disk/faulty_drive.h"
#include "fabric/gate.h"

namespace farlist::disk {
namespace {

class VoteLogTest : public testing::Test {
 protected:
  using Target = fabric::Disk::Target;

  VoteLogTest() {
    drive_->before_step = [this](std::string_view step) -> Answer<void> {
      stalls_.wait(true);
      if (at_each_step_) at_each_step_();
      return failures_.fetch_sub(1) > 0 ? failure("{} fails", step) : Answer<void>();
    };
  }
  ~VoteLogTest() override { set_stalled(false); }

  void set_stalled(bool stalls) {
    stalls_ = stalls;
    stalls_.notify_all();
  }
  Group write(Target target, uint32_t word, uint64_t value) {
    Message message;
    message.chain(0).write(word * sizeof(uint64_t), value);
    const fabric::NodeMemory& memory = target == Target::kRegions ? regions_ : ledger_;
    std::array<uint64_t, 8> reply{};
    return log_.run(target, memory.check(message.bytes()).value(), reply.data()).needs;
  }
  bool syncs(Group group) {
    return wait_until(
        30 * kSecond, [&] { return log_.synced() >= group; }, kMillisecond);
  }

  std::atomic<bool> stalls_ = false;
  std::atomic<int> failures_ = 0;
  std::function<void()> at_each_step_;
  fabric::NodeMemory regions_ = fabric::NodeMemory::create(1, 4096).value();
  fabric::NodeMemory ledger_ = fabric::NodeMemory::create(1, fabric::kLedgerBytes).value();
  Random random_{1};
  std::atomic<uint64_t> answered_ = 0;
  FaultyDrive* const drive_ = new FaultyDrive;
  VoteLog log_{std::unique_ptr<Drive>(drive_), regions_, ledger_, [] {}};
};

// So many go twice round the ring.
TEST_F(VoteLogTest, W11_NoPowerCutUndoesAChangeThatWasAnswered) {
  ledger_.region(0).back() = 7;  // As taken over from the last process.
  ASSERT_TRUE(log_.start(Desk::label()));
  at_each_step_ = [this] {
    const uint64_t owed = answered_;
    const VoteLog::Found found = VoteLog::read(*drive_->after_power_cut(random_)).value().value();
    EXPECT_GE(found.ledger[2], owed);
    EXPECT_EQ(found.ledger.back(), 7);
    EXPECT_EQ(found.label, Desk::label());
  };
  for (uint64_t mark = 1; mark <= 150; ++mark) {
    const Group needs = write(Target::kLedger, 2, mark);
    ASSERT_NE(needs, 0);
    ASSERT_TRUE(syncs(needs));
    answered_ = mark;
  }
}

TEST_F(VoteLogTest, W12_ABeatTakesAnyNumberOfVotesToTheDisk) {
  ASSERT_TRUE(log_.start(Desk::label()));
  for (uint32_t word = 8; word < 8000; word += 2) EXPECT_EQ(write(Target::kVotes, word, word), 0);
  ASSERT_TRUE(syncs(log_.note_beat(5)));
  const VoteLog::Found found = VoteLog::read(*drive_->after_power_cut(random_)).value().value();
  EXPECT_EQ(found.beat, 5);
  EXPECT_TRUE(std::ranges::equal(found.ledger, ledger_.region(0)));
}

TEST_F(VoteLogTest, W12_AStalledDiskHoldsBackOnlyTheLedgersReplies) {
  ASSERT_TRUE(log_.start(Desk::label()));
  set_stalled(true);
  const Group beat = log_.note_beat(5);
  const Group mark = write(Target::kLedger, 2, 1);
  EXPECT_TRUE(wait_until(30 * kSecond, [&] { return log_.may_send_beat(beat); }));
  EXPECT_EQ(write(Target::kRegions, 8, 1), 0);
  EXPECT_EQ(write(Target::kVotes, 8, 1), 0);
  EXPECT_FALSE(log_.is_backed_up());
  EXPECT_LT(log_.synced(), mark);
  set_stalled(false);
  EXPECT_TRUE(syncs(mark));
}

TEST_F(VoteLogTest, W13_AfterAFailureItAnswersOnceTheLogIsGone) {
  ASSERT_TRUE(log_.start(Desk::label()));
  failures_ = 1;
  ASSERT_TRUE(syncs(write(Target::kLedger, 2, 1)));
  EXPECT_EQ(VoteLog::read(*drive_->after_power_cut(random_)).value(), std::nullopt);
}

TEST_F(VoteLogTest, W13_ALogThatCannotBeRemovedKeepsTheSeatSilent) {
  ASSERT_TRUE(log_.start(Desk::label()));
  failures_ = INT32_MAX;
  const Group mark = write(Target::kLedger, 2, 1);
  EXPECT_TRUE(wait_until(30 * kSecond, [&] { return log_.may_send_beat(mark); }));
  EXPECT_LT(log_.synced(), mark);
}

TEST_F(VoteLogTest, W12_AFirstLogThatCanBeNeitherInstalledNorRemovedHoldsBackNoBeat) {
  bool has_broken = false;
  drive_->before_step = [&](std::string_view step) -> Answer<void> {
    has_broken |= step == "rename";
    return has_broken ? failure("{} fails", step) : Answer<void>();
  };
  EXPECT_FALSE(log_.start(Desk::label()));
  EXPECT_TRUE(has_broken);
  EXPECT_TRUE(log_.may_send_beat(log_.note_beat(5)));
  EXPECT_LT(log_.synced(), write(Target::kLedger, 2, 1));
}

TEST_F(VoteLogTest, ANodeWithAFullDiskGoesOnWithoutALog) {
  drive_->capacity = 0;
  EXPECT_FALSE(log_.start(Desk::label()));
  EXPECT_GE(log_.synced(), write(Target::kLedger, 2, 1));
}

}  // namespace
}  // namespace farlist::disk
