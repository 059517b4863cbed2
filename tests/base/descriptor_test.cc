#include "base/descriptor.h"

#include <gtest/gtest.h>

namespace farlist {
namespace {

// As when a program closes a stream after it has connected, and its client then dials a node.
TEST(Descriptor, NeverKeepsTheNumberOfAStandardStream) {
  const int saved = dup(STDIN_FILENO);
  close(STDIN_FILENO);
  const Descriptor file(open("/dev/zero", O_RDONLY | O_CLOEXEC));
  EXPECT_GT(file.get(), STDERR_FILENO);
  char byte = 0;
  EXPECT_EQ(read(file.get(), &byte, 1), 1);
  EXPECT_EQ(read(STDIN_FILENO, &byte, 1), -1);
  dup2(saved, STDIN_FILENO);
  close(saved);
}

}  // namespace
}  // namespace farlist
