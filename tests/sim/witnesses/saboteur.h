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
  void put_etcd_back();
  void reboot_a_machine();
  // Undoes all that can be undone.
  void relent();

  Hosts draw_hosts();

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
  void watch(const Node& process);
  void wake_copy(const Node& snapshot);

  Cluster& cluster_;
  sim::Dice& dice_;
  std::deque<std::function<void()>> undos_;
  bool has_relented_ = false;
};

}  // namespace farlist::witnesses
