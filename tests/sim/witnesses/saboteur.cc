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
    if (!is_orderly && !cluster_.is_durable() && dice_.one_in(4))
      cluster_.record_end(cluster_.node(id));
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

// Now and then several go together, and a disk is put back to a moment before.
void Saboteur::reboot_a_machine() {
  const Hosts machines =
      only(cluster_.machine_of(draw_node())) | (dice_.one_in(3) ? draw_hosts() : 0);
  const Nanos delay = dice_.spread(kMillisecond, 3 * kSecond);
  for (NodeId id = 0; id < cluster_.nodes(); ++id) {
    if ((machines & only(cluster_.machine_of(id))) == 0) continue;
    const Node& node = cluster_.node(id);
    const bool can_be_copied = !node.is_dead() && node.has_joined() && !node.is_stopping();
    const bool goes_back = can_be_copied && !cluster_.is_durable() && dice_.one_in(4);
    const Node* const old = goes_back ? &cluster_.snapshot(id) : nullptr;
    after(delay, [this, id, old] {
      cluster_.set_state(id, Process::State::kVanished);
      undo_later([this, id, old] {
        const bool starts = cluster_.node(id).is_dead();
        cluster_.start(id);
        if (starts && old != nullptr) cluster_.give_old_votes(*old);
      });
    });
  }
}

// Each machine's goes at its own instant. Some had crashed just before.
void Saboteur::cut_the_power() {
  const Hosts hosts = dice_.one_in(2) ? kAllHosts : draw_hosts();
  const Nanos spread = dice_.spread(kMicrosecond, 20 * kMillisecond);
  for (NodeId id = 0; id < cluster_.nodes(); ++id) {
    if ((hosts & only(cluster_.machine_of(id))) == 0) continue;
    after(dice_.between(0, spread), [this, id] {
      cluster_.set_state(id, dice_.one_in(5) ? Process::State::kEnded : Process::State::kVanished);
      undo_later([this, id] { cluster_.start(id); });
    });
  }
  if ((hosts & only(Etcd::kHost)) != 0 && dice_.one_in(2)) trouble_etcd();
}

void Saboteur::trouble_a_disk() {
  const NodeId id = draw_node();
  Platter& platter = *cluster_.platter(id);
  const uint64_t way = dice_.below(3);
  cluster_.timeline.trace("the disk of node {} has trouble of kind {}", id, way);
  if (way == 0) platter.most_sync_time = dice_.spread(kMillisecond, 200 * kMillisecond);
  (way == 1 ? platter.stalls : platter.fails) = way != 0;
  undo_later([this, id] {
    Platter& now = *cluster_.platter(id);
    now.most_sync_time = Platter().most_sync_time;
    now.stalls = now.fails = false;
    cluster_.start(id);
  });
}

void Saboteur::spoil_a_disk() {
  const NodeId id = draw_node();
  if (!cluster_.node(id).has_joined()) return;
  watch(cluster_.node(id));
  cluster_.timeline.run_for(dice_.between(0, 300 * kMillisecond));
  const std::shared_ptr<Platter> backup = cluster_.platter(id)->copy();
  cluster_.timeline.run_for(dice_.spread(kMillisecond, 3 * kSecond));
  if (dice_.one_in(2)) cut_the_power();
  cluster_.set_state(id, Process::State::kVanished);
  std::shared_ptr<Platter>& platter = cluster_.platter(id);
  const uint64_t way = dice_.below(4);
  cluster_.timeline.trace("the disk of node {} is spoilt in way {}", id, way);
  platter = way == 0   ? std::make_shared<Platter>()
            : way == 1 ? platter->with_a_flipped_bit(dice_)
                       : backup;
  undo_later([this, id] { cluster_.start(id); });
}

// The original is often held up while the twin asks whether its disk is current.
void Saboteur::start_a_twin() {
  const NodeId id = draw_node();
  Node& original = cluster_.node(id);
  if (original.is_dead() || !original.has_joined()) return;
  watch(original);
  cluster_.timeline.run_for(dice_.between(0, 300 * kMillisecond));
  if (!dice_.one_in(4)) pause(original);
  const Node& twin = cluster_.start_twin(id, cluster_.platter(id)->copy(), draw_hosts());
  if (dice_.one_in(2)) cut({only(twin.host()), draw_hosts() & ~only(twin.host())});
}

// One client that is always busy, and one that is often idle. Sometimes a few more all call at
// about the same moments, so that their batches are open together.
void Saboteur::watch(const Node& process) {
  const auto host = [this] { return static_cast<Host>(Cluster::kClientHost + dice_.below(4)); };
  cluster_.trade(process.info(), host(), [this] { return dice_.between(0, 190 * kMillisecond); });
  cluster_.trade(process.info(), host(), [this] { return dice_.between(0, 2 * kSecond); });
  for (int more = dice_.one_in(3) ? 4 : 0; more > 0; --more) {
    cluster_.trade(process.info(), host(), [this] {
      constexpr Nanos kPeriod = 150 * kMillisecond;
      return kPeriod - cluster_.timeline.now() % kPeriod +
             dice_.between(0, 2 * cluster_.network.weather.most_delay);
    });
  }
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
  const EtcdIs etcd_is = dice_.one_in(3) ? EtcdIs::kInDoubt : EtcdIs::kTrusted;
  after(dice_.spread(kMillisecond, 2 * kSecond), [=, this] { cluster_.retire(id, etcd_is); });
}

// The island keeps its clients. The operator loses its machines one by one, and retires them.
void Saboteur::retire_an_island() {
  const Hosts island = (dice_.next() | dice_.next()) & ((Hosts{1} << cluster_.machines()) - 1);
  const Hosts clients = Hosts{0xF} << Cluster::kClientHost;
  std::vector<NodeId> victims;
  for (NodeId id = 0; id < cluster_.nodes(); ++id) {
    if ((island & only(cluster_.machine_of(id))) != 0) victims.push_back(id);
  }
  if (victims.empty()) return;
  std::ranges::rotate(victims, victims.begin() + dice_.below(victims.size()));
  cluster_.timeline.trace("hosts {:x} become an island", island);
  Hosts parted = 0;
  cluster_.network.cut({island, only(Etcd::kHost)});
  for (const NodeId id : victims) {
    parted |= only(cluster_.machine_of(id));
    cluster_.network.cut({parted, ~(island | clients)});
    if (dice_.one_in(2)) cluster_.network.cut({parted, island & ~parted, Cut::kCalls});
    watch(cluster_.node(id));
    cluster_.await(cluster_.retire(id, EtcdIs::kTrusted), 10 * kSecond);
  }
}

// The operator retires whoever is silent, before and after, but never vouches for etcd.
void Saboteur::forget_a_write() {
  const State* old = &cluster_.etcd.state();
  if (old->council.seats.empty()) return;
  const Hosts sleepers = draw_hosts() & ((Hosts{1} << cluster_.machines()) - 1);
  enum : uint8_t { kCutOff, kRetired, kStopped, kWays };
  const uint64_t way = dice_.below(kWays);
  const Cut parting{way == kStopped ? 0 : sleepers, ~sleepers};
  cluster_.timeline.trace("hosts {:x} sleep through a write, in way {}", sleepers, way);
  cluster_.network.cut(parting);
  std::vector<NodeId> knowers;
  std::vector<NodeId> stopped;
  for (NodeId id = 0; id < cluster_.nodes(); ++id) {
    if ((sleepers & only(cluster_.machine_of(id))) == 0) {
      knowers.push_back(id);
    } else if (way == kRetired) {
      watch(cluster_.node(id));
      cluster_.retire(id);
    } else if (way == kStopped) {
      cluster_.node(stopped.emplace_back(id)).stop();
      cluster_.timeline.run_for(dice_.spread(kMillisecond, kSecond));
      if (dice_.one_in(2)) old = &cluster_.etcd.state();
    }
  }
  cluster_.raise_epoch(Cluster::kClientHost);
  cluster_.timeline.run_for(dice_.spread(200 * kMillisecond, 15 * kSecond));
  for (const NodeId id : knowers) cluster_.set_state(id, Process::State::kVanished);
  cluster_.etcd.put_back(*old);
  cluster_.network.mend(parting);
  for (const NodeId id : stopped) cluster_.start(id);
  for (const NodeId id : knowers) dice_.one_in(2) ? cluster_.start(id) : void(cluster_.retire(id));
  cluster_.timeline.run_for(dice_.between(0, 15 * kSecond));
  cluster_.read_epoch(Cluster::kClientHost);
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
