#include "directory/checked_store.h"

#include <gtest/gtest.h>

#include "backends.h"
#include "directory/council.h"
#include "directory/embedded_store.h"
#include "directory/records.h"

namespace farlist {
namespace {

TEST(CheckedStore, PutsNoRecordThatCouldNotBeRead) {
  const auto store = refuse_unreadable(open_embedded_store(make_embedded_store()).value());
  for (const char* key : {"settings", "council", "nodes/0", "homes/0", "transcript/0/0"}) {
    EXPECT_FALSE(store->put(key, "nonsense", 0)) << key;
    EXPECT_EQ(store->get(key).value().version, 0) << key;
  }
}

TEST(CheckedStore, RegistersNoVoterWhoseSeatCouldNotBeRead) {
  ClusterDirectory directory(refuse_unreadable(open_embedded_store(make_embedded_store()).value()));
  Registration voter{{.machine = "m", .endpoint = "host :1", .incarnation = 1, .ledger = 1},
                     ProcessIdentity::of(getpid())};
  EXPECT_FALSE(directory.put_node(voter));
  EXPECT_FALSE(
      directory.store().put(kCouncilKey, Council{.seats = {Seat::of(voter.node)}}.encode(), 0));
  voter.node.endpoint = "host:1";
  EXPECT_TRUE(directory.put_node(voter));
  EXPECT_TRUE(
      directory.store().put(kCouncilKey, Council{.seats = {Seat::of(voter.node)}}.encode(), 0));
}

}  // namespace
}  // namespace farlist
