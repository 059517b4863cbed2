#include <gmock/gmock.h>
#include <sys/resource.h>

#include "fabric/tcp/session.h"
#include "fabric/tcp/socket.h"
#include "rig.h"

namespace farlist::fabric::tcp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Nanos kLong = 60 * kSecond;

Message probe() { return Message().chain(0); }

class TcpTest : public testing::Test {
 protected:
  TcpTest() { rig_.start(0); }

  Descriptor stranger() const {
    return Address::resolve(rig_.endpoint(0)).and_then(connect_to).value();
  }

  bool gets_closed(const Descriptor& socket, FrameQueue out = {}) const {
    FrameQueue in;
    return Caller(rig_.connect()).poll_until([&] {
      return !transmit(socket, out) || !receive(socket, in, 100);
    });
  }

  Rig rig_{{.kind = Kind::kTcp, .secret = "sesame"}};
};

TEST_F(TcpTest, OnlyTheRightSecretGetsIn) {
  EXPECT_TRUE(check_tcp_endpoint(rig_.endpoint(0), "sesame", kLong));
  for (const std::string secret : {"", "sesame "}) {
    EXPECT_THAT(check_tcp_endpoint(rig_.endpoint(0), secret, kLong).error(), HasSubstr("secret"));
    Caller caller(make_tcp_transport(secret).value());
    caller.transport().set_endpoint(0, rig_.peer(0));
    EXPECT_THAT(caller.call(0, probe()), IsEmpty());
  }
  EXPECT_EQ(rig_.counters(0).messages, 0);
}

TEST(Handshake, AProofIsGoodOnceAndInOneDirection) {
  const Secret secret = Secret::from("sesame").value();
  const Challenge challenge = Secret::challenge();
  const Response response = secret.respond(challenge);
  const Admission admission = secret.admit(challenge, response).value();
  EXPECT_TRUE(secret.trusts(challenge, response, admission));
  EXPECT_FALSE(secret.admit(Secret::challenge(), response));
  EXPECT_FALSE(secret.trusts(challenge, secret.respond(challenge), admission));
  EXPECT_FALSE(secret.trusts(challenge, response, {response.proof}));
}

TEST(Listening, BeyondLoopbackNeedsASecretAndAnAddressToAdvertise) {
  Memory memory = Memory::create(1, 4096).value();
  ServerCounters counters;
  EXPECT_THAT(start_tcp_server({.host = "0.0.0.0"}, memory, counters).error(), HasSubstr("secret"));
  EXPECT_THAT(start_tcp_server({.host = "0.0.0.0", .secret = "s"}, memory, counters).error(),
              HasSubstr("advertise"));
}

TEST(Listening, AHostMayBeNamed) {
  Memory memory = Memory::create(1, 4096).value();
  ServerCounters counters;
  const auto server = start_tcp_server({.host = "localhost"}, memory, counters).value();
  EXPECT_THAT(server->endpoint(), testing::StartsWith("localhost:"));
  Caller caller(make_tcp_transport("").value());
  caller.transport().set_endpoint(0, {server->endpoint()});
  EXPECT_THAT(caller.call(0, probe()), ElementsAre(0, kServed));
}

TEST_F(TcpTest, ACheckSaysWhatIsWrong) {
  EXPECT_THAT(check_tcp_endpoint("127.0.0.1:70000", "", kLong).error(), HasSubstr("HOST:PORT"));
  rig_.process(0).freeze();
  EXPECT_THAT(check_tcp_endpoint(rig_.endpoint(0), "", kMillisecond).error(),
              HasSubstr("does not answer"));
  rig_.kill(0);
  EXPECT_THAT(check_tcp_endpoint(rig_.endpoint(0), "", kLong).error(), HasSubstr("refused"));
}

TEST_F(TcpTest, AMessageInPlaceOfTheHandshakeClosesTheConnection) {
  FrameQueue out;
  out.push(probe().bytes());
  EXPECT_TRUE(gets_closed(stranger(), std::move(out)));
  EXPECT_EQ(rig_.counters(0).messages, 0);
}

TEST_F(TcpTest, ASilentStrangerIsClosed) { EXPECT_TRUE(gets_closed(stranger())); }

TEST_F(TcpTest, StrangersCannotUseUpTheDescriptors) {
  const rlimit few{.rlim_cur = 40, .rlim_max = 40};
  ASSERT_EQ(prlimit(rig_.process(0).pid(), RLIMIT_NOFILE, &few, nullptr), 0);
  Caller regular(rig_.connect());
  regular.call(0, probe());
  std::vector<Descriptor> strangers;
  while (strangers.size() < 300) strangers.push_back(stranger());
  EXPECT_THAT(Caller(rig_.connect()).call(0, probe()), ElementsAre(0, kServed));
  EXPECT_THAT(regular.call(0, probe()), ElementsAre(0, kServed));
}

TEST_F(TcpTest, ACutOffNodeIsSilentAndServesAgainOnceHealed) {
  Caller caller(rig_.connect());
  caller.call(0, probe());
  rig_.cut_off(0, true);
  EXPECT_THAT(caller.call(0, probe()), IsEmpty());  // The client gives the connection up.
  EXPECT_FALSE(check_tcp_endpoint(rig_.endpoint(0), "sesame", 50 * kMillisecond));
  EXPECT_EQ(rig_.counters(0).messages, 1);
  rig_.cut_off(0, false);
  EXPECT_THAT(caller.call(0, probe()), ElementsAre(0, kServed));
}

}  // namespace
}  // namespace farlist::fabric::tcp
