#include "sim/witnesses/cluster.h"

#include <algorithm>

namespace farlist::witnesses {
namespace {

struct [[gnu::packed]] SwapMessage {
  fabric::MessageHeader header{.id = 0, .reply_bytes = 64};
  fabric::ChainHeader chain{.fence_key = 0, .era = 0, .region = 0, .verbs = 2};
  uint32_t read = fabric::Verb(fabric::Verb::kRead, Node::kWordOffset).bits();
  uint32_t write = fabric::Verb(fabric::Verb::kWrite, Node::kWordOffset).bits();
  uint64_t value = 0;
};

Answer<uint32_t> visit_home(ClusterDirectory& directory, bool raises, uint32_t nonce) {
  Answer<Placement> held = directory.placement(0);
  if (held && raises) held = directory.advance(0, {held->epoch + 1, {0, 0}, {1, 0}, nonce});
  return held.map([](const Placement& placement) { return placement.epoch; });
}

}  // namespace

class Cluster::Trader final : private fabric::Receiver {
 public:
  Trader(Cluster& cluster, Process& process, const NodeInfo& target)
      : cluster_(cluster), link_(cluster.network, process), target_(target.incarnation) {
    link_.set_target(0, target.endpoint, target.peer().identity(kCluster, target.id));
  }

  // False if the connection breaks, as it does after a second of silence.
  bool swap() {
    const Nanos now = cluster_.timeline.now();
    const Moment busy_since = swap_.busy_since;
    swap_ = cluster_.judge.begin_swap(target_);
    // The time is not the session's constant, so that a change of that is noticed.
    const bool is_busy = has_answer_ && now - answered_at_ < 200 * kMillisecond;
    if (is_busy && link_.connection(0) != nullptr) swap_.busy_since = busy_since;
    has_answer_ = false;
    const SwapMessage message{.value = swap_.value};
    link_.send(0, std::as_bytes(std::span(&message, 1)));
    link_.flush();
    connection_ = link_.connection(0);
    for (link_.poll(*this); link_.awaits_reply(0); link_.poll(*this)) link_.wait(kSecond);
    return has_answer_;
  }

 private:
  void on_reply(NodeId /*number*/, std::span<const uint64_t> reply) override {
    has_answer_ = true;
    answered_at_ = cluster_.timeline.now();
    ++cluster_.swaps_answered_;
    cluster_.judge.check_swap(swap_, *connection_->answered_by, connection_->answered_at,
                              reply.back());
  }
  void on_broken(NodeId /*number*/) override {}

  Cluster& cluster_;
  Link link_;
  const fabric::Incarnation target_;
  const Connection* connection_ = nullptr;
  Judge::Swap swap_;
  Nanos answered_at_ = 0;
  bool has_answer_ = false;
};

Cluster::Cluster(uint64_t seed, Shape shape, bool traced)
    : Stage(seed, traced, shape.etcd_members,
            [this](NodeId id, Host caller) { return listener(id, caller); }),
      shape_(shape),
      slots_(shape.machines + shape.extra_nodes) {}

bool Cluster::found() {
  await(run_once(kOperatorHost, [this](Process& process) {
    return open_directory(process)->propose({.region_bytes = kMinRegionBytes,
                                             .bootstrapped = true,
                                             .cluster_id = kCluster,
                                             .layout_version = 1,
                                             .wire_version = fabric::kWireVersion});
  }));
  for (NodeId id = 0; id < nodes(); ++id) {
    start(id);
    timeline.run_for(timeline.dice().spread(kMicrosecond, 100 * kMillisecond));
  }
  const auto are_seated = [this](const Quorums& quorums) {
    const auto is_open = [](const Slot& slot) { return slot.process->gate().is_open(); };
    return quorums.are_whole() && !quorums.are_being_seated() &&
           quorums.council.size() == std::min(Council::kSeats, machines()) &&
           std::ranges::all_of(slots_, is_open);
  };
  return await_quorums(are_seated, 10 * kSecond);
}

std::vector<NodeId> Cluster::nodes_of(Host machine) const {
  std::vector<NodeId> ids;
  for (NodeId id = machine; id < nodes(); id += machines()) ids.push_back(id);
  return ids;
}

Node* Cluster::listener(NodeId id, Host caller) {
  const Slot& slot = slots_[id];
  return (slot.callers_of_clone & only(caller)) != 0 ? slot.clone : slot.process;
}

// Through the directory, or by answering a ping.
bool Cluster::objects(const NodeInfo& last, Host heir) {
  const Node* const clone = slots_[last.id].clone;
  return clone != nullptr && clone->is_running() && clone->info().incarnation == last.incarnation &&
         (network.joins(clone->host(), Etcd::kHost) || network.joins(heir, clone->host()));
}

NodeInfo Cluster::draw_process(NodeId id) {
  const bool is_witness = shape_.has_witness && machine_of(id) + 1 == machines();
  const uint64_t serial = draw_serial();
  return {.id = id,
          .machine = fmt::format("m{}", machine_of(id)),
          .endpoint = shape_.moves ? fmt::format("n{}:{}", id, serial) : fmt::format("n{}", id),
          .regions = is_witness ? 0U : 1U,
          .incarnation = serial};
}

void Cluster::start(NodeId id, const disk::Evidence& known) {
  Slot& slot = slots_[id];
  if (slot.process != nullptr) {
    if (!slot.process->is_dead()) return;
    slot.remains.push_back(slot.process);
    if (slot.process->state() == Process::State::kVanished) slot.remains.clear();
  }
  const Host machine = machine_of(id);
  const NodeInfo info = draw_process(id);
  const Node* votes =
      slot.process != nullptr && shape_.keeps_votes ? slot.process->votes_on_disk() : nullptr;
  slot.process = &make<Node>(*this, machine, info, slot.remains);
  slot.process->find_on_disk(votes);
  if (shape_.is_durable) {
    slot.process->give_disk(slot.platter, known, [this, id](auto learnt) { start(id, learnt); });
  }
  slot.process->start([this, machine](const NodeInfo& last) { return objects(last, machine); });
}

void Cluster::set_state(NodeId id, Process::State state) {
  constexpr std::array kTexts{"runs on", "is paused", "is frozen", "crashes", "loses its power"};
  if (shape_.is_durable && state == Process::State::kVanished) {
    platter(id) = platter(id)->after_power_cut(timeline.dice());
  }
  if (node(id).is_dead()) return;
  timeline.trace("{} {}", node(id).name(), kTexts.at(static_cast<size_t>(state)));
  node(id).become(state);
}

const Node& Cluster::snapshot(NodeId id) {
  timeline.trace("a snapshot is taken of {}", node(id).name());
  return make<Node>(node(id), machine_of(id));
}

Node& Cluster::restore(const Node& snapshot) {
  Slot& slot = slots_[snapshot.info().id];
  slot.process->become(Process::State::kVanished);
  slot.remains.clear();
  slot.process = &make<Node>(snapshot, snapshot.host());
  timeline.trace("{} is restored", slot.process->name());
  slot.process->wake(/*has_the_address=*/true);
  return *slot.process;
}

Node& Cluster::clone(const Node& snapshot, Hosts callers) {
  Slot& slot = slots_[snapshot.info().id];
  if (slot.clone != nullptr) slot.clone->become(Process::State::kVanished);
  slot.clone = &make<Node>(snapshot, snapshot.host() + kCloneHosts);
  slot.callers_of_clone = callers | only(slot.clone->host());
  timeline.trace("{} runs as a clone, for hosts {:x}", slot.clone->name(), callers);
  slot.clone->wake(/*has_the_address=*/false);
  return *slot.clone;
}

void Cluster::give_old_votes(const Node& snapshot) {
  timeline.trace("the disk of node {} has the votes of {}", snapshot.info().id, snapshot.name());
  judge.note_copy(snapshot);
  node(snapshot.info().id).find_on_disk(&snapshot);
}

Node& Cluster::start_twin(NodeId id, std::shared_ptr<Platter> copy, Hosts callers) {
  Slot& slot = slots_[id];
  if (slot.clone != nullptr) slot.clone->become(Process::State::kVanished);
  slot.clone =
      &make<Node>(*this, machine_of(id) + kCloneHosts, draw_process(id), std::vector<Node*>());
  slot.callers_of_clone = callers | only(slot.clone->host());
  slot.clone->give_disk(std::move(copy), {}, [](auto) {});
  slot.clone->start([](const NodeInfo&) { return true; });
  return *slot.clone;
}

Cluster::Outcome<Answer<void>> Cluster::retire(NodeId id, EtcdIs etcd_is, ProcessIs said) {
  return run_once(kOperatorHost, [this, id, etcd_is, said](Process& process) -> Answer<void> {
    const Directory directory = open_directory(process, Heed::kObjections);
    FARLIST_TRY(directory->required_settings());
    const Answer<NodeInfo> named = directory->node(id);
    FARLIST_TRY(named);
    if (named->ended) return directory->declare_ended(*named);
    return retire_process(process, directory, *named, etcd_is, said);
  });
}

Cluster::Outcome<bool> Cluster::record_end(const Node& process) {
  return run_once(process.host(), [this, &process](Process& janitor) {
    if (process.shows_a_reload()) return false;
    judge.note_end_without_majority(process.info().ledger);
    return Node::confirm_end(*this, janitor, process) &&
           open_directory(janitor, Heed::kObjections)->declare_exited(process.info());
  });
}

Process& Cluster::trade(const NodeInfo& target, Host host, std::function<Nanos()> pause) {
  Process& process = make(timeline, host);
  spawn(process, [this, &process, target, pause = std::move(pause)] {
    for (Trader trader(*this, process, target);;) {
      Fiber::sleep(trader.swap() ? pause() : timeline.dice().spread(kMillisecond, 2 * kSecond));
    }
  });
  return process;
}

Cluster::Outcome<bool> Cluster::swap(const NodeInfo& target, Host host) {
  return run_once(
      host, [this, target](Process& process) { return Trader(*this, process, target).swap(); });
}

Cluster::Outcome<Answer<uint32_t>> Cluster::read_epoch(Host host) {
  return run_once(
      host, [this](Process& process) { return visit_home(*open_directory(process), false, 0); });
}

Cluster::Outcome<Answer<uint32_t>> Cluster::raise_epoch(Host host) {
  return run_once(host, [this](Process& process) {
    return visit_home(*open_directory(process), true, draw_unique());
  });
}

Process& Cluster::visit(Host host, std::function<Nanos()> pause) {
  Process& process = make(timeline, host);
  spawn(process, [this, &process, pause = std::move(pause)] {
    for (const Directory directory = open_directory(process);; Fiber::sleep(pause())) {
      std::ignore = visit_home(*directory, timeline.dice().one_in(2), draw_unique());
    }
  });
  return process;
}

Cluster::Outcome<Answer<Quorums>> Cluster::survey() {
  return run_once(kOperatorHost, [this](Process& process) {
    return Quorums::survey(*open_directory(process, Heed::kObjections), *open_ledgers(process));
  });
}

bool Cluster::await_quorums(const std::function<bool(const Quorums&)>& are_enough, Nanos limit) {
  Nanos pause = 20 * kMillisecond;
  for (const Nanos until = timeline.now() + limit; timeline.now() < until && !timeline.stopped();) {
    const std::optional<Answer<Quorums>> quorums = await(survey());
    if (quorums && *quorums && are_enough(**quorums)) return true;
    timeline.run_for(timeline.dice().between(0, pause));
    pause = std::min(2 * pause, kSecond);
  }
  return false;
}

}  // namespace farlist::witnesses
