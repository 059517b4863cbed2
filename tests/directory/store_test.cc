#include <fcntl.h>
#include <sys/stat.h>

#include <sched.h>
#include <sys/mount.h>
#include <sys/wait.h>
#include <unistd.h>

#include <barrier>
#include <csignal>
#include <fstream>
#include <set>
#include <thread>

#include <gmock/gmock.h>

#include "backends.h"
#include "base/files.h"
#include "base/random.h"
#include "base/wait_until.h"
#include "directory/embedded_store.h"
#include "directory/etcd_store.h"

namespace farlist {
namespace {

using testing::Field;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

using StoreTest = BackendTest;
FARLIST_ON_BOTH_BACKENDS(StoreTest);

TEST_P(StoreTest, PutsOnlyAtTheExpectedVersion) {
  const auto store = connect();
  EXPECT_EQ(store->get("k").value().version, 0U);
  EXPECT_EQ(store->put("k", "too early", 1).value().version, 0U);
  EXPECT_EQ(store->put("k", "first", 0).value().value, "first");
  EXPECT_EQ(store->put("k", "too late", 0).value().value, "first");
  EXPECT_EQ(store->put("k", "second", 1).value().version, 2U);
  EXPECT_EQ(connect()->get("k").value().value, "second");
}

TEST_P(StoreTest, PutsNothingOnceAGuardHasChanged) {
  const auto store = connect();
  const auto puts = [&](const Record& guard) {
    const Record record = store->get("k").value();
    const bool answered = !store->put_each({&record, 1}, {&guard, 1}).value().empty();
    EXPECT_EQ(store->get("k").value().version, record.version + (answered ? 1 : 0));
    return answered;
  };
  EXPECT_TRUE(puts({"guard", "", 0}));
  ASSERT_TRUE(store->put("guard", "first", 0));
  EXPECT_FALSE(puts({"guard", "", 0}));
  EXPECT_FALSE(puts({"guard", "other", 1}));
  EXPECT_TRUE(puts({"guard", "first", 1}));
  ASSERT_TRUE(store->put("guard", "first", 1));
  EXPECT_FALSE(puts({"guard", "first", 1}));
}

// Each is guarded by the other's key, so in any order of the two, only the first can be put.
TEST_P(StoreTest, AGuardHoldsAtTheInstantOfThePut) {
  const int rounds = GetParam() == DirectoryKind::kEtcd ? 20 : 2000;
  std::barrier together(2);
  const auto race = [&](const char* own, const char* other) {
    const auto store = connect();
    for (int round = 0; round < rounds; ++round) {
      const Record record{fmt::format("race/{}{}", own, round)};
      const Record guard{fmt::format("race/{}{}", other, round)};
      together.arrive_and_wait();
      EXPECT_TRUE(store->put_each({&record, 1}, {&guard, 1}));
    }
  };
  std::thread rival(race, "a", "b");
  race("b", "a");
  rival.join();
  EXPECT_EQ(connect()->list("race/").value().size(), rounds);
}

TEST_P(StoreTest, KeepsEmptyBinaryAndLongValues) {
  const auto store = connect();
  uint64_t version = 0;
  for (const std::string& value :
       {std::string(), std::string("\0\xff\t\n", 4), std::string(100'000, 'x')}) {
    ASSERT_TRUE(store->put("k", value, version++));
    EXPECT_EQ(store->get("k").value().value, value);
  }
}

TEST_P(StoreTest, ListsByPrefix) {
  const auto store = connect();
  for (const char* key : {"a", "a/1", "a/2", "a0", "b/1"}) ASSERT_TRUE(store->put(key, "v", 0));
  EXPECT_THAT(store->list("a/").value(),
              UnorderedElementsAre(Field(&Record::key, "a/1"), Field(&Record::key, "a/2")));
  EXPECT_EQ(store->list("").value().size(), 5U);
  EXPECT_TRUE(store->list("c").value().empty());
}

TEST_P(StoreTest, EachVersionHasOneWinner) {
  constexpr int kRivals = 4;
  constexpr uint64_t kVersions = 100;
  std::atomic<uint64_t> wins = 0;
  std::vector<std::jthread> rivals;
  for (int rival = 0; rival < kRivals; ++rival) {
    rivals.emplace_back([&, rival, store = connect()] {
      for (uint64_t version = 0; version < kVersions; ++version) {
        const std::string mine = fmt::format("{} {}", rival, version);
        const Record held = store->put("k", mine, version).value();
        EXPECT_GT(held.version, version);
        if (held.value == mine) ++wins;
      }
    });
  }
  rivals.clear();
  EXPECT_EQ(wins, kVersions);
}

// Raises one key and makes another. A value repeats its version, which shows a torn record.
void step(Store& store) {
  const uint64_t version = store.get("count").value().version;
  store.put("count", std::to_string(version + 1), version).value();
  store.put(std::to_string(version % 20'000), "1", 0).value();
}

void expect_whole(Store& store) {
  std::set<std::string> keys;
  const std::vector<Record> records = store.list("").value();
  for (const Record& record : records) {
    EXPECT_EQ(record.value, std::to_string(record.version));
    EXPECT_TRUE(keys.insert(record.key).second);
  }
}

TEST(EmbeddedStore, WritersThatStopOrDieAnywhereBlockNobodyAndTearNothing) {
  constexpr int kWriters = 100;
  const auto store = open_embedded_store(make_embedded_store()).value();
  Random random(1);
  std::vector<Process> writers;
  for (int i = 0; i < kWriters; ++i) {
    const uint64_t before = store->get("count").value().version;
    writers.push_back(Process::fork([&]() -> int {
                        for (;; std::this_thread::yield()) step(*store);
                      }).value());
    ASSERT_TRUE(
        wait_until(60 * kSecond, [&] { return store->get("count").value().version > before; }));
    writers.back().signal(random.one_in(2) ? SIGSTOP : SIGKILL);
    expect_whole(*store);
    step(*store);
  }
  ASSERT_TRUE(kill_all(writers));
  expect_whole(*store);
}

TEST(EmbeddedStore, AFullFileSystemFailsAPutUntilThereIsRoomAgain) {
  constexpr int kNotAllowed = 77;
  const auto fill_and_put = [] {
    if (unshare(CLONE_NEWNS) != 0 || mount("", "/", "", MS_REC | MS_PRIVATE, "") != 0 ||
        mount("tmpfs", "/dev/shm", "tmpfs", 0, "size=1m,mode=700") != 0) {
      return kNotAllowed;
    }
    const std::string path = "/dev/shm/store";
    EXPECT_TRUE(create_embedded_store(path));
    const auto store = open_embedded_store(path).value();
    std::ofstream("/dev/shm/filler") << std::string(1 << 20, 'x');
    const std::string value(100'000, 'v');
    // Together they are more than the store's file could ever hold.
    for (int i = 0; i < 11'000; ++i) {
      if (store->put("k", value, 0)) return 1;
    }
    EXPECT_EQ(store->get("k").value().version, 0);
    unlink("/dev/shm/filler");
    EXPECT_EQ(store->put("k", value, 0).value().value, value);
    return testing::Test::HasFailure() ? 1 : 0;
  };
  const pid_t child = fork();
  if (child == 0) _exit(fill_and_put());
  int status = -1;
  waitpid(child, &status, 0);
  if (status == W_EXITCODE(kNotAllowed, 0)) GTEST_SKIP() << "this user cannot mount a file system";
  EXPECT_EQ(status, 0);
}

// A known issue. Only the latest value of the key is needed, as with the transcripts of a home.
TEST(EmbeddedStore, TakesLongRecordsForAsLongAsTheyReplaceEachOther) {
  const std::string path = make_embedded_store();
  const auto store = open_embedded_store(path).value();
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::filesystem::remove(path);
  Record record{.key = "transcript", .value = std::string(size_t{8} << 20, 'x')};
  for (; record.version < 65; ++record.version) {
    const Answer<std::vector<Record>> put = store->put_each(std::span(&record, 1), {});
    ASSERT_TRUE(put) << put.error();
  }
  EXPECT_TRUE(store->get(record.key) == record);
  struct stat status {};
  ASSERT_EQ(fstat(file.get(), &status), 0);
  EXPECT_LT(status.st_blocks * 512, 16 << 20);
}

TEST(EmbeddedStore, S5_NobodyReadsALongValueThatIsBeingFreed) {
  const std::string path = make_embedded_store();
  const auto replace_often = [&](char letter) {
    const auto store = open_embedded_store(path).value();
    for (uint64_t version = 0; version < 2000;) {
      const Record held = store->put("transcript", std::string(100'000, letter), version).value();
      ASSERT_EQ(held.value.find('\0'), std::string::npos);
      ASSERT_EQ(store->get(held.key)->value.find('\0'), std::string::npos);
      version = held.version;
    }
  };
  {
    const std::jthread rival(replace_often, 'a');
    replace_often('b');
  }
  std::filesystem::remove(path);
}

TEST(EmbeddedStore, RefusesAFileThatIsNotOne) {
  const std::string path = make_embedded_store();
  ASSERT_TRUE(write_private_file(path, "something else"));
  EXPECT_THAT(open_embedded_store(path).error(), HasSubstr("damaged"));
}

TEST(EtcdStore, RefusesAMalformedUrl) {
  for (const char* url : {"etcd://", "etcd://host/name", "etcd://host:1", "etcd://host:1/",
                          "etcd://host:1,/name", "etcd://host:70000/name", "etcd://host:1/a/b"}) {
    EXPECT_FALSE(open_etcd_store(url, {})) << url;
  }
}

TEST(EtcdStore, SaysSoWhenNoMemberAnswers) {
  const auto store = open_etcd_store("etcd://127.0.0.1:1,127.0.0.1:2/name", {}).value();
  EXPECT_THAT(store->get("k").error(), HasSubstr("no member of etcd"));
}

}  // namespace
}  // namespace farlist
