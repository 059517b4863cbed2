// What a machine inherits from a removed one whose node id it takes.
#include <gtest/gtest.h>

#include "backends.h"
#include "directory/cluster_directory.h"

namespace farlist {
namespace {

using Replacement = BackendTest;

// A known issue. Nothing tells it from the removed machine after another boot, which must stay
// drained.
TEST_P(Replacement, DISABLED_WithoutAMachineIdIsNotDrained) {
  ClusterDirectory directory(connect());
  Registration own{
      .node = {.machine = "m0", .endpoint = "127.0.0.1:7400", .regions = 4, .incarnation = 1},
      .process = ProcessIdentity::of(getpid())};
  ASSERT_TRUE(directory.put_node(own));
  ASSERT_TRUE(directory.set_draining(0, true));
  ASSERT_TRUE(directory.declare_ended(own.node, true));
  ++own.node.incarnation;
  own.process.host = "another";
  ASSERT_TRUE(directory.put_node(own));
  EXPECT_FALSE(directory.node(0).value().draining) << "the replacement is drained";
}

INSTANTIATE_TEST_SUITE_P(On, Replacement, testing::Values(DirectoryKind::kEmbedded), name_backend);

}  // namespace
}  // namespace farlist
