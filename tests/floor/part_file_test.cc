#include "floor/report/part_file.h"

#include <gmock/gmock.h>

namespace farlist::floor {
namespace {

Results some_results() {
  Results results;
  results.info = {.workload = "w", .parts = 2, .run = 5};
  results.hosts = {{.part = 1}};
  results.updates.kinds[1].waits.add(12'345);
  results.ledger = {{order_id(3, 9), 4, LedgerLine::Kind::kKept, 7}};
  results.check_result.keep_last_words({"gateway 3", "farlist bug\n"});
  results.history = {
      .operations = {{.key = {-7, 8, order_id(2, 1)}, .began = -5'001, .ended = -3'001},
                     {.key = Key::max(), .began = 5'001, .revision = 3}},
      .walks = {{.began = 10, .ended = 20, .added = 2, .removed = 1}},
      .changes = {shown_order(order_id(1, 0), kMaxRevision), 5, 3}};
  return results;
}

TEST(PartFile, KeepsEverythingAndOnlyWidensSpans) {
  const Results sent = some_results();
  const Results got = decode_part(encode_part(sent).value()).value();
  EXPECT_EQ(got.info, sent.info);
  EXPECT_EQ(got.hosts.at(0).part, 1U);
  EXPECT_EQ(got.updates.waits().max, 12'345U);
  EXPECT_EQ(got.ledger.at(0).order, order_id(3, 9));
  EXPECT_THAT(got.history.changes,
              testing::ElementsAre(5, shown_order(order_id(1, 0), kMaxRevision), 3));
  EXPECT_EQ(got.ledger.at(0).revision, 7);
  EXPECT_EQ(got.check_result.last_words.at(0).words, "farlist bug\n");
  const std::vector<Operation>& operations = got.history.operations;
  EXPECT_EQ(operations.at(0).key, sent.history.operations[0].key);
  EXPECT_EQ(operations.at(0).began, -5'120);
  EXPECT_EQ(operations.at(0).ended, -2'048);
  EXPECT_EQ(operations.at(1).key, Key::max());
  EXPECT_EQ(operations.at(1).ended, kNever);
  EXPECT_EQ(operations.at(1).revision, 3);
}

TEST(PartFile, RefusesAnyDamage) {
  const std::string bytes = encode_part(some_results()).value();
  for (size_t i = 0; i < bytes.size(); ++i) {
    std::string damaged = bytes;
    damaged[i] ^= 0x10;
    EXPECT_FALSE(decode_part(damaged)) << i;
    EXPECT_FALSE(decode_part(bytes.substr(0, i))) << i;
  }
}

}  // namespace
}  // namespace farlist::floor
