#include "floor/run/fault_targets.h"

#include <csignal>

namespace farlist::floor {
namespace {

using Kind = Fault::Kind;

int signal_for(Kind kind) { return kind == Kind::kKill ? SIGKILL : SIGSTOP; }

// Fails if the process cannot be signalled, so that the report never lists a fault that did not
// happen.
Answer<void> signal_member(const Member& member, Kind kind, const std::string& name) {
  if (member.state == Member::State::kHidden) {
    return failure("cannot signal {}, which is in another pid namespace", name);
  }
  member.process.signal(signal_for(kind));
  return {};
}

class WorkerTarget final : public FaultTarget {
 public:
  explicit WorkerTarget(Worker& worker) : worker_(worker) {}

  std::string name() const override { return worker_.name(); }

  Answer<void> inject(Kind kind) override {
    worker_.state().fault_window.begin(monotonic_now());
    if (kind == Kind::kPartition) {
      worker_.state().cut_off = true;
    } else {
      worker_.signal(signal_for(kind));
    }
    return {};
  }

  Answer<void> heal(Kind kind) override {
    worker_.state().fault_window.end(monotonic_now());
    if (kind == Kind::kKill) return worker_.start();
    worker_.state().cut_off = false;
    worker_.signal(SIGCONT);
    return {};
  }

  // A paused gateway is resumed before the check. It wakes with stale pointers, and must do no
  // harm.
  bool outlasts_trading() const override { return false; }

 private:
  Worker& worker_;
};

class JanitorTarget final : public FaultTarget {
 public:
  JanitorTarget(const LocalCluster& cluster, size_t index) : cluster_(cluster), index_(index) {}

  std::string name() const override { return fmt::format("janitor {}", index_); }

  Answer<void> inject(Kind kind) override {
    if (kind == Kind::kPartition) {
      cluster_.set_janitor_cut_off(index_, true);
      return {};
    }
    return cluster_.janitor(index_).and_then(
        [&](const Member& janitor) { return signal_member(janitor, kind, name()); });
  }

  Answer<void> heal(Kind kind) override {
    const Process janitor = cluster_.janitor(index_).value_or(Member()).process;
    if (kind != Kind::kKill) {
      cluster_.set_janitor_cut_off(index_, false);
      janitor.signal(SIGCONT);
      return {};
    }
    FARLIST_TRY(kill_all({janitor}));
    return cluster_.restart_janitor(index_);
  }

  // Janitors are brought back, because leaks are counted after they have had time to sweep.
  bool outlasts_trading() const override { return false; }

 private:
  const LocalCluster& cluster_;
  size_t index_;
};

class MachineTarget final : public FaultTarget {
 public:
  MachineTarget(const LocalCluster& cluster, std::string machine)
      : cluster_(cluster), machine_(std::move(machine)) {}

  std::string name() const override { return "machine " + machine_; }

  Answer<void> inject(Kind kind) override {
    Answer<std::vector<LocalNode>> nodes = cluster_.nodes();
    FARLIST_TRY(nodes);
    std::erase_if(*nodes, [&](const LocalNode& node) { return node.machine != machine_; });
    nodes_ = std::move(*nodes);
    for (const LocalNode& node : nodes_) {
      if (kind == Kind::kPartition) {
        cluster_.set_node_cut_off(node.id, true);
      } else {
        FARLIST_TRY(signal_member(node.member, kind, name()));
      }
    }
    return {};
  }

  Answer<void> heal(Kind kind) override {
    for (const LocalNode& node : nodes_) FARLIST_TRY(heal(node, kind));
    return {};
  }

  // The final read of the lists must succeed without this machine.
  bool outlasts_trading() const override { return true; }

 private:
  Answer<void> heal(const LocalNode& node, Kind kind) {
    if (kind != Kind::kKill) {
      cluster_.set_node_cut_off(node.id, false);
      node.member.process.signal(SIGCONT);
      return {};
    }
    FARLIST_TRY(kill_all({node.member.process}));
    return cluster_.restart_node(node.id);
  }

  const LocalCluster& cluster_;
  std::string machine_;
  std::vector<LocalNode> nodes_;
};

}  // namespace

std::unique_ptr<FaultTarget> worker_target(Worker& worker) {
  return std::make_unique<WorkerTarget>(worker);
}

std::unique_ptr<FaultTarget> janitor_target(const LocalCluster& cluster, size_t index) {
  return std::make_unique<JanitorTarget>(cluster, index);
}

std::unique_ptr<FaultTarget> machine_target(const LocalCluster& cluster, std::string machine) {
  return std::make_unique<MachineTarget>(cluster, std::move(machine));
}

}  // namespace farlist::floor
