#include "sim/witnesses/saboteur.h"

#include <utility>

namespace farlist::witnesses {

using Cut = Network::Cut;

void Saboteur::after(Nanos delay, std::function<void()> deed) {
  cluster_.timeline.after(delay, [this, deed = std::move(deed)] {
    if (!has_relented_) deed();
  });
}

void Saboteur::undo_later(std::function<void()> undo) {
  std::function<void()>& kept = undos_.emplace_back(std::move(undo));
  after(draw_span(), [&kept] { std::exchange(kept, nullptr)(); });
}

void Saboteur::relent() {
  cluster_.timeline.trace("the troubles end");
  has_relented_ = true;
  for (const std::function<void()>& undo : undos_) {
    if (undo) undo();
  }
}

Hosts Saboteur::draw_hosts() {
  return dice_.one_in(2) ? dice_.next() : dice_.next() & dice_.next();
}

std::vector<NodeId> Saboteur::draw_node_or_machine() {
  const NodeId id = draw_node();
  return dice_.one_in(3) ? std::vector{id} : cluster_.nodes_of(cluster_.machine_of(id));
}

void Saboteur::make_weather() {
  switch (dice_.below(8)) {
    case 0:
    case 1:
      for (const NodeId id : draw_node_or_machine()) {
        cluster_.timeline.trace("{} is paused for a while", cluster_.node(id).name());
        pause(cluster_.node(id));
      }
      return;
    case 2:
    case 3:
    case 4:
      return cut_at_random();
    case 5:
      return end_nodes();
    case 6:
      return trouble_etcd();
    default:
      return trouble_network();
  }
}

// A clock that stops for less than a client's idle time is only a slow one, which must be within a
// tenth of the true rate.
void Saboteur::pause(Process& process) {
  if (!process.is_running()) return;
  const bool freezes = dice_.one_in(3);
  process.become(freezes ? Process::State::kFrozen : Process::State::kPaused);
  std::function<void()>& kept =
      undos_.emplace_back([&process] { process.become(Process::State::kRunning); });
  after(draw_span() + (freezes ? 250 * kMillisecond : 0),
        [&kept] { std::exchange(kept, nullptr)(); });
}

void Saboteur::cut(Cut cut) {
  cluster_.timeline.trace("cut of kind {}: {:x} from {:x}", +cut.kind, cut.some, cut.others);
  cluster_.network.cut(cut);
  undo_later([this, cut] {
    cluster_.timeline.trace("mended: {:x} from {:x}", cut.some, cut.others);
    cluster_.network.mend(cut);
  });
}

void Saboteur::cut_at_random() {
  const Hosts some = dice_.one_in(2) ? only(dice_.below(cluster_.machines())) : draw_hosts();
  const Hosts others = ~some & (dice_.one_in(2) ? kAllHosts : draw_hosts());
  const auto kind = static_cast<Cut::Kind>(dice_.below(3));
  cut(dice_.one_in(2) ? Cut{some, others, kind} : Cut{others, some, kind});
}

// An end counts only while half of the witnesses answer, and those of a crashed process do not. So
// a cluster does not come back by itself from the end of most of its machines.
void Saboteur::end_nodes() {
  Hosts down = 0;
  for (NodeId id = 0; id < cluster_.nodes(); ++id) {
    const Node& node = cluster_.node(id);
    if (node.is_dead() || !node.has_joined() || node.is_stopping()) down |= only(node.host());
  }
  if (down != 0) return;
  const bool is_orderly = dice_.one_in(3);
  for (const NodeId id : draw_node_or_machine()) {
    is_orderly ? cluster_.node(id).stop() : cluster_.set_state(id, Process::State::kEnded);
    if (!is_orderly && dice_.one_in(4)) cluster_.record_end(cluster_.node(id));
    undo_later([this, id] { cluster_.start(id); });
  }
}

void Saboteur::trouble_etcd() {
  cluster_.etcd.health = static_cast<Etcd::Health>(dice_.between(1, 3));
  cluster_.timeline.trace("etcd has trouble of kind {}", static_cast<int>(cluster_.etcd.health));
  undo_later([this] {
    cluster_.timeline.trace("etcd is sound");
    cluster_.etcd.health = Etcd::Health::kSound;
  });
}

void Saboteur::trouble_network() {
  cluster_.network.weather = {.most_delay = dice_.spread(kMillisecond, 500 * kMillisecond),
                              .loss_odds = static_cast<uint32_t>(dice_.spread(4, 100)),
                              .reset_odds = static_cast<uint32_t>(dice_.spread(10, 1000))};
  cluster_.timeline.trace("packets are late and lost");
  undo_later([this] { cluster_.network.weather = {}; });
}

void Saboteur::reboot_a_machine() {
  for (const NodeId id : cluster_.nodes_of(cluster_.machine_of(draw_node()))) {
    cluster_.set_state(id, Process::State::kVanished);
    undo_later([this, id] { cluster_.start(id); });
  }
}

// One client that is always busy, and one that is often idle.
void Saboteur::watch(const Node& process) {
  const auto host = [this] { return static_cast<Host>(Cluster::kClientHost + dice_.below(4)); };
  cluster_.trade(process.info(), host(), [this] { return dice_.between(0, 190 * kMillisecond); });
  cluster_.trade(process.info(), host(), [this] { return dice_.between(0, 2 * kSecond); });
}

void Saboteur::copy_a_node() {
  const Nanos delay = draw_span();
  for (const NodeId id : draw_node_or_machine()) {
    const Node& original = cluster_.node(id);
    if (original.is_dead() || !original.has_joined() || original.is_stopping()) continue;
    watch(original);
    after(dice_.between(0, 300 * kMillisecond), [this, id, delay, &original] {
      if (&cluster_.node(id) != &original || original.is_dead() || original.is_stopping()) return;
      const Node& snapshot = cluster_.snapshot(id);
      after(delay, [this, &snapshot] { wake_copy(snapshot); });
      if (dice_.one_in(4)) after(draw_span(), [this, &snapshot] { wake_copy(snapshot); });
    });
    if (dice_.one_in(2)) cut({only(original.host()), draw_hosts() & ~only(original.host())});
  }
}

// A copy that is cut off from some of the witnesses does not find out at once what it is.
void Saboteur::wake_copy(const Node& snapshot) {
  const NodeId id = snapshot.info().id;
  Node& copy =
      dice_.one_in(2) ? cluster_.restore(snapshot) : cluster_.clone(snapshot, draw_hosts());
  if (!dice_.one_in(4)) cut({only(copy.host()), draw_hosts() & ~only(copy.host())});
  if (dice_.one_in(2)) return;
  after(dice_.spread(kMillisecond, 2 * kSecond), [this, id, &copy] {
    if (copy.is_dead() || dice_.one_in(3)) return copy.stop();
    cluster_.timeline.trace("{} crashes", copy.name());
    copy.become(Process::State::kEnded);
    dice_.one_in(2) ? cluster_.start(id) : void(cluster_.record_end(copy));
  });
}

// The victim is often cut off from those who would tell it, but not from its clients.
void Saboteur::retire_a_node() {
  const NodeId id = draw_node();
  Node& victim = cluster_.node(id);
  watch(victim);
  if (dice_.one_in(3)) victim.set_clock_rate(92);
  if (dice_.one_in(4)) pause(victim);
  const Hosts side = only(victim.host()) | (dice_.one_in(2) ? draw_hosts() : 0);
  const Hosts clients = Hosts{0xF} << Cluster::kClientHost;
  const Cut parting{side & ~only(Cluster::kOperatorHost), ~side & ~clients};
  if (!dice_.one_in(4)) {
    cluster_.timeline.trace("cut for good: {:x} from {:x}", parting.some, parting.others);
    cluster_.network.cut(parting);
    after(dice_.between(4 * kSecond, 12 * kSecond), [=, this] { cluster_.network.mend(parting); });
  }
  after(dice_.spread(kMillisecond, 2 * kSecond),
        [this, id] { cluster_.retire(id, /*gives_up_data=*/true); });
}

// Before the first council there is nobody who could object.
void Saboteur::put_etcd_back() {
  Etcd& etcd = cluster_.etcd;
  const State& before = etcd.state();
  const std::deque<State>& states = etcd.states();
  const State& old = states[states.size() - dice_.spread(1, states.size())];
  if (old.council.seats.empty()) return;
  dice_.one_in(3) ? etcd.put_back_one(dice_.below(etcd.members()), old) : etcd.put_back(old);
  for (int i = 0; i < 3; ++i) {
    after(dice_.spread(kMicrosecond, kSecond), [this] {
      const Host host = Cluster::kClientHost + dice_.below(4);
      dice_.one_in(2) ? cluster_.read_epoch(host) : cluster_.raise_epoch(host);
    });
  }
  if (dice_.one_in(2)) cut_at_random();
  if (dice_.one_in(4)) return;
  after(dice_.spread(100 * kMicrosecond, 4 * kSecond), [&etcd, &before] { etcd.put_back(before); });
}

}  // namespace farlist::witnesses
