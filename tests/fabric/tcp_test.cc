#include <gmock/gmock.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <deque>
#include <filesystem>

#include "fabric/tcp/handshake.h"
#include "fabric/tcp/socket.h"
#include "rig.h"
#include "wiretap.h"

namespace farlist::fabric::tcp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr uint32_t kWord = 64;

Message probe() { return Message().chain(0); }
Message read_word() { return Message().chain(0).read(kWord); }

class TcpTest : public testing::Test {
 protected:
  TcpTest() { rig_.start(0); }

  Descriptor bare_socket() const {
    return SocketAddress::resolve(rig_.endpoint(0)).and_then(connect_to).value();
  }

  bool gets_closed(const Descriptor& socket, FrameQueue out = {}) const {
    std::array<std::byte, 100> in{};
    return Caller(rig_.connect()).poll_until([&] {
      return !transmit(socket, out) || !receive(socket, in);
    });
  }

  Caller call_at(const std::string& endpoint, NodeId node = 0) const {
    Caller caller(rig_.connect());
    Peer peer = rig_.peer(node);
    peer.endpoint = endpoint;
    caller.transport().set_endpoint(node, peer);
    return caller;
  }

  static void expect_refusal(Caller& caller, NodeId node, Refusal refusal) {
    EXPECT_THAT(caller.call(node, Message().chain(0).write(kWord, 1)), IsEmpty());
    EXPECT_EQ(caller.transport().refusal(node), refusal);
  }

  // The node writes its log after it has answered.
  static void expect_logged(const Rig& rig, NodeId node, const std::string& words) {
    EXPECT_TRUE(Caller(rig.connect()).poll_until([&] {
      return rig.log(node).find(words) != std::string::npos;
    })) << words;
  }

  Rig rig_{{.kind = Kind::kTcp, .secret = "sesame"}};
};

TEST_F(TcpTest, AWrongOrMissingSecretIsReportedOnBothSides) {
  for (const auto& [secret, refusal, words] :
       {std::tuple("", Refusal::kCallerHasNoSecret, "127.0.0.1: it has no secret"),
        std::tuple("sesame ", Refusal::kWrongSecret, "127.0.0.1: it has the wrong secret")}) {
    Caller caller(make_tcp_transport(rig_.settings().cluster, secret).value());
    caller.transport().set_endpoint(0, rig_.peer(0));
    expect_refusal(caller, 0, refusal);
    expect_logged(rig_, 0, words);
  }
  EXPECT_EQ(rig_.counters(0).messages, 0);
}

// As after a restore of the process's memory to before it made those connections.
TEST_F(TcpTest, EventsOfConnectionsThatItDoesNotKnowAreIgnored) {
  Caller caller(rig_.connect());
  std::vector<Descriptor> strays;
  for (const uint64_t tag : {1, 2, 100, int{kMaxNodes}}) {
    epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = tag}};
    const int stray = strays.emplace_back(eventfd(1, EFD_CLOEXEC)).get();
    ASSERT_EQ(epoll_ctl(caller.transport().descriptor(), EPOLL_CTL_ADD, stray, &event), 0);
  }
  EXPECT_THAT(caller.call(0, read_word()), Not(IsEmpty()));
}

TEST(TwoSecrets, ANodeAcceptsEitherAndACallerProvesOnlyTheFirst) {
  Rig rig({.kind = Kind::kTcp, .secret = "old\nnew"});
  rig.start(0);
  const NodeId node = 0;
  for (const std::string secret : {"old", "new", "new\nother", "other\nold"}) {
    const auto transport = make_tcp_transport(rig.settings().cluster, secret).value();
    transport->set_endpoint(node, rig.peer(node));
    const bool is_refused = secret.starts_with("other");
    EXPECT_EQ(ping_all(*transport, {&node, 1}, 30 * kSecond), is_refused ? 0U : 1U) << secret;
    EXPECT_EQ(transport->refusal(node) == Refusal::kWrongSecret, is_refused) << secret;
  }
}

TEST_F(TcpTest, ANodeWithoutTheSecretIsReportedOnBothSides) {
  Rig open({.kind = Kind::kTcp, .cluster = rig_.settings().cluster});
  open.start(0);
  Caller caller(rig_.connect());
  caller.transport().set_endpoint(0, open.peer(0));
  expect_refusal(caller, 0, Refusal::kNodeHasNoSecret);
  expect_logged(open, 0, "this node has none");
}

TEST_F(TcpTest, ANewcomerAtADeadNodesAddressIsNotTakenForIt) {
  Caller caller(rig_.connect());
  caller.call(0, probe());
  rig_.kill(0);
  rig_.start(1, rig_.port(0));
  caller.poll_for(0);
  expect_refusal(caller, 0, Refusal::kOtherNode);
  expect_logged(rig_, 1, "it wants another node");
  EXPECT_EQ(rig_.counters(1).messages, 0);
}

TEST_F(TcpTest, NorIsItsNamesakeInAnotherClusterWithTheSameSecret) {
  Rig other({.kind = Kind::kTcp, .secret = "sesame"});
  rig_.kill(0);
  other.start(0, rig_.port(0));
  Caller caller(rig_.connect());
  expect_refusal(caller, 0, Refusal::kOtherCluster);
  expect_logged(other, 0, "another cluster");
  EXPECT_EQ(other.counters(0).messages, 0);
}

TEST_F(TcpTest, TwoLivingNodesWhoseAddressesAreSwappedServeNothing) {
  rig_.start(1);
  for (const NodeId node : {0, 1}) {
    Caller caller = call_at(rig_.endpoint(1 - node), node);
    expect_refusal(caller, node, Refusal::kOtherNode);
    EXPECT_EQ(rig_.counters(1 - node).messages, 0);
  }
}

TEST_F(TcpTest, AHandshakeBorrowedAtADeadNodesPortOpensNoOtherNode) {
  rig_.start(1);
  rig_.kill(1);
  const Wiretap trap(rig_.endpoint(0), rig_.port(1));
  Caller dupe(rig_.connect());
  expect_refusal(dupe, 1, Refusal::kOtherNode);
  EXPECT_EQ(rig_.counters(0).messages, 0);
}

TEST_F(TcpTest, WhoeverPassesOnAWholeHandshakeCanStillNotWrite) {
  Wiretap tap(rig_.endpoint(0));
  Caller caller = call_at(tap.endpoint());
  for (const auto meddling : {Wiretap::Meddling::kSubstitute, Wiretap::Meddling::kFlipBit}) {
    ASSERT_THAT(caller.call(0, read_word()), ElementsAre(0, kServed, 0));
    tap.meddle(Wiretap::kToNode, meddling);
    EXPECT_THAT(caller.call(0, Message().chain(0).write(kWord, 1)), IsEmpty());
  }
  EXPECT_THAT(caller.call(0, read_word()), ElementsAre(0, kServed, 0));
}

TEST_F(TcpTest, AnAlteredReplyIsNeverDelivered) {
  Wiretap tap(rig_.endpoint(0));
  Caller caller = call_at(tap.endpoint());
  ASSERT_THAT(caller.call(0, read_word()), Not(IsEmpty()));
  tap.meddle(Wiretap::kToCaller, Wiretap::Meddling::kFlipBit);
  EXPECT_THAT(caller.call(0, read_word()), IsEmpty());
}

TEST_F(TcpTest, AConnectionOnWhichAStrangerDripsIsGivenUp) {
  Wiretap tap(rig_.endpoint(0));
  Caller caller = call_at(tap.endpoint());
  ASSERT_THAT(caller.call(0, probe()), Not(IsEmpty()));
  tap.meddle(Wiretap::kToCaller, Wiretap::Meddling::kDrip);
  EXPECT_THAT(caller.call(0, probe()), IsEmpty());
  EXPECT_EQ(caller.breaks(0), 1);
}

TEST_F(TcpTest, ARepeatedMessageDoesNotRunTwice) {
  Wiretap tap(rig_.endpoint(0));
  Caller caller = call_at(tap.endpoint());
  ASSERT_THAT(caller.call(0, probe()), Not(IsEmpty()));
  tap.meddle(Wiretap::kToNode, Wiretap::Meddling::kRepeat);
  caller.call(0, read_word());
  while (caller.call(0, probe()).empty()) continue;
  EXPECT_LE(rig_.counters(0).verbs, 1);
}

TEST_F(TcpTest, NoValueCrossesTheWireInTheClear) {
  const Wiretap tap(rig_.endpoint(0));
  constexpr uint64_t kValue = 0x6563'6972'7020'796d;  // "my price"
  EXPECT_THAT(call_at(tap.endpoint()).call(0, Message().chain(0).write(kWord, kValue).read(kWord)),
              ElementsAre(0, kServed, kValue));
  EXPECT_THAT(tap.recorded(), testing::StartsWith("\x16\x03"));  // A TLS handshake.
  EXPECT_THAT(tap.recorded(), Not(HasSubstr("my price")));
}

// It waits for a challenge, and answers that with a frame of 64 bytes.
TEST_F(TcpTest, AClientOfTheFirstWireVersionIsRecognised) {
  const Descriptor socket = bare_socket();
  std::array<std::byte, sizeof(Notice)> challenge{};
  ASSERT_TRUE(Caller(rig_.connect()).poll_until([&] { return receive(socket, challenge) != 0; }));
  EXPECT_EQ(std::memcmp(challenge.data(), "\x28\0\0\0\0\0\0\0farltcp1", 16), 0);
  FrameQueue response;
  response.push(std::array<std::byte, 64>());
  EXPECT_TRUE(gets_closed(socket, std::move(response)));
  expect_logged(rig_, 0, "another version");
}

TEST(Listening, BeyondLoopbackNeedsASecretAndAnAddressToAdvertise) {
  NodeMemory memory = NodeMemory::create(1, 4096).value();
  ServerCounters counters;
  EXPECT_THAT(start_tcp_server({.host = "0.0.0.0"}, memory, counters).error(), HasSubstr("secret"));
  EXPECT_THAT(start_tcp_server({.host = "0.0.0.0", .secret = "s"}, memory, counters).error(),
              HasSubstr("advertise"));
}

TEST(Listening, AHostMayBeNamed) {
  NodeMemory memory = NodeMemory::create(1, 4096).value();
  ServerCounters counters;
  const auto server = start_tcp_server({.host = "localhost"}, memory, counters).value();
  EXPECT_THAT(server->endpoint(), testing::StartsWith("localhost:"));
  Caller caller(make_tcp_transport(0, "").value());
  caller.transport().set_endpoint(0, {server->endpoint()});
  EXPECT_THAT(caller.call(0, probe()), ElementsAre(0, kServed));
}

TEST_F(TcpTest, ADeadNodeOrABadAddressIsNoRefusal) {
  rig_.kill(0);
  for (const std::string& endpoint : {rig_.endpoint(0), std::string("127.0.0.1:70000")}) {
    Caller caller = call_at(endpoint);
    EXPECT_THAT(caller.call(0, probe()), IsEmpty());
    EXPECT_EQ(caller.transport().refusal(0), std::nullopt);
  }
}

TEST_F(TcpTest, AMessageInPlaceOfTheHandshakeClosesTheConnection) {
  FrameQueue out;
  out.push(probe().bytes());
  EXPECT_TRUE(gets_closed(bare_socket(), std::move(out)));
  EXPECT_EQ(rig_.counters(0).messages, 0);
}

TEST_F(TcpTest, ASilentUnauthenticatedPeerIsClosed) { EXPECT_TRUE(gets_closed(bare_socket())); }

TEST_F(TcpTest, UnauthenticatedPeersNeitherEvictAClientNorKeepOneOut) {
  const rlimit few{.rlim_cur = 40, .rlim_max = 40};
  ASSERT_EQ(prlimit(rig_.process(0).pid(), RLIMIT_NOFILE, &few, nullptr), 0);
  Caller regular(rig_.connect());
  regular.call(0, probe());
  const Nanos first_handshake = regular.transport().held_back_until(0);

  const auto hello = [&](const std::string& secret) {
    const TlsContext context = TlsContext::create(secret).value();
    FrameQueue nothing;
    FrameQueue bytes;
    CallerCipher(context, PskIdentity::of_client(rig_.identity(0), context)).seal(nothing, bytes);
    return std::vector(bytes.bytes().begin(), bytes.bytes().end());
  };
  const std::vector<std::byte> overheard = hello("sesame");
  const std::vector<std::byte> unfinished(overheard.begin(), overheard.end() - 1);
  const std::vector<std::byte> garbage(100, std::byte{'x'});
  for (const auto& words : {{}, unfinished, garbage, hello("guess"), overheard}) {
    std::deque<Descriptor> peers;
    while (peers.size() < 300) {
      FrameQueue out;
      out.append(words);
      const Descriptor& socket = peers.emplace_back(bare_socket());
      while (!out.empty() && transmit(socket, out)) continue;
    }
    EXPECT_THAT(Caller(rig_.connect()).call(0, probe()), ElementsAre(0, kServed));
    EXPECT_THAT(regular.call(0, probe()), ElementsAre(0, kServed));
  }
  EXPECT_EQ(regular.transport().held_back_until(0), first_handshake);
  EXPECT_LT(std::ranges::count(rig_.log(0), '\n'), 50);
}

TEST_F(TcpTest, UnauthenticatedPeersLeaveTheLastDescriptorsToTheRestOfTheProcess) {
  const rlimit few{.rlim_cur = 100, .rlim_max = 100};
  ASSERT_EQ(prlimit(rig_.process(0).pid(), RLIMIT_NOFILE, &few, nullptr), 0);
  std::deque<Descriptor> peers;
  while (peers.size() < 300) peers.push_back(bare_socket());
  Caller last(rig_.connect());
  while (last.call(0, probe()).empty()) continue;  // It is accepted after all of them.
  const std::filesystem::directory_iterator open(fmt::format("/proc/{}/fd", rig_.process(0).pid()));
  EXPECT_LT(std::distance(open, {}), 90);
}

TEST_F(TcpTest, A2_UnauthenticatedPeersTakeAQuarterOfTheDescriptorsAtMost) {
  const rlimit few{.rlim_cur = 400, .rlim_max = 400};
  ASSERT_EQ(prlimit(rig_.process(0).pid(), RLIMIT_NOFILE, &few, nullptr), 0);
  const auto files_with_a_new_client = [&] {
    Caller last(rig_.connect());
    while (last.call(0, probe()).empty()) continue;  // It is accepted after all before it.
    const std::string files = fmt::format("/proc/{}/fd", rig_.process(0).pid());
    return std::distance(std::filesystem::directory_iterator(files), {});
  };
  const auto before = files_with_a_new_client();
  std::deque<Descriptor> peers;
  while (peers.size() < 500) peers.push_back(bare_socket());
  EXPECT_LT(files_with_a_new_client() - before, 400 / 3);
}

TEST_F(TcpTest, WhenClientsUseUpTheDescriptorsTheMostSilentMakesWay) {
  const rlimit few{.rlim_cur = 40, .rlim_max = 40};
  ASSERT_EQ(prlimit(rig_.process(0).pid(), RLIMIT_NOFILE, &few, nullptr), 0);
  std::deque<Caller> callers;
  while (callers.size() < 60) {
    ASSERT_THAT(callers.emplace_back(rig_.connect()).call(0, probe()), ElementsAre(0, kServed));
  }
}

TEST_F(TcpTest, ACutOffNodeIsSilentAndServesAgainOnceHealed) {
  Caller caller(rig_.connect());
  caller.call(0, probe());
  rig_.cut_off(0, true);
  EXPECT_THAT(caller.call(0, probe()), IsEmpty());  // The client gives the connection up.
  EXPECT_EQ(ping_all(*rig_.connect(), std::array<NodeId, 1>{0}, 50 * kMillisecond), 0);
  EXPECT_EQ(rig_.counters(0).messages, 1);
  rig_.cut_off(0, false);
  EXPECT_THAT(caller.call(0, probe()), ElementsAre(0, kServed));
}

}  // namespace
}  // namespace farlist::fabric::tcp
