#include "placement/planner.h"

#include <algorithm>
#include <optional>
#include <set>

#include "base/check.h"

namespace farlist::placement {
namespace {

constexpr uint32_t kNoMachine = UINT32_MAX;
using Machines = std::array<uint32_t, 2>;

// What a region is wanted for.
enum class Need : uint8_t {
  kRepair,   // Any spare region will do.
  kCopy,     // So will any on a node that is counted on.
  kStandby,  // It must leave the node's margin.
};

class Planner {
 public:
  Planner(Layout& layout, Random& random);

  Plan plan(Scope scope) &&;
  std::optional<Home> place_new_home();

 private:
  uint32_t machine(NodeId node) const { return node == kNone ? kNoMachine : nodes_[node].machine; }
  Machines machines(NodeId one, NodeId other = kNone) const {
    return {machine(one), machine(other)};
  }
  bool is_among(NodeId node, Machines some) const {
    return machine(node) == some[0] || machine(node) == some[1];
  }
  // The share of its regions that a node would use for copies with `extra` more.
  double load(NodeId node, int extra) const {
    return static_cast<double>(copies_[node] + extra) / nodes_[node].regions;
  }
  bool admits(NodeId node) const {
    return node != kNone && !nodes_[node].draining && nodes_[node].standing >= least_standing_;
  }
  bool has_room(NodeId node, Need need) const;
  NodeId draining_copy(const Home& home) const;

  NodeId choose(Machines shunned, Need need);
  NodeId take(NodeId node);
  NodeId standby_beside(NodeId one, NodeId other) {
    return take(choose(machines(one, other), Need::kStandby));
  }
  void add(const Step& step);
  void renew(HomeId home);

  void hold_for_repair(HomeId home);
  void drain(HomeId home);
  void give_standbys();
  void restore_margin(NodeId node);
  void spread_spare_regions();
  void make_room(Machines shunned, Need need);
  std::optional<Step> displace(HomeId home, Machines shunned, std::array<NodeId, 2> targets,
                               Need need, bool by_move);
  std::vector<NodeId> takers() const;
  void relieve_slow_nodes();
  bool even_out(bool within_machine);
  bool move_a_copy(NodeId from, NodeId to);
  std::optional<NodeId> next_standby(const Home& home, NodeId from, NodeId to);

  std::vector<Node>& nodes_;  // A step takes its regions at once. What it frees is not counted.
  std::vector<Home>& homes_;  // One that has a step is fixed.
  Random& random_;
  bool copies_wait_ = false;
  bool standbys_are_short_ = false;
  Standing least_standing_ = Standing::kKnown;
  std::vector<int> copies_;                    // On each node.
  std::vector<std::vector<HomeId>> homes_on_;  // With a copy or the standby.
  std::vector<NodeId> with_spare_;             // At first, and likewise beyond their margins.
  std::vector<NodeId> with_room_;
  std::set<std::pair<Machines, Need>> hopeless_;
  Plan plan_;
};

Planner::Planner(Layout& layout, Random& random)
    : nodes_(layout.nodes),
      homes_(layout.homes),
      random_(random),
      copies_(nodes_.size()),
      homes_on_(nodes_.size()) {
  for (size_t id = 0; id < homes_.size(); ++id) {
    const Home& home = homes_[id];
    for (const NodeId node : {home.copies[0], home.copies[1], home.standby}) {
      if (node == kNone) continue;
      FARLIST_CHECK(node < nodes_.size());
      homes_on_[node].push_back(id);
      copies_[node] += static_cast<int>(node != home.standby);
    }
    if (home.state == Home::kFixed) continue;
    copies_wait_ = copies_wait_ || home.state == Home::kAlone || draining_copy(home) != kNone;
  }
  if (copies_wait_) least_standing_ = Standing::kNew;
  for (size_t node = 0; node < nodes_.size(); ++node) {
    if (has_room(node, Need::kRepair)) with_spare_.push_back(node);
    if (has_room(node, Need::kStandby)) with_room_.push_back(node);
  }
}

bool Planner::has_room(NodeId node, Need need) const {
  const Node& it = nodes_[node];
  if (need == Need::kRepair) return it.spare != 0 && !it.draining;
  return admits(node) && it.spare > (need == Need::kStandby ? it.margin : 0);
}

NodeId Planner::draining_copy(const Home& home) const {
  FARLIST_CHECK(home.copies[0] != kNone && home.copies[1] != kNone);
  for (const NodeId copy : home.copies) {
    if (nodes_[copy].draining) return copy;
  }
  return kNone;
}

// A copy goes where it raises the load least, and a standby where most is spare.
NodeId Planner::choose(Machines shunned, Need need) {
  const std::vector<NodeId>& candidates = need == Need::kStandby ? with_room_ : with_spare_;
  NodeId best = kNone;
  double least = 0;
  uint64_t ties = 0;
  for (const NodeId node : candidates) {
    if (is_among(node, shunned) || !has_room(node, need)) continue;  // I1
    const double spare = static_cast<double>(nodes_[node].spare) / nodes_[node].regions;
    const double cost = need == Need::kStandby ? -spare : load(node, 1);
    if (best == kNone || cost < least) {
      least = cost;
      ties = 0;
    }
    if (cost == least && random_.one_in(++ties)) best = node;
  }
  return best;
}

NodeId Planner::take(NodeId node) {
  if (node == kNone) return node;
  FARLIST_CHECK(nodes_[node].spare != 0);
  --nodes_[node].spare;
  return node;
}

// A step beyond the limits is left to a later plan, and keeps its regions from lesser needs.
void Planner::add(const Step& step) {
  homes_[step.home].state = Home::kFixed;
  if (step.from == kNone) {
    if (plan_.renewals.size() < kMostRenewals) plan_.renewals.push_back(step);
    return;
  }
  --copies_[step.from];
  ++copies_[step.to];
  const size_t most = step.relieves ? kMostMovesOfRelief : kMostMoves;
  if (plan_.moves.size() < most) plan_.moves.push_back(step);
}

void Planner::renew(HomeId home) {
  add({home, standby_beside(homes_[home].copies[0], homes_[home].copies[1])});
}

Plan Planner::plan(Scope scope) && {
  const auto for_each = [this](Home::State state, void (Planner::*act)(HomeId)) {
    for (size_t home = 0; home < homes_.size() && plan_.renewals.size() < kMostRenewals; ++home) {
      if (homes_[home].state == state) (this->*act)(home);
    }
  };
  for_each(Home::kAlone, &Planner::hold_for_repair);
  for_each(Home::kSound, &Planner::drain);
  // A home with a standby that cannot serve is worse off than one without (B10), so it is renewed
  // even if no other can be had.
  for_each(Home::kDue, &Planner::renew);
  give_standbys();
  if (copies_wait_) return std::move(plan_);
  for (size_t node = 0; node < nodes_.size(); ++node) restore_margin(node);
  relieve_slow_nodes();
  if (scope < Scope::kBalance) return std::move(plan_);
  const bool relieves = std::ranges::any_of(plan_.moves, &Step::relieves);
  for (bool moved = !relieves; moved && plan_.moves.size() < kMostMoves;) {
    moved = even_out(/*within_machine=*/false) || even_out(/*within_machine=*/true);
  }
  if (plan_.empty()) spread_spare_regions();
  return std::move(plan_);
}

// The repairer takes a region by itself. This only sees to it that there is one.
void Planner::hold_for_repair(HomeId home) {
  const Machines shunned = machines(homes_[home].copies[0]);
  if (take(choose(shunned, Need::kRepair)) == kNone) make_room(shunned, Need::kCopy);
}

// The copy goes to the home's own standby if it can, since that is blank already.
void Planner::drain(HomeId home) {
  const NodeId from = draining_copy(homes_[home]);
  if (from == kNone) return;
  const NodeId stays = homes_[home].partner_of(from);
  NodeId to = homes_[home].standby;
  if (!admits(to)) to = take(choose(machines(stays, from), Need::kCopy));
  if (to == kNone) to = take(choose(machines(stays), Need::kCopy));
  if (to == kNone) return make_room(machines(stays), Need::kCopy);
  // Within a machine, the home had no place for a standby, and gets none.
  const bool brings_standby = plan_.moves.size() < kMostMoves && machine(to) != machine(from);
  add({home, brings_standby ? standby_beside(to, stays) : kNone, from, to});
}

void Planner::give_standbys() {
  std::vector<Machines> stranded;
  for (size_t id = 0; id < homes_.size() && plan_.renewals.size() < kMostRenewals; ++id) {
    const auto& [copies, standby, state] = homes_[id];
    if (state != Home::kSound || standby != kNone) continue;
    if (const NodeId node = standby_beside(copies[0], copies[1]); node != kNone) {
      add({static_cast<HomeId>(id), node});
    } else {
      stranded.push_back(machines(copies[0], copies[1]));
    }
  }
  standbys_are_short_ = !stranded.empty();
  for (const Machines shunned : stranded) make_room(shunned, Need::kStandby);
}

void Planner::restore_margin(NodeId node) {
  if (!admits(node)) return;
  uint32_t spare = nodes_[node].spare;
  for (const HomeId id : homes_on_[node]) {
    if (spare >= nodes_[node].margin || plan_.renewals.size() == kMostRenewals) return;
    const Home& home = homes_[id];
    if (home.state != Home::kSound || home.standby != node) continue;
    const NodeId next = standby_beside(home.copies[0], home.copies[1]);
    if (next == kNone) continue;
    add({id, next});
    ++spare;
  }
}

// A move needs spare regions on two machines, and so does a new home. The margins see to that, but
// small nodes have none. So if one machine has all that are spare, it takes over a standby.
void Planner::spread_spare_regions() {
  if (with_room_.empty()) return;
  const NodeId to = with_room_.front();
  uint32_t spare = 0;
  for (const NodeId node : with_spare_) {
    if (machine(node) != machine(to)) return;
    spare += nodes_[node].spare;
  }
  if (spare < 2) return;  // The last would only go to and fro (I3).
  for (size_t id = 0; id < homes_.size(); ++id) {
    const auto& [copies, standby, state] = homes_[id];
    if (state != Home::kSound || !admits(standby) || machine(standby) == machine(to)) continue;
    if (!is_among(to, machines(copies[0], copies[1])))
      return add({static_cast<HomeId>(id), take(to)});
  }
}

// Frees a region on some machine but the `shunned`. Requires that only those have room.
void Planner::make_room(Machines shunned, Need need) {
  if (plan_.renewals.size() == kMostRenewals || hopeless_.contains({shunned, need})) return;
  const std::array targets{choose({shunned[0], kNoMachine}, need),
                           choose({shunned[1], kNoMachine}, need)};
  const bool may_help = need == Need::kCopy || targets != std::array{kNone, kNone};
  const size_t start = random_.below(homes_.size());
  for (const bool by_move : {false, true}) {
    if (by_move && plan_.moves.size() == kMostMoves) break;
    for (size_t i = 0; may_help && i < homes_.size(); ++i) {
      const auto home = static_cast<HomeId>((start + i) % homes_.size());
      if (const auto step = displace(home, shunned, targets, need, by_move)) return add(*step);
    }
  }
  hopeless_.insert({shunned, need});
}

// A step by which this home would give up a region outside the `shunned` machines. The `targets`
// are the best nodes on those.
std::optional<Step> Planner::displace(HomeId home, Machines shunned, std::array<NodeId, 2> targets,
                                      Need need, bool by_move) {
  const auto& [copies, standby, state] = homes_[home];
  if (state != Home::kSound) return std::nullopt;
  const auto is_wanted = [&](NodeId node) { return admits(node) && !is_among(node, shunned); };
  const auto take_target = [&](Machines used) {
    for (const NodeId node : targets) {
      if (node != kNone && !is_among(node, used)) return take(node);
    }
    return kNone;
  };
  if (!by_move) {
    if (!is_wanted(standby)) return std::nullopt;
    if (need == Need::kCopy) return Step{home, standby_beside(copies[0], copies[1])};  // I2
    const NodeId next = take_target(machines(copies[0], copies[1]));
    return next != kNone ? std::optional(Step{home, next}) : std::nullopt;
  }
  for (const NodeId from : copies) {
    if (!is_wanted(from)) continue;
    const NodeId stays = homes_[home].partner_of(from);
    if (need == Need::kCopy) {
      const NodeId to = admits(standby) ? standby : take_target(machines(stays));
      if (to != kNone) return Step{home, kNone, from, to};
    } else if (admits(standby)) {
      const NodeId next = take_target(machines(standby, stays));
      if (next != kNone) return Step{home, next, from, standby, /*can_wait=*/true};
    }
  }
  return std::nullopt;
}

// The nodes that take copies for the sake of balance, the emptiest first.
std::vector<NodeId> Planner::takers() const {
  std::vector<NodeId> takers;
  for (size_t node = 0; node < nodes_.size(); ++node) {
    const Node& it = nodes_[node];
    if (it.standing == Standing::kSettled && !it.draining) takers.push_back(node);
  }
  std::ranges::stable_sort(takers, {}, [this](NodeId node) { return load(node, 1); });
  return takers;
}

// Speed is not worth a standby. And while those are short, a copy might have to come back to make
// room for one (I3).
void Planner::relieve_slow_nodes() {
  std::vector<NodeId> slow;
  for (size_t node = 0; node < nodes_.size(); ++node) {
    if (nodes_[node].surplus == 0) continue;
    FARLIST_CHECK(nodes_[node].standing < Standing::kSettled);
    if (copies_[node] != 0) slow.push_back(node);
  }
  while (!slow.empty() && !standbys_are_short_ && plan_.moves.size() < kMostMovesOfRelief) {
    const NodeId from = slow[random_.below(slow.size())];
    const bool moved = std::ranges::any_of(
        takers(), [&](NodeId to) { return machine(to) != machine(from) && move_a_copy(from, to); });
    if (!moved || --nodes_[from].surplus == 0) std::erase(slow, from);
  }
}

// Moves one copy to a node that is then no fuller than the one that it has left.
bool Planner::even_out(bool within_machine) {
  std::vector<NodeId> givers;
  for (size_t node = 0; node < nodes_.size(); ++node) {
    if (nodes_[node].standing != Standing::kSilent && !nodes_[node].draining) {
      givers.push_back(node);
    }
  }
  std::ranges::stable_sort(givers, std::greater{}, [this](NodeId node) { return load(node, -1); });
  const std::vector<NodeId> emptiest_first = takers();
  for (const NodeId from : givers) {
    for (const NodeId to : emptiest_first) {
      if (load(to, 1) > load(from, -1)) break;
      if ((machine(from) == machine(to)) == within_machine && move_a_copy(from, to)) return true;
    }
  }
  return false;
}

// A home whose standby is on `to` comes first, as that saves making one.
bool Planner::move_a_copy(NodeId from, NodeId to) {
  const std::vector<HomeId>& held = homes_on_[from];
  const size_t start = random_.below(held.size());
  // Standbys may have taken all room elsewhere. A renewal then gives the slow node one of them.
  const bool relieves = nodes_[from].surplus != 0;
  const Need need = relieves && plan_.moves.empty() ? Need::kCopy : Need::kStandby;
  for (const bool to_standby : {true, false}) {
    if (!to_standby && !has_room(to, need)) break;
    for (size_t i = 0; i < held.size(); ++i) {
      const HomeId id = held[(start + i) % held.size()];
      const Home& home = homes_[id];
      if (home.state != Home::kSound || home.standby == from) continue;
      if ((home.standby == to) != to_standby) continue;
      if (machine(home.partner_of(from)) == machine(to)) continue;
      const std::optional<NodeId> next = next_standby(home, from, to);
      if (!next) continue;
      add({id, take(*next), from, to_standby ? to : take(to), /*can_wait=*/true, relieves});
      return true;
    }
  }
  return false;
}

// Where the standby goes with a move that can wait, or nothing if it must wait (I2). It may come
// from the margin of a node that the move gives a region back. Any other margin takes a renewal to
// restore, so it is used only if a plan would have no move otherwise.
std::optional<NodeId> Planner::next_standby(const Home& home, NodeId from, NodeId to) {
  const Machines used = machines(to, home.partner_of(from));
  // Within a machine, the copy goes by way of the standby, if the home has one.
  if (machine(from) == machine(to) && !admits(home.standby)) {
    return home.standby == kNone ? std::optional(kNone) : std::nullopt;
  }
  const NodeId best = choose(used, Need::kStandby);
  if (best != kNone || home.standby == kNone) return best;
  for (const NodeId repaid : {from, home.standby}) {
    if (!is_among(repaid, used) && has_room(repaid, Need::kCopy)) return repaid;
  }
  if (!plan_.moves.empty()) return std::nullopt;
  const NodeId any = choose(used, Need::kCopy);
  // On a full node only a move makes room. So if standbys are short anyway, it is no use to wait.
  return any != kNone || standbys_are_short_ ? std::optional(any) : std::nullopt;
}

std::optional<Home> Planner::place_new_home() {
  const NodeId first = choose(machines(kNone), Need::kCopy);
  const NodeId second = choose(machines(first), Need::kCopy);
  if (second == kNone) return std::nullopt;
  for (const NodeId copy : {first, second}) ++copies_[take(copy)];
  return Home{{first, second}, standby_beside(first, second)};
}

}  // namespace

void Layout::apply(const Plan& plan) {
  for (const std::vector<Step>* steps : {&plan.renewals, &plan.moves}) {
    for (const Step& step : *steps) {
      Home& home = homes[step.home];
      for (const NodeId left : {home.standby, step.from}) {
        if (left != kNone) ++nodes[left].spare;
      }
      for (const NodeId taken : {step.standby, step.to}) {
        if (taken != kNone) --nodes[taken].spare;
      }
      if (step.from != kNone) home.copies = {step.to, home.partner_of(step.from)};
      home.standby = step.standby;
      home.state = Home::kSound;
    }
  }
}

Plan plan_steps(Layout layout, Scope scope, Random& random) {
  return Planner(layout, random).plan(scope);
}

// The steps that janitors would take later cost nothing while the homes are only planned.
std::vector<Home> plan_new_homes(Layout layout, size_t count, Random& random) {
  const size_t old = layout.homes.size();
  std::vector<int> primaries(layout.nodes.size());
  for (Home& home : layout.homes) {
    home.state = Home::kFixed;
    if (home.copies[0] != kNone) ++primaries[home.copies[0]];
  }
  for (Planner planner(layout, random); layout.homes.size() < old + count;) {
    const std::optional<Home> home = planner.place_new_home();
    if (!home) break;
    layout.homes.push_back(*home);
  }
  for (size_t plans = 0; plans < count; ++plans) {
    const Plan plan = plan_steps(layout, Scope::kBalance, random);
    if (plan.empty()) break;
    layout.apply(plan);
  }
  std::vector<Home> made(layout.homes.begin() + static_cast<ptrdiff_t>(old), layout.homes.end());
  for (auto& [copies, standby, state] : made) {
    if (primaries[copies[0]] > primaries[copies[1]]) std::swap(copies[0], copies[1]);
    ++primaries[copies[0]];
  }
  return made;
}

}  // namespace farlist::placement
