// What a dump needs real timing for. tests/system/test_dump.py has the rest.
#include "dump/dump.h"

#include <gtest/gtest.h>

#include <csignal>
#include <cstdlib>

#include "farlist/farlist.h"
#include "local/local_cluster.h"

namespace farlist {
namespace {

constexpr int64_t kEntries = 8000;
const Options kPatient{.deadline = std::chrono::minutes(2)};

class DumpOnTheLastMachine : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(folder_.data()), nullptr);
    ASSERT_EQ(farlist("up --nodes 2 --memory-mib 8 --latency-us 15000"), 0);
  }
  void TearDown() override {
    EXPECT_EQ(farlist("down"), 0);
    std::filesystem::remove_all(folder_);
  }

  int farlist(std::string_view command) const {
    const std::string program = this_program().replace_filename("farlist");
    return std::system(fmt::format("'{}' {} --cluster '{}'", program, command, folder_).c_str());
  }

  std::string folder_ = std::filesystem::temp_directory_path() / "farlist-dump-XXXXXX";
};

Task<> cancel(AsyncClient& client, List list, Key key, int64_t& cancelled) {
  const Result<void> done = co_await client.cancel(list, key);
  cancelled += done ? 1 : 0;
}

TEST_F(DumpOnTheLastMachine, GetsPastWhatAMassCancelLeftBehind) {
  const LocalCluster cluster = LocalCluster::open(folder_).value();
  const auto spool = EntryFile::spool_beside(folder_ + "/dump").value();
  int64_t cancelled = 0;
  {
    AsyncClient gateway = AsyncClient::connect(folder_, kPatient).value();
    Dump queue{{{.name = "queue"}}};
    std::vector<Entry> entries;
    for (int64_t price = 0; price < kEntries; ++price) entries.push_back({{price}});
    ASSERT_TRUE(queue.lists[0].entries.append(spool, entries));
    ASSERT_TRUE(restore(gateway, queue, RestoreMode::kIntoEmptyLists));
    const List list = gateway.run(gateway.open("queue")).value();
    for (int64_t price = kEntries - 2; price > 0; --price) {
      gateway.spawn(cancel(gateway, list, {price}, cancelled));
    }
    while (cancelled < kEntries / 2) {
      if (!gateway.poll()) gateway.wait(std::chrono::milliseconds(1));
    }
    cluster.node(1).value().process.signal(SIGKILL);
  }
  Client::connect(folder_, kPatient).value().names().value();  // Until the homes serve alone.

  const Answer<Dump> dump =
      take_dump(AsyncClient::connect(folder_).value(), {folder_, {}, spool, Progress()});
  ASSERT_TRUE(dump) << dump.error();
  EXPECT_LE(dump->entries(), kEntries - cancelled);
  EXPECT_EQ(dump->lists.at(0).entries.read(0, SIZE_MAX).value().back().key.price, kEntries - 1);
}

}  // namespace
}  // namespace farlist
