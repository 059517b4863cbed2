// A host may refuse a thread at any time.
#include <gmock/gmock.h>

#include "../base/refused_threads.h"
#include "base/wait_until.h"
#include "fabric/relay/connector.h"

namespace farlist::fabric {
namespace {

TEST(RefusedThread, ANameIsNotResolvedButANumberIs) {
  const RefusedThreads refused;
  EXPECT_THAT(tcp::SocketAddress::resolve_soon("localhost:1").get().error(),
              testing::HasSubstr("thread"));
  EXPECT_TRUE(tcp::SocketAddress::resolve_soon("127.0.0.1:1").get());
}

// The endpoint of a node that is not known yet is empty.
TEST(RefusedThread, WhatIsNoAddressNeedsNoThread) {
  const RefusedThreads refused;
  EXPECT_THAT(tcp::SocketAddress::resolve_soon("").get().error(), testing::HasSubstr("HOST:PORT"));
}

TEST(RefusedThread, ARelayLooksForItsNeighbourLater) {
  const auto asked = std::make_shared<std::atomic<bool>>();
  const auto locate = [asked](NodeId) -> Answer<Peer> {
    *asked = true;
    return failure("there is no such node");
  };
  relay::Connector connector({}, 1, locate, tcp::TlsContext::create("").value());
  RefusalLog log;
  Nanos now = 0;
  for (const RefusedThreads refused; now < 5 * kSecond;) connector.step(now += kSecond, log);
  EXPECT_FALSE(*asked);
  EXPECT_TRUE(wait_until(60 * kSecond, [&] {
    connector.step(now += kSecond, log);
    return asked->load();
  }));
}

}  // namespace
}  // namespace farlist::fabric
