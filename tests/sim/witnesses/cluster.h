// A cluster of simulated nodes, its clients, and all that a story or a schedule can do to it. Those
// run outside of every fiber.
#pragma once

#include "membership/quorums.h"
#include "sim/witnesses/node.h"

namespace farlist::witnesses {

struct Shape {
  size_t machines = 3;
  size_t extra_nodes = 0;    // They go round the machines, and so do the ids.
  bool has_witness = false;  // The last machine's nodes have no regions.
  size_t etcd_members = 1;
  bool is_durable = false;
  bool keeps_votes = false;  // On disk, without the lists. Otherwise a reboot loses them.
  bool moves = false;        // Each process has another address (W18).
};

class Cluster : public Stage {
 public:
  // A machine's host is its number, and that of its clones is so much higher.
  static constexpr Host kCloneHosts = 8;
  static constexpr Host kClientHost = 16;  // And the next few.
  static constexpr Host kOperatorHost = 32;

  // The answer of something that has been set going.
  template <typename T>
  using Outcome = std::shared_ptr<std::optional<T>>;

  Cluster(uint64_t seed, Shape shape, bool traced = false);

  // Starts every node. False unless the quorums are soon whole, and if they can be, safe.
  bool found();

  size_t machines() const { return shape_.machines; }
  bool is_durable() const { return shape_.is_durable; }
  NodeId nodes() const { return slots_.size(); }
  Host machine_of(NodeId id) const { return id % shape_.machines; }
  std::vector<NodeId> nodes_of(Host machine) const;
  // The latest process on the node's own machine, and the latest clone if there is one.
  Node& node(NodeId id) { return *slots_[id].process; }
  Node* clone_of(NodeId id) { return slots_[id].clone; }

  // Does nothing while the node's machine has a living process of it.
  void start(NodeId id, const disk::Evidence& known = {});
  void set_state(NodeId id, Process::State state);
  const Node& snapshot(NodeId id);
  Node& restore(const Node& snapshot);
  // The hosts in `callers` then find the clone at the node's address.
  Node& clone(const Node& snapshot, Hosts callers);
  // To the node's next process, which has just been started.
  void give_old_votes(const Node& snapshot);
  // In a durable cluster. A dead node's drive may be exchanged.
  std::shared_ptr<Platter>& platter(NodeId id) { return slots_[id].platter; }
  // Starts another machine's process on a copy of the node's disk, at its address for `callers`.
  Node& start_twin(NodeId id, std::shared_ptr<Platter> copy, Hosts callers);
  // As `farlist retire` does, to the process that the directory names.
  Outcome<Answer<void>> retire(NodeId id, EtcdIs etcd_is = EtcdIs::kInDoubt,
                               ProcessIs said = ProcessIs::kInDoubt);
  // As a janitor does that finds the lock of a process released.
  Outcome<bool> record_end(const Node& process);

  // A client that swaps the word of that process for ever, with a pause after each swap.
  Process& trade(const NodeInfo& target, Host host, std::function<Nanos()> pause);
  uint64_t swaps_answered() const { return swaps_answered_; }

  // These are each done once, by a new process.
  template <typename Job>
  Outcome<std::invoke_result_t<Job, Process&>> run_once(Host host, Job job) {
    auto outcome = std::make_shared<std::optional<std::invoke_result_t<Job, Process&>>>();
    Process& process = make(timeline, host);
    spawn(process, [outcome, job, &process] { outcome->emplace(job(process)); });
    return outcome;
  }
  Outcome<bool> swap(const NodeInfo& target, Host host = kClientHost);
  Outcome<Answer<uint32_t>> read_epoch(Host host = kClientHost);
  Outcome<Answer<uint32_t>> raise_epoch(Host host = kClientHost);
  Outcome<Answer<Quorums>> survey();
  // One process that reads or raises the epoch of a home for ever.
  Process& visit(Host host, std::function<Nanos()> pause);

  template <typename T>
  std::optional<T> await(const Outcome<T>& outcome, Nanos limit = 60 * kSecond) {
    timeline.run_until([&] { return outcome->has_value(); }, limit);
    return *outcome;
  }
  // Surveys until `are_enough`. False if `limit` passes first.
  bool await_quorums(const std::function<bool(const Quorums&)>& are_enough, Nanos limit);

 private:
  struct Slot {
    Node* process = nullptr;
    std::vector<Node*> remains;
    Node* clone = nullptr;
    Hosts callers_of_clone = 0;
    std::shared_ptr<Platter> platter = std::make_shared<Platter>();
  };
  class Trader;

  NodeInfo draw_process(NodeId id);
  Node* listener(NodeId id, Host caller);
  bool objects(const NodeInfo& last, Host heir);

  Shape shape_;
  std::vector<Slot> slots_;
  uint64_t swaps_answered_ = 0;
};

}  // namespace farlist::witnesses
