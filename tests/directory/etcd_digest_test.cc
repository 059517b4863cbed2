#include "directory/etcd_digest.h"

#include <algorithm>
#include <random>

#include <absl/strings/escaping.h>

#include "backends.h"
#include "directory/etcd_store.h"

namespace farlist {
namespace {

// Calls a real etcd, and lets a test act before each request.
class Intercepted final : public EtcdCaller {
 public:
  explicit Intercepted(EtcdClient client) : client_(std::move(client)) {}

  Answer<void> call(const Request& request) override {
    FARLIST_TRY(before_request());
    Request counted = request;
    counted.accept = [&](const HttpAnswer& answer) {
      for (size_t at = 0; (at = answer.body.find("\"key\"", at + 1)) != std::string::npos;) ++keys;
      return request.accept(answer);
    };
    return client_.call(counted);
  }
  Answer<void> call_once(const Request& request) override { return call(request); }
  Answer<void> call_all(const Request& request, const std::function<bool()>& enough) override {
    return client_.call_all(request, enough);
  }
  size_t members() const override { return 1; }
  size_t member() const override { return 0; }
  void turn_to(size_t /*member*/) override {}

  std::function<Answer<void>()> before_request = [] { return Answer<void>(); };
  size_t keys = 0;  // In all answers.

 private:
  EtcdClient client_;
};

class Digest : public testing::Test {
 protected:
  static constexpr std::string_view kPrefix = records::kNodePrefix;
  static constexpr size_t kRecords = 40;

  struct Connection {
    Intercepted* caller;
    std::unique_ptr<Store> store;
  };

  void SetUp() override {
    std::vector<Record> all;
    for (NodeId id = 0; id < kRecords; ++id) all.push_back({records::node_key(id), "first"});
    truth_ = writer_.store->put_each(all, {}).value();
  }

  Connection connect(Heed::Kind heed = Heed::kCouncil) {
    const std::string member = url_.substr(0, url_.find(',')).substr(kEtcdScheme.size());
    auto caller = std::make_unique<Intercepted>(EtcdClient::make({member}, {}).value());
    Intercepted* const seen = caller.get();
    const auto no_seats = [](fabric::ClusterId) { return failure("no seat is in reach"); };
    return {seen, make_etcd_store({std::move(caller), no_seats, sightings_, fabric::draw_id}, url_,
                                  etcd_root_of(url_), heed)};
  }

  // An index beyond the last makes a new record.
  void change(size_t index, const std::string& value) {
    if (index >= truth_.size()) truth_.push_back({records::node_key(index = truth_.size())});
    truth_[index] = writer_.store->put(truth_[index].key, value, truth_[index].version).value();
  }

  // Gives how many keys etcd has sent.
  size_t check_listing() {
    reader_.caller->keys = 0;
    EXPECT_TRUE(std::ranges::is_permutation(reader_.store->list(kPrefix).value(), truth_));
    return reader_.caller->keys;
  }

  const std::string url_ = make_etcd_url();
  etcd::Sightings sightings_;
  Connection writer_ = connect();
  Connection reader_ = connect();
  Connection janitor_ = connect();
  std::vector<Record> truth_;
};

TEST_F(Digest, ListingTakesAKeyForEachChangeUntilTheNextDigest) {
  EXPECT_GT(check_listing(), kRecords);
  ASSERT_TRUE(janitor_.store->tend(kPrefix, kRecords));
  EXPECT_EQ(check_listing(), 2);  // With the history's head.
  for (size_t i = kRecords - 8; i < kRecords + 2; ++i) change(i, i % 2 == 0 ? "" : "1\t2\n0\n");
  EXPECT_EQ(check_listing(), 12);
  ASSERT_TRUE(janitor_.store->tend(kPrefix, kRecords));
  EXPECT_EQ(check_listing(), 2);
}

TEST_F(Digest, PutThatLosesLeavesNoAmendment) {
  ASSERT_TRUE(janitor_.store->tend(kPrefix, kRecords));
  const std::vector<Record> bundle{{truth_[0].key, "late", 0}, {truth_[1].key, "second", 1}};
  truth_[1] = writer_.store->put_each(bundle, {}).value().back();
  EXPECT_EQ(check_listing(), 3);
}

// Between any two requests of a janitor others write, and a rival tends. Either janitor may die.
TEST_F(Digest, ListingIsExactWhateverComesBetweenAJanitorsSteps) {
  const uint32_t seed = GTEST_FLAG_GET(random_seed);
  SCOPED_TRACE(seed);
  std::mt19937 dice(seed);
  const Connection rival = connect();
  rival.caller->before_request = [&]() -> Answer<void> {
    check_listing();
    while (dice() % 3 != 0) change(dice() % 30 == 0 ? SIZE_MAX : dice() % 10, "again");
    if (dice() % 10 == 0) return failure("it has died");
    return {};
  };
  janitor_.caller->before_request = [&] {
    if (dice() % 3 == 0) std::ignore = rival.store->tend(kPrefix, kRecords);
    return rival.caller->before_request();
  };
  for (int i = 0; i < 60 && !HasFailure(); ++i)
    std::ignore = janitor_.store->tend(kPrefix, kRecords);
  EXPECT_LT(check_listing(), kRecords);
}

TEST_F(Digest, DamageIsPassedOverAndThenMended) {
  ASSERT_TRUE(janitor_.store->tend(kPrefix, kRecords));
  const std::string key = etcd::digest_key(kPrefix);
  const std::string sound = writer_.store->get(key).value().value;
  for (const Record& damage : std::vector<Record>{{key, "0\n"},
                                                  {key, sound.substr(0, sound.size() - 2)},
                                                  {key, "0\n7\t1\t99\tshort\n0\n"},
                                                  {key + "7", "8\t1\t1\tx\n"}}) {
    const uint64_t version = writer_.store->get(damage.key).value().version;
    ASSERT_TRUE(writer_.store->put(damage.key, damage.value, version));
    EXPECT_GT(check_listing(), kRecords);
    ASSERT_TRUE(janitor_.store->tend(kPrefix, kRecords));
    EXPECT_EQ(check_listing(), 2);
  }
}

TEST_F(Digest, RecordThatWasPutByHandIsTakenInLater) {
  ASSERT_TRUE(janitor_.store->tend(kPrefix, kRecords));
  truth_[0] = {truth_[0].key, "", 2};
  const auto body = [&] {
    return fmt::format(R"({{"key": "{}"}})",
                       absl::Base64Escape(etcd_root_of(url_) + truth_[0].key));
  };
  ASSERT_TRUE(writer_.caller->call({.timeout = 30 * kSecond,
                                    .most_answer_bytes = 4096,
                                    .body = body,
                                    .accept = etcd::check_served,
                                    .path = "/v3/kv/put"}));
  for (uint64_t i = 0; i < etcd::kLooksBetweenAudits; ++i)
    ASSERT_TRUE(janitor_.store->tend(kPrefix, kRecords));
  EXPECT_EQ(check_listing(), 2);
}

TEST_F(Digest, OfTheHomesNeedsAHearing) {
  ASSERT_TRUE(writer_.store->put(records::home_key(0), "any", 0));
  ASSERT_TRUE(janitor_.store->tend(records::kHomePrefix, kMaxHomes));
  const Seat seat = Seat::of({.machine = "m", .endpoint = "a:1", .incarnation = 1, .ledger = 1});
  const Council council{1, {seat}};
  ASSERT_FALSE(writer_.store->put(kCouncilKey, council.encode(), 0));  // It lands, unheard.
  const Answer<std::vector<Record>> listed = reader_.store->list(records::kHomePrefix);
  ASSERT_FALSE(listed);
  EXPECT_EQ(listed.error(), "no seat is in reach");
}

TEST_F(Digest, RebuiltDirectoryDoesNotGoByAnEarlierOne) {
  ASSERT_TRUE(janitor_.store->tend(kPrefix, kRecords));
  ASSERT_TRUE(connect(Heed::kNothing).store->put(etcd::kGenerationKey, "2", 0));
  EXPECT_GT(check_listing(), kRecords);
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(janitor_.store->tend(kPrefix, kRecords));
  EXPECT_EQ(check_listing(), 2);
}

}  // namespace
}  // namespace farlist
