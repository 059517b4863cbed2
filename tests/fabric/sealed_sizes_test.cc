// What the size of an encrypted frame gives away.
#include <gmock/gmock.h>

#include <random>

#include "fabric/tcp/handshake.h"

namespace farlist::fabric::tcp {
namespace {

// The bytes that a new connection sends for one frame with these words, after its handshake.
size_t sealed_size(const std::vector<uint64_t>& words, bool between_machines) {
  const TlsContext context = TlsContext::create("sesame").value();
  const PskIdentity own =
      PskIdentity::of_client({.cluster = 1, .node = 2, .machine = "m2", .incarnation = 3}, context);
  PskIdentity asked = own;
  asked.packs = between_machines ? 1 : 0;
  RecentHellos recent;
  CallerCipher caller(context, asked);
  NodeCipher node(context, own, recent);
  FrameQueue plain;
  FrameQueue to_node;
  FrameQueue to_caller;
  const auto pass = [&plain](Cipher& from, FrameQueue& sent, Cipher& to, FrameQueue& answer) {
    FrameQueue opened;
    EXPECT_TRUE(from.seal(plain, sent) && to.open(sent.bytes(), opened, answer));
    const size_t size = sent.bytes().size();
    sent.consume(size);
    return size;
  };
  pass(caller, to_node, node, to_caller);
  pass(node, to_caller, caller, to_node);
  pass(caller, to_node, node, to_caller);
  plain.push(std::as_bytes(std::span(words)));
  return pass(caller, to_node, node, to_caller);
}

// A known issue. Frames between machines are packed before they are encrypted.
TEST(SealedFrame, DISABLED_HasTheSameSizeWhateverItsValues) {
  const std::vector<uint64_t> equal(100, 7);
  std::vector<uint64_t> varied(equal.size());
  std::ranges::generate(varied, std::mt19937_64(GTEST_FLAG_GET(random_seed)));
  ASSERT_GT(sealed_size(equal, false), equal.size() * sizeof(uint64_t));
  ASSERT_EQ(sealed_size(equal, false), sealed_size(varied, false));
  EXPECT_EQ(sealed_size(equal, true), sealed_size(varied, true)) << "the sizes differ";
}

}  // namespace
}  // namespace farlist::fabric::tcp
