#include "recovery/reports.h"

#include <algorithm>

#include <gtest/gtest.h>

#include "directory/etcd_history.h"
#include "directory/rebased_store.h"
#include "directory/records.h"
#include "recovery/chronicle.h"
#include "recovery/draft.h"

namespace farlist::recovery {
namespace {

// A raw store, whose records several of these can share.
class MapStore final : public Store {
 public:
  // With `repeats`, each put of the generation is made twice, as if its first reply had been lost.
  explicit MapStore(Records& records, bool repeats = false)
      : records_(records), repeats_(repeats) {}

  Answer<Record> get(std::string_view key) override { return at(std::string(key)); }
  Answer<std::vector<Record>> get_each(std::span<const std::string> keys) override {
    size_t bytes = 0;
    for (const std::string& key : keys) bytes += at(key).value.size();
    if (bytes > size_t{1} << 20) return failure("the reply is too long");
    return Store::get_each(keys);
  }
  Answer<std::vector<Record>> list(std::string_view prefix) override {
    std::vector<Record> found;
    for (const auto& [key, record] : records_) {
      if (key.starts_with(prefix)) found.push_back(record);
    }
    return found;
  }
  Answer<std::vector<Record>> put_each(std::span<const Record> records,
                                       std::span<const Record> guards) override {
    std::vector<Record> held;
    if (!std::ranges::all_of(guards, [this](const Record& one) { return at(one.key) == one; })) {
      return held;
    }
    for (const auto& [key, value, version] : records) {
      if (at(key).version == version) records_[key] = {key, value, version + 1};
      held.push_back(at(key));
    }
    if (repeats_ && records.front().key == etcd::kGenerationKey) held.clear();  // J5
    return held;
  }

 private:
  Record at(const std::string& key) const {
    return records_.contains(key) ? records_.at(key) : Record{key};
  }

  Records& records_;
  bool repeats_;
};

class Rebuilding : public testing::Test {
 protected:
  Draft begin() { return Draft::begin(std::make_unique<MapStore>(records_)).value(); }
  void rebuild(const Record& wanted, uint64_t generation) {
    Draft draft = begin();
    ASSERT_TRUE(draft.put({&wanted, 1}));
    ASSERT_TRUE(draft.begin_generation(generation));
  }

  Records records_;
  MapStore raw_{records_};
  const std::unique_ptr<Store> client_ = hide_bases(std::make_unique<MapStore>(records_));
};

TEST_F(Rebuilding, AHighVersionTakesOnePutAndGoesOnCounting) {
  rebuild({"homes/0", "pair", 4'000'000}, 2);
  EXPECT_EQ(records_["homes/0"].version, 1U);
  EXPECT_EQ(client_->get("homes/0"), (Record{"homes/0", "pair", 4'000'000}));
  EXPECT_EQ(client_->put("homes/0", "next", 4'000'000), (Record{"homes/0", "next", 4'000'001}));
  EXPECT_EQ(client_->list("homes/")->front(), (Record{"homes/0", "next", 4'000'001}));
}

TEST_F(Rebuilding, ALatePutDoesNotLandWhereEtcdsOwnCountMatches) {
  ASSERT_TRUE(client_->put("homes/0", "first", 0));
  rebuild({"homes/0", "pair", 4}, 2);
  EXPECT_EQ(client_->put("homes/0", "late", 2), (Record{"homes/0", "pair", 4}));
  rebuild({"homes/0", "again", 6}, 4);  // The client knows a base of 2, and etcd counts 3.
  EXPECT_EQ(client_->put("homes/0", "late", 5), (Record{"homes/0", "again", 6}));
  EXPECT_EQ(client_->put("homes/0", "late", 0), (Record{"homes/0", "again", 6}));
}

TEST_F(Rebuilding, AGuardHoldsWithItsBase) {
  rebuild({"barrier", "1", 500}, 2);
  const Record record{"homes/0", "new"};
  const Record old{"barrier", "1", 1};
  const Record current{"barrier", "1", 500};
  EXPECT_TRUE(client_->put_each({&record, 1}, {&old, 1})->empty());
  EXPECT_EQ(client_->put_each({&record, 1}, {&current, 1})->size(), 1U);
}

TEST_F(Rebuilding, ARunThatWasOvertakenWritesNothing) {
  Draft first = begin();
  Draft second = begin();
  EXPECT_FALSE(first.begin_generation(1));
  EXPECT_FALSE(first.check_not_overtaken());
  EXPECT_EQ(second.generation(), 0U);
}

TEST_F(Rebuilding, ALostReplyIsNotTakenForALaterRun) {
  Draft draft = Draft::begin(std::make_unique<MapStore>(records_, /*repeats=*/true)).value();
  EXPECT_TRUE(draft.begin_generation(1));
  EXPECT_EQ(draft.generation(), 1U);
}

TEST_F(Rebuilding, ShortRecordsReplaceManyLongOnes) {
  std::vector<Record> wanted;
  for (int home = 0; home < 20; ++home) {
    wanted.push_back({fmt::format("transcript/{}/0", home), "short"});
    ASSERT_TRUE(raw_.put(wanted.back().key, std::string(600'000, 'x'), 0));
  }
  EXPECT_TRUE(begin().put(wanted));
  for (const Record& record : wanted) EXPECT_TRUE(records_[record.key].value == record.value);
}

TEST_F(Rebuilding, ReportsOfManyPagesAreMergedByVersion) {
  Report early{.latest = {{"nodes/0", {"nodes/0", "old", 1}}, {"council", {"council", "new", 9}}}};
  Report late{.objects = true,
              .latest = {{"nodes/0", {"nodes/0", "a b\tc", 2}}, {"council", {"council", "old", 8}}},
              .called = {7}};
  for (size_t home = 0; home < kMaxHomes; ++home) {
    const std::string key = fmt::format("homes/{}", home);
    early.snapshot[key] = {key, "old", 1};
    late.snapshot[key] = {key, "new", 2};
  }
  const Record request{std::string(kRequestKey), "1", 1};
  ASSERT_TRUE(send_report(raw_, request, 0, late));
  ASSERT_TRUE(send_report(raw_, request, 1, early));
  ASSERT_TRUE(send_report(raw_, {request.key, "another"}, 2, {.called = {8}}));
  Report all;
  ASSERT_TRUE(collect_reports(raw_, request, all));
  EXPECT_TRUE(all.objects);
  EXPECT_EQ(all.latest["nodes/0"], late.latest["nodes/0"]);
  EXPECT_EQ(all.latest["council"], early.latest["council"]);
  EXPECT_EQ(all.snapshot, late.snapshot);
  EXPECT_EQ(all.called, late.called);
}

TEST_F(Rebuilding, ReportsOfTwoClustersAreNotMerged) {
  const Record request{std::string(kRequestKey), "1", 1};
  for (const NodeId node : {1, 2}) {
    const ClusterSettings settings{.cluster_id = node};
    const Record record{std::string(records::kSettingsKey), records::encode(settings), 1};
    ASSERT_TRUE(send_report(raw_, request, node, {.latest = {{record.key, record}}}));
  }
  Report all;
  EXPECT_FALSE(collect_reports(raw_, request, all));
}

TEST(Report, ADamagedOneIsRefused) {
  for (const char* text : {"latest key", "latest key x value", "called - 70000 -", "other - 1 -"}) {
    EXPECT_FALSE(Report::decode(text)) << text;
  }
}

TEST(Timeliness, HoldsOnlyForAMarkInTimeAndTheMemoryThatItWasTrueOf) {
  const Report memory{.snapshot = {{"homes/0", {"homes/0", "", 3}}}, .called = {2}};
  const uint64_t digest = Timeliness::digest_of(memory);
  const auto noted = [](const Report& found, Timeliness timeliness) {
    Chronicle chronicle(1, nullptr, found);
    chronicle.note_last_mark({77}, timeliness);
    return chronicle.memory().timely_marks;
  };
  EXPECT_EQ(noted(memory, {10, 11, digest}), (std::map<NodeId, uint64_t>{{1, 77}}));
  EXPECT_TRUE(noted(memory, {11, 11, digest}).empty());
  EXPECT_TRUE(noted(memory, {0, 0, digest}).empty());
  EXPECT_TRUE(noted({.snapshot = memory.snapshot}, {10, 11, digest}).empty());
  EXPECT_TRUE(noted({.called = memory.called}, {10, 11, digest}).empty());
}

}  // namespace
}  // namespace farlist::recovery
