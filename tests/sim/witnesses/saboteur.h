// Random faults. Each is undone after a random while, so that they overlap.
#pragma once

#include "sim/witnesses/cluster.h"

namespace farlist::witnesses {

class Saboteur {
 public:
  explicit Saboteur(Cluster& cluster) : cluster_(cluster), dice_(cluster.timeline.dice()) {}

  // Faults that lose no ledger unnoticed, and put nothing back.
  void make_weather();
  void copy_a_node();
  void retire_a_node();
  void retire_an_island();
  void put_etcd_back();
  void reboot_a_machine();
  // Some machines sleep through a write. The others go, and etcd goes back.
  void forget_a_write();
  // These four are for durable clusters.
  void cut_the_power();
  void trouble_a_disk();
  // A node comes back with an old, damaged or empty disk, and perhaps after a power cut.
  void spoil_a_disk();
  void start_a_twin();
  // Undoes all that can be undone.
  void relent();

  Hosts draw_hosts();
  void watch(const Node& process);

 private:
  void undo_later(std::function<void()> undo);
  void after(Nanos delay, std::function<void()> deed);
  Nanos draw_span() { return dice_.spread(20 * kMillisecond, 8 * kSecond); }
  NodeId draw_node() { return dice_.below(cluster_.nodes()); }
  std::vector<NodeId> draw_node_or_machine();
  void pause(Process& process);
  void cut(Network::Cut cut);
  void cut_at_random();
  void end_nodes();
  void trouble_etcd();
  void trouble_network();
  void wake_copy(const Node& snapshot);

  Cluster& cluster_;
  sim::Dice& dice_;
  std::deque<std::function<void()>> undos_;
  bool has_relented_ = false;
};

}  // namespace farlist::witnesses
