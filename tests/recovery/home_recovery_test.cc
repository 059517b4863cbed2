#include "recovery/home_recovery.h"

#include <gtest/gtest.h>

#include "directory/records.h"
#include "mirror/transcript.h"

namespace farlist::recovery {
namespace {

// The most homes that there can be. Each is alone, beside a fallback.
SalvagedHomes lone_homes() {
  SalvagedHomes homes;
  for (HomeId id = 0; homes.size() < kMaxHomes; ++id) {
    homes[id].route = {id, {.epoch = 3, .primary = {0, 1}, .fallback = {{1, 1}, 1}}};
  }
  return homes;
}

TEST(Transcripts, AFullHomeAmongEmptyOnesKeepsItsFallback) {
  SalvagedHomes homes = lone_homes();
  homes[0].transcript.resize(8 * Transcript::kMostBytes / homes.size(), 'x');
  EXPECT_TRUE(transcripts_fit(homes));
  const std::vector<Record> wanted = records_of(homes);
  EXPECT_TRUE(wanted.at(0).value.ends_with(homes[0].transcript));
  EXPECT_EQ(records::decode_placement(wanted.at(1)), homes[0].route.at);
}

TEST(Transcripts, TogetherTheyKeepToTheirRoom) {
  SalvagedHomes homes = lone_homes();
  homes[0].transcript.resize(Transcript::kMostBytes);
  EXPECT_TRUE(transcripts_fit(homes));
  homes[1].transcript.resize(1);
  EXPECT_FALSE(transcripts_fit(homes));
}

}  // namespace
}  // namespace farlist::recovery
