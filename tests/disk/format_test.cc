// What users have stored must open in every later release. So a sample is never written anew.
#include "disk/format.h"

#define XXH_INLINE_ALL
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <xxhash.h>

#include "base/files.h"
#include "disk/chronicle_file.h"
#include "disk/desk.h"
#include "disk/faulty_drive.h"

namespace farlist::disk {
namespace {

std::string sample(const std::string& name) {
  return read_file(std::filesystem::path(SAMPLES) / name).value();
}

// It has gone round its ring, has records of both kinds, and ends in a torn group. The file
// `memory` beside it has the words of its three regions and its ledger.
TEST(Format, SampleOfFormat1OpensAndGoesOn) {
  FaultyDrive drive;
  drive.put(kLogName, sample("format-1/log"));
  Desk desk({.regions = 3, .region_bytes = 2048, .ledger_bytes = 1024});
  const Answer<Replay> read = desk.resume(drive);
  ASSERT_TRUE(read) << read.error();
  const Desk::Words words = desk.words();
  EXPECT_TRUE(std::string_view(reinterpret_cast<const char*>(words.data()), 8 * words.size()) ==
              sample("format-1/memory"));
  EXPECT_TRUE(read->has_torn_tail);
  EXPECT_EQ(desk.log().synced(), 41U);
  EXPECT_EQ(read->progress.beat, 1041U);
  const Label& label = desk.anchor().label;
  EXPECT_THAT((std::array{label.cluster, label.node, label.incarnation, label.ledger,
                          label.layout_version, label.wire_version}),
              testing::ElementsAre(11, 2, 33, 44, 20, 12));
  EXPECT_EQ(label.machine.string(), "rack 1");
  EXPECT_EQ(label.endpoint.string(), "10.0.0.7:7400");

  Random random(1);
  for (int group = 0; group < 50; ++group) ASSERT_TRUE(desk.work(random));
  Desk next(desk.image().shape());
  ASSERT_TRUE(next.resume(drive));
  EXPECT_TRUE(next.words() == desk.words());
}

TEST(Format, LogHasTheTimeOfTheLatestChangeOfTheLedgerThatWasNoVote) {
  FaultyDrive drive;
  Desk desk;
  ASSERT_TRUE(desk.begin(drive));
  desk.log().date_changes_at(512);
  for (const Desk::Target target : {Desk::Target::kLedger, Desk::Target::kVotes}) {
    desk.time += 100;
    desk.run(target, Message().chain(0).write(16, desk.time));
  }
  ASSERT_TRUE(desk.save());
  Desk next;
  ASSERT_TRUE(next.resume(drive));
  EXPECT_EQ(next.image().ledger->region(0)[512 / sizeof(uint64_t)], 100U);
}

TEST(Format, LaterOneIsRefusedAndNotTakenForDamage) {
  std::string bytes = sample("format-1/log");
  bytes[16] = kFormat + 1;
  const uint64_t checksum = XXH3_64bits(&bytes[16], kBlockBytes - 16);
  std::memcpy(&bytes[8], &checksum, sizeof checksum);
  FaultyDrive drive;
  drive.put(kLogName, bytes);
  const Answer<FoundLog> found = find_log(drive);
  ASSERT_FALSE(found);
  EXPECT_THAT(found.error(), testing::HasSubstr("it has format 2"));
  EXPECT_TRUE(drive.contents(kLogName) == bytes);
}

TEST(Format, SampleOfAChronicleOpensUnlessAnyByteOfItIsSpoilt) {
  const std::string bytes = sample("format-1/chronicle");
  const ChronicleFile read = ChronicleFile::decode(bytes).value_or(ChronicleFile());
  EXPECT_NE(read.incarnation, 0U);
  ASSERT_THAT(read.text, testing::HasSubstr("latest settings "));
  const size_t end = bytes.find(read.text) + read.text.size();
  for (size_t at = 0; at < end; ++at) {
    std::string spoilt = bytes;
    spoilt[at] = static_cast<char>(spoilt[at] ^ 1 << at % 8);
    EXPECT_FALSE(ChronicleFile::decode(spoilt)) << at;
    EXPECT_FALSE(ChronicleFile::decode(bytes.substr(0, at))) << at;
  }
}

std::string text_of_chronicle(const FaultyDrive& drive) {
  for (const char* name : kChronicleNames) {
    const auto file = ChronicleFile::decode(drive.has(name) ? drive.contents(name) : "");
    if (file) return file->text;
  }
  return "";
}

// Each save begins on what a cut has left of the one before it. The last text outgrows the files.
TEST(Format, PowerCutAtAnyStepLeavesTheChronicleOrTheOneBeforeIt) {
  Random random(1);
  auto drive = std::make_unique<FaultyDrive>();
  ASSERT_TRUE((ChronicleFile{1, "first"}.save(*drive)));
  for (char letter = 'a'; letter <= 'p'; ++letter) {
    const std::string before = text_of_chronicle(*drive);
    const ChronicleFile next{1, std::string((letter == 'p' ? 300 : 3) * kBlockBytes, letter)};
    std::vector<std::unique_ptr<FaultyDrive>> cuts;
    drive->before_step = [&](std::string_view /*step*/) -> Answer<void> {
      for (int cut = 0; cut < 20; ++cut) {
        const std::string text =
            text_of_chronicle(*cuts.emplace_back(drive->after_power_cut(random)));
        EXPECT_TRUE(text == before || text == next.text) << letter;
      }
      return {};
    };
    ASSERT_TRUE(next.save(*drive));
    for (int cut = 0; cut < 20; ++cut) {
      EXPECT_TRUE(text_of_chronicle(*drive->after_power_cut(random)) == next.text);
    }
    drive = std::move(cuts[random.below(cuts.size())]);
  }
}

TEST(Format, ChronicleGrowsOnAFullDisk) {
  FaultyDrive drive;
  ASSERT_TRUE((ChronicleFile{1, "first"}.save(drive)));
  drive.capacity = 0;
  const ChronicleFile longer{1, std::string(100 * kBlockBytes, 'l')};
  ASSERT_TRUE(longer.save(drive));
  EXPECT_TRUE(text_of_chronicle(drive) == longer.text);
}

}  // namespace
}  // namespace farlist::disk
