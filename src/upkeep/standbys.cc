#include "upkeep/standbys.h"

#include <algorithm>

#include "base/log.h"

namespace farlist {
namespace {

constexpr size_t kMostLookUps = 32;  // For more than these, reading the whole directory is quicker.
constexpr size_t kRenewalsInARun = 256;
constexpr size_t kRenewalsAtOnce = 4;
constexpr size_t kFewFilling = 16;

// How many of a node's regions are kept from standbys, for repairs and moves.
size_t margin(const Inventory& node) { return std::max<size_t>(1, node.keys.size() / 16); }

}  // namespace

Task<> Standbys::read_new_records() {
  std::vector<HomeId> stale;
  for (size_t home = 0; home < homes_.count(); ++home) {
    if (homes_.record(home).at.epoch < homes_.route(home).at.epoch) stale.push_back(home);
  }
  if (stale.size() > kMostLookUps) {
    co_await homes_.reload();
    co_return;
  }
  for (const HomeId home : stale) co_await homes_.look_up(home);
}

std::optional<Copy> Standbys::choose(std::vector<Inventory>& nodes, const Placement& at,
                                     const NodeFilter& may_take) {
  const NodeInfo* primary = homes_.node(at.primary.node);
  const NodeInfo* mirror = homes_.node(at.mirror.node);
  if (primary == nullptr || mirror == nullptr) return std::nullopt;
  Inventory* best = nullptr;
  double most_room = 0;
  for (size_t i = 0, start = memory_.random().next() / 2; i < nodes.size(); ++i) {
    Inventory& node = nodes[(start + i) % nodes.size()];
    const std::string& machine = node.node.machine;
    if (machine == primary->machine || machine == mirror->machine) continue;  // B3
    const size_t spare = node.spare();
    if (node.node.draining || spare <= margin(node) || !may_take(node)) continue;
    const double room = static_cast<double>(spare) / static_cast<double>(node.keys.size());
    if (room <= most_room) continue;
    best = &node;
    most_room = room;
  }
  if (best == nullptr) return std::nullopt;
  const Copy spare = best->draw_spare(memory_.random());
  best->keys[spare.site.region] = FenceKey::standby(0, 0, 0);
  return spare;
}

// The homes for whose next epoch a region has been set aside since the last run. Whoever did that
// has probably crashed, and the region comes free only when the epoch passes.
std::vector<HomeId> Standbys::find_stale_reservations(const std::vector<Inventory>& nodes) {
  const std::vector<uint64_t> before = std::exchange(reservations_, {});
  std::vector<HomeId> homes;
  for (const Inventory& node : nodes) {
    for (const FenceKey key : node.keys) {
      if (key.state() != FenceKey::kReserved && key.state() != FenceKey::kStandby) continue;
      if (key.epoch() != homes_.route(key.home()).at.epoch + 1) continue;
      reservations_.push_back(key.word());
      if (std::ranges::binary_search(before, key.word())) homes.push_back(key.home());
    }
  }
  std::ranges::sort(reservations_);
  return homes;
}

bool Standbys::many_are_filling() const {
  size_t filling = 0;
  for (size_t home = 0; home < homes_.count(); ++home) {
    filling += static_cast<size_t>(homes_.route(home).filling());
  }
  return filling > kFewFilling;
}

Task<size_t> Standbys::provide(std::vector<Inventory>& nodes, NodeFilter may_take,
                               std::optional<std::string> lone_machine) {
  std::vector<const Inventory*> by_id(Site::kNowhere + 1);
  for (const Inventory& node : nodes) by_id[node.node.id] = &node;
  const bool draining = std::ranges::any_of(nodes, [](const Inventory& node) {
    return node.node.draining && node.spare() + node.standbys() < node.keys.size();
  });
  std::vector<bool> must_make_room(by_id.size());
  for (const Inventory& node : nodes) {
    const bool wanted = draining || (lone_machine && *lone_machine != node.node.machine);
    must_make_room[node.node.id] = wanted && node.spare() == 0;
  }
  const bool busy = many_are_filling();
  const std::vector<HomeId> stale = find_stale_reservations(nodes);

  // A home with a standby that cannot serve is worse off than one without (B10), so it is renewed
  // first, and even if no other can be had.
  std::vector<Renewal> due;
  std::vector<Route> without;
  for (size_t home = 0; home < homes_.count() && due.size() < kRenewalsInARun; ++home) {
    const Route route = homes_.route(home);
    const Route record = homes_.record(home);
    if (route.filling() || route.at.epoch != record.at.epoch || !homes_.writable(home)) continue;
    const Copy standby = record.standby();
    const Inventory* node = by_id[standby.site.node];
    bool renew = route.stage == Stage::kStaying || std::ranges::count(stale, home) != 0;
    if (node != nullptr) {
      renew |= node->node.draining || node->keys[standby.site.region] != standby.key;
      if (must_make_room[node->node.id]) renew = true;
      must_make_room[node->node.id] = false;
    } else if (standby.site.exists()) {
      renew |= memory_.batcher().long_suspected(standby.site.node);
    }
    if (renew) {
      due.push_back({record, choose(nodes, record.at, may_take)});
    } else if (!standby.site.exists() && !busy) {
      without.push_back(record);
    }
  }
  for (size_t i = 0; i < without.size() && due.size() < kRenewalsInARun; ++i) {
    const std::optional<Copy> spare = choose(nodes, without[i].at, may_take);
    if (spare) due.push_back({without[i], spare});
  }

  size_t renewed = 0;
  std::ranges::reverse(due);
  Group group(memory_.scheduler());
  for (size_t i = 0; i < kRenewalsAtOnce; ++i) group.spawn(renew_some(due, renewed));
  co_await group.join();
  co_return renewed;
}

Task<> Standbys::renew_some(std::vector<Renewal>& due, size_t& renewed) {
  while (!due.empty()) {
    const Renewal renewal = due.back();
    due.pop_back();
    const std::optional<Route> next =
        co_await memory_.failover().replace_standby(renewal.record, renewal.spare);
    if (!next) continue;
    ++renewed;
    log::info("The standby of home {} went from node {} to node {} (epoch {}).", next->home,
              renewal.record.at.standby, next->at.standby, next->at.epoch);
  }
}

}  // namespace farlist
