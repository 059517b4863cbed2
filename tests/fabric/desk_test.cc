// A real server's threads (fabric/tcp/desk.h), and the bell between threads.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include <thread>

#include "base/wait_until.h"
#include "fabric/tcp/bulk_meter.h"
#include "fabric/tcp/server.h"
#include "fabric/tcp/staff.h"
#include "fabric/tcp/transport.h"
#include "rig.h"

namespace farlist::fabric {
namespace {

using ::testing::IsEmpty;

constexpr NodeId kNode = 0;
constexpr uint32_t kWord = 4096;

// Keeps the server's thread for as long as the test wants, as a flood of messages would.
class Snag final : public tcp::Extension {
 public:
  struct State {
    std::atomic<bool> is_wanted = false;
    std::atomic<bool> has_the_thread = false;
  };

  explicit Snag(State& state) : state_(state) {}

  void adopt(tcp::Connection /*connection*/, std::optional<NodeId> /*neighbour*/) override {}
  size_t connections() const override { return 0; }
  bool close_client_silent_since(Nanos /*time*/) override { return false; }
  void handle_event(uint64_t /*tag*/) override {}
  Nanos tick(Nanos now) override {
    while (state_.is_wanted) {
      state_.has_the_thread = true;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    return now + kMillisecond;
  }

 private:
  State& state_;
};

class VoteDeskTest : public ::testing::Test {
 protected:
  enum class As { kClientOfTheLedger, kKeeper };

  ~VoteDeskTest() override { snag_.is_wanted = false; }

  Caller connect(As role) {
    auto transport = tcp::make_direct_transport(cluster_, "").value();
    transport->keep_to_ledgers();
    EXPECT_TRUE(role != As::kKeeper || transport->serve_keeper(bell_.descriptor()));
    transport->set_endpoint(kNode, {server_->endpoint(), "m0", incarnation_});
    return Caller(std::move(transport));
  }

  static Message swap(uint64_t expected, uint64_t desired) {
    Message message;
    for (const RegionId region : std::vector<RegionId>{kToTheLedger, 0}) message.chain(region);
    return message.cas(kWord, expected, desired);
  }

  const ClusterId cluster_ = draw_id();
  const Incarnation incarnation_ = draw_id();
  const Bell bell_;
  NodeMemory memory_ = NodeMemory::create(1, size_t{256} << 10).value();
  HostGate gate_{NodeMemory::create(1, kLedgerBytes).value()};
  ServerCounters counters_{};
  Snag::State snag_;
  const std::unique_ptr<Server> server_ =
      tcp::start_server(
          {.identity = Peer{"", "m0", incarnation_}.identity(cluster_, kNode), .gate = &gate_},
          memory_, counters_, [this](auto&...) { return std::make_unique<Snag>(snag_); })
          .value();
};

TEST_F(VoteDeskTest, F5_VoteDoesNotWaitForTheServersThread) {
  Caller keeper = connect(As::kKeeper);
  ASSERT_EQ(keeper.call(kNode, swap(0, 1)).back(), 0);
  snag_.is_wanted = true;
  ASSERT_TRUE(keeper.poll_until([&] { return snag_.has_the_thread.load(); }));
  EXPECT_THAT(keeper.call(kNode, swap(1, 2)), ::testing::Contains(1));
}

// The server's count of verbs is what puts it in bulk, and it polls for as long as it has work.
class InBulkTest : public VoteDeskTest {
 protected:
  void work_until(const std::function<bool()>& is_done) {
    Caller client = connect(As::kClientOfTheLedger);
    ASSERT_TRUE(wait_until(60 * kSecond, [&] {
      for (int i = 0; i < 100 && !is_done(); ++i) {
        counters_.verbs += 100 * tcp::BulkMeter::kLeastVerbsInAPeriod;
        client.call(kNode, swap(UINT64_MAX, 0));
      }
      return is_done();
    }));
  }
};

TEST_F(InBulkTest, F5_VoteDoesNotWaitForAHelperThatIsHeldUp) {
  Caller keeper = connect(As::kKeeper);
  ASSERT_EQ(keeper.call(kNode, swap(0, 1)).back(), 0);
  work_until([&] { return gate_.is_in_bulk(); });
  EXPECT_THAT(keeper.call(kNode, swap(1, 2)), ::testing::Contains(1));
  snag_.is_wanted = true;
  ASSERT_TRUE(keeper.poll_until([&] { return snag_.has_the_thread.load(); }));
  EXPECT_THAT(keeper.call(kNode, swap(2, 3)), ::testing::Contains(2));
}

TEST(Errand, IsRunByTheHelperOnlyWhileItsOwnThreadStandsBy) {
  constexpr int kTurns = 20;
  Errand errand;
  int helpers_turns = 0;
  std::atomic<bool> has_ended = false;
  errand.help();  // Nobody owns it yet.
  std::thread own([&] {
    bool stands_by = false;
    Errand::Owner owner(errand, [&] {
      EXPECT_TRUE(stands_by);
      ++helpers_turns;
    });
    while (helpers_turns < kTurns) {
      stands_by = true;
      EXPECT_TRUE(owner.stand_by());
      stands_by = false;
    }
    has_ended = true;
  });
  while (!has_ended) {
    errand.help();
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
  own.join();
  const int in_all = helpers_turns;
  errand.help();
  EXPECT_EQ(helpers_turns, in_all);
}

TEST(Errand, IsLeftToItsOwnThreadUnlessSomebodyHelps) {
  Errand errand;
  errand.help();
  Errand::Owner owner(errand, [] {});
  EXPECT_TRUE(owner.stand_by());  // It returns though the helper has gone silent.
  errand.stop_helping();
  EXPECT_FALSE(owner.stand_by());
}

TEST_F(VoteDeskTest, F5_KeepersConnectionIsClosedAtAnythingButTheLedger) {
  gate_.open(UINT64_MAX, INT64_MAX);
  gate_.vet(UINT64_MAX);
  for (const Message& message :
       {Message().chain(0).write(kWord, 7), Message().chain(kOnlyProbes).chain(0)}) {
    EXPECT_THAT(connect(As::kKeeper).call(kNode, message), IsEmpty());
  }
  EXPECT_EQ(counters_.messages, 0);
}

// A fence and a beat meet in one word, and come by different threads.
TEST_F(VoteDeskTest, F5_SwapsOfBothThreadsAreAtomic) {
  constexpr uint64_t kEach = 2000;
  const auto count_up = [&](As role) {
    Caller caller = connect(role);
    for (uint64_t won = 0, held = 0; won < kEach;) {
      const Caller::Reply reply = caller.call(kNode, swap(held, held + 1));
      ASSERT_THAT(reply, ::testing::Not(IsEmpty()));
      won += reply.back() == held ? 1 : 0;
      held = reply.back() == held ? held + 1 : reply.back();
    }
  };
  std::thread other(count_up, As::kClientOfTheLedger);
  count_up(As::kKeeper);
  other.join();
  EXPECT_EQ(connect(As::kKeeper).call(kNode, swap(0, 0)).back(), 2 * kEach);
}

struct NoCipher final : tcp::Cipher {
  bool open(std::span<const std::byte> arrived, FrameQueue& plain, FrameQueue& /*out*/) override {
    plain.append(arrived);
    return true;
  }
  bool seal(FrameQueue& plain, FrameQueue& to_send) override {
    to_send.append(std::exchange(plain, {}).bytes());
    return true;
  }
  bool established() const override { return true; }
  std::optional<Refusal> refusal() const override { return std::nullopt; }
};

// Two desks of one node, between which the test moves the clients. It is the keeper too.
class TwoDesksTest : public ::testing::Test {
 protected:
  static constexpr Nanos kAbsurdlyLong = 60 * kSecond;

  struct Client {
    void send(const Message& message) {
      connection.buffers.out.push(message.bytes());
      EXPECT_TRUE(connection.transmit());
    }
    // Gives whether so many replies have come by now.
    bool has(size_t count) {
      std::array<std::byte, 4096> scratch{};
      EXPECT_TRUE(connection.transmit() && connection.receive(scratch));
      for (FrameQueue& in = connection.buffers.in; in.front(); in.pop()) {
        Caller::Reply& reply = replies.emplace_back(in.front_length() / sizeof(uint64_t));
        std::memcpy(reply.data(), in.front().value().data(), in.front_length());
      }
      return replies.size() >= count;
    }

    tcp::Connection connection;
    std::vector<Caller::Reply> replies;
  };

  TwoDesksTest() {
    gate_.open(UINT64_MAX, INT64_MAX);
    gate_.vet(UINT64_MAX);
    for (size_t i = 0; i < desks_.size(); ++i) {
      desks_[i] = tcp::Desk::create({.service = Service(memory_, counters_, &gate_, &turn_),
                                     .gates_bell = &gate_.servers_bell().of_desk(i)})
                      .value();
      EXPECT_TRUE(desks_[i]->start());
    }
  }
  ~TwoDesksTest() override {
    for (const auto& desk : desks_) desk->stop();
  }

  Client connect(size_t desk) {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    desks_[desk]->adopt({{{Descriptor(ends[0]), std::make_unique<NoCipher>()}}, Pass(&gate_)});
    return {{{Descriptor(ends[1]), std::make_unique<NoCipher>()}}};
  }
  void vote() {
    if (gate_.holds_replies()) gate_.release(gate_.close_batch());
  }
  bool come_to(size_t first, size_t second) {
    return wait_until(kAbsurdlyLong, [&] {
      return desks_[0]->connections() == first && desks_[1]->connections() == second;
    });
  }

  NodeMemory memory_ = NodeMemory::create(1, size_t{256} << 10).value();
  HostGate gate_{NodeMemory::create(1, kLedgerBytes).value()};
  ServerCounters counters_{};
  std::mutex turn_;
  std::array<std::unique_ptr<tcp::Desk>, 2> desks_;
};

TEST_F(TwoDesksTest, F6_AHeldReplyMovesWithItsConnectionAndStaysHeld) {
  Client client = connect(0);
  client.send(Message(7).chain(0).write(kWord, 1));
  ASSERT_TRUE(wait_until(kAbsurdlyLong, [&] { return gate_.holds_replies(); }));
  desks_[0]->pass_on(1, *desks_[1]);
  ASSERT_TRUE(come_to(0, 1));
  EXPECT_FALSE(client.has(1));
  vote();
  ASSERT_TRUE(wait_until(kAbsurdlyLong, [&] { return client.has(1); }));
  EXPECT_THAT(client.replies[0], ::testing::ElementsAre(7, kServed));
}

// Each message fills many words with its own number, and reads them back.
TEST_F(TwoDesksTest, F1_MessagesRunOneAtATimeAndInOrderWhileTheirClientsMove) {
  constexpr uint32_t kMessages = 1500;
  constexpr uint32_t kOpen = 8;
  const Verb all(Verb::kWrite, kWord, Verb::kLongestRun);
  std::array<Client, 4> clients{connect(0), connect(0), connect(1), connect(1)};
  for (uint32_t sent = 0; sent < kMessages;) {
    for (const uint32_t until = sent + kOpen; sent < until; ++sent) {
      for (size_t i = 0; i < clients.size(); ++i) {
        Message message = Message(sent).chain(0);
        for (int pass = 0; pass < 50; ++pass) message.run(all, {sent * clients.size() + i});
        clients[i].send(message.read_words(kWord, 16));
      }
    }
    const size_t from = sent / kOpen % 2;
    desks_[from]->pass_on(0.6, *desks_[1 - from]);
    ASSERT_TRUE(wait_until(kAbsurdlyLong, [&] {
      vote();
      return std::ranges::all_of(clients, [&](Client& client) { return client.has(sent); });
    }));
  }
  for (size_t i = 0; i < clients.size(); ++i) {
    for (uint64_t id = 0; id < kMessages; ++id) {
      Caller::Reply expected{id, kServed};
      expected.resize(2 + 16, id * clients.size() + i);
      ASSERT_EQ(clients[i].replies[id], expected);
    }
  }
}

TEST_F(TwoDesksTest, AShareIsOfTheWorkAndTheSilentGoApart) {
  std::array<Client, 3> clients{connect(0), connect(0), connect(0)};
  for (Client& client : std::span(clients).first(2)) {
    client.send(Message().chain(0));
    ASSERT_TRUE(wait_until(kAbsurdlyLong, [&] { return vote(), client.has(1); }));
  }
  desks_[0]->pass_on(0.6, *desks_[1]);
  ASSERT_TRUE(come_to(2, 1));
  desks_[1]->pass_on_the_silent(monotonic_now(), *desks_[0]);
  EXPECT_TRUE(come_to(3, 0));
}

TEST(Handover, OpensADeskOnlyWhenAllAreFullAndClosesItWellBelowThat) {
  using enum tcp::Handover::Reason;
  const auto plan = [](std::vector<double> loads, size_t most = kMostDesks) {
    const auto found = tcp::plan_handover(loads, most);
    return found ? std::optional(std::tuple(found->reason, found->from, found->to)) : std::nullopt;
  };
  EXPECT_EQ(plan({0.85}), std::nullopt);
  EXPECT_EQ(plan({0.95}), std::tuple(kAllAreFull, 0U, 1U));
  EXPECT_EQ(plan({0.95}, 1), std::nullopt);
  EXPECT_EQ(plan({0.4, 0.4}), std::nullopt);
  EXPECT_EQ(plan({0.4, 0.95}), std::tuple(kUneven, 1U, 0U));
  EXPECT_EQ(plan({0.9, 0.95}), std::tuple(kAllAreFull, 1U, 2U));
  EXPECT_EQ(plan({0.5, 0.2, 0.3}), std::tuple(kTooMany, 2U, 1U));
}

TEST(BulkMeter, GoesByTheRateOfVerbs) {
  using tcp::BulkMeter;
  BulkMeter meter;
  uint64_t verbs = 0;
  Nanos now = 0;
  const auto after = [&](Nanos periods, uint64_t more) {
    return meter.is_in_bulk(verbs += more, now += periods * BulkMeter::kPeriod);
  };
  EXPECT_FALSE(after(1, BulkMeter::kLeastVerbsInAPeriod - 1));
  EXPECT_TRUE(after(1, BulkMeter::kLeastVerbsInAPeriod));
  EXPECT_TRUE(after(0, 0));
  EXPECT_FALSE(after(2, BulkMeter::kLeastVerbsInAPeriod));
}

TEST(CallBell, NoRingIsLostAsTheThreadFallsAsleep) {
  std::array<CallBell, 2> bells;
  const auto play = [&](size_t side) {
    for (int turn = 0; turn < 5000; ++turn) {
      while (!bells[side].answer()) {
        pollfd readable{.fd = bells[side].descriptor().get(), .events = POLLIN};
        bool has_overslept = false;
        bells[side].sleep_unless_rung([&] { has_overslept = poll(&readable, 1, 20'000) == 0; });
        ASSERT_FALSE(has_overslept);
        bells[side].silence();
      }
      bells[1 - side].ring();
    }
  };
  bells[0].ring();
  std::thread other(play, 1);
  play(0);
  other.join();
}

}  // namespace
}  // namespace farlist::fabric
