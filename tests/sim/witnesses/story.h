// A founded cluster for a named story. `--gtest_random_seed` varies its timing, and with
// FARLIST_TRACE set it prints all that happens.
#pragma once

#include <gmock/gmock.h>

#include "sim/witnesses/demands.h"

namespace farlist::witnesses {

using Cut = Network::Cut;
using Is = Process::State;

constexpr Hosts kClients = Hosts{0xF} << Cluster::kClientHost;
constexpr Hosts kMachines = 0xFF;
constexpr Hosts kEtcd = only(Etcd::kHost);
constexpr Hosts kOperator = only(Cluster::kOperatorHost);

class Story : public Cluster {
 public:
  explicit Story(Shape shape)
      : Cluster(GTEST_FLAG_GET(random_seed), shape, std::getenv("FARLIST_TRACE") != nullptr) {
    EXPECT_TRUE(found());
    demand_rest(*this, 10 * kSecond);
  }
  // The judge has watched all of it.
  ~Story() { EXPECT_EQ(timeline.failure(), std::nullopt); }

  void run_for(Nanos span) { timeline.run_for(span); }
  void run_until(const std::function<bool()>& done) {
    EXPECT_TRUE(timeline.run_until(done, 30 * kSecond));
  }
  void run_until_a_beat_is_sent(NodeId id) {
    const Beat last = node(id).lease().beat();
    run_until([&] { return node(id).lease().beat() != last; });
  }

  // The host then reaches only `kept`, and is reached only by them.
  Cut isolate(Host host, Hosts kept) {
    const Cut cut{only(host), ~kept};
    network.cut(cut);
    return cut;
  }

  void stop(NodeId id) {
    node(id).stop();
    run_until([&] { return node(id).is_dead(); });
  }
  void reboot(NodeId id) {
    node(id).become(Is::kVanished);
    start(id);
  }

  // To a new client.
  bool answers(NodeId id, Host client = kClientHost) {
    return await(swap(node(id).info(), client)) == true;
  }
  void trade_busily(NodeId id) {
    trade(node(id).info(), kClientHost, [] { return 20 * kMillisecond; });
    run_for(100 * kMillisecond);
  }
  // Whether any client gets an answer within so long.
  bool trades_within(Nanos span) {
    return timeline.run_until([&, before = swaps_answered()] { return swaps_answered() != before; },
                              span);
  }

  // Zero if the directory gives a new client no answer.
  uint32_t epoch(Host client = kClientHost) { return await(read_epoch(client))->value_or(0); }
  uint32_t raised_epoch(Host client = kClientHost) {
    return await(raise_epoch(client))->value_or(0);
  }
  bool retires(NodeId id, EtcdIs etcd_is = EtcdIs::kInDoubt, ProcessIs said = ProcessIs::kInDoubt) {
    return await(retire(id, etcd_is, said))->has_value();
  }
  Quorums quorums() { return await(survey())->value(); }
  const Council& council() const { return etcd.state().council; }

  Hosts hosts_of(const Seats& seats) const {
    Hosts hosts = 0;
    for (const Seat& seat : seats) hosts |= only(machine_of(seat.node));
    return hosts;
  }
  Seats seats_on(Hosts hosts) {
    Seats seats;
    for (NodeId id = 0; id < machines(); ++id) {
      if ((hosts & only(id)) != 0) seats.push_back(Seat::of(node(id).info()));
    }
    return seats;
  }
  // Runs until those hosts are the node's witnesses.
  void seat(NodeId id, Hosts hosts) {
    while (hosts_of(node(id).lease().witnesses()) != hosts) {
      node(id).wish_for(seats_on(hosts));
      run_for(100 * kMillisecond);
    }
  }
};

}  // namespace farlist::witnesses
