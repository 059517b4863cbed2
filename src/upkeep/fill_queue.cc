#include "upkeep/fill_queue.h"

#include <algorithm>

namespace farlist {

void FillQueue::take_up_filling_homes() {
  const Homes& homes = memory_.homes();
  for (size_t home = 0; home < homes.count(); ++home) {
    if (!homes.route(home).filling() || !queued_.insert(home).second) continue;
    // In random order, so that two janitors seldom fill the same home.
    due_.push_back(home);
    std::swap(due_.back(), due_[memory_.random().below(due_.size())]);
  }
  hire();
}

// How many fills run on the busier of the home's two nodes.
size_t FillQueue::fills_beside(HomeId home) const {
  const auto fills_on = [this](Site site) {
    const auto found = fills_on_.find(site.node);
    return found != fills_on_.end() ? found->second : 0;
  };
  const Placement at = memory_.homes().route(home).at;
  return std::max(fills_on(at.primary), fills_on(at.mirror));
}

// Slow fills linger, so the least busy nodes are mostly the quick ones.
std::optional<Route> FillQueue::take_next() {
  HomeId* best = nullptr;
  size_t least = kPlaces / 2;  // I1
  for (auto home = due_.begin(); home != due_.end() && least != 0; ++home) {
    if (const size_t fills = fills_beside(*home); fills < least) {
      least = fills;
      best = &*home;
    }
  }
  if (best == nullptr) return std::nullopt;
  const Route route = memory_.homes().route(std::exchange(*best, due_.back()));
  due_.pop_back();
  return route;
}

void FillQueue::hire() {
  while (fillers_ < kPlaces) {
    const std::optional<Route> route = take_next();
    if (!route) return;
    ++fillers_;
    memory_.scheduler().spawn(fill_some(*route));
  }
}

Task<> FillQueue::fill_some(Route first) {
  for (std::optional<Route> route = first; route; route = take_next()) {
    for (const Site site : {route->at.primary, route->at.mirror}) ++fills_on_[site.node];
    const bool is_full = co_await memory_.failover().fill(route->home);
    for (const Site site : {route->at.primary, route->at.mirror}) --fills_on_[site.node];
    if (!is_full) {
      leave(route->home);
      continue;
    }
    full_.push_back(route->home);
    if (recorders_ < kPlaces) memory_.scheduler().spawn(record_some());  // I2
  }
  --fillers_;
}

Task<> FillQueue::record_some() {
  ++recorders_;
  while (!full_.empty()) {
    const HomeId home = full_.back();
    full_.pop_back();
    const bool renewed = co_await memory_.failover().complete(home);
    has_renewed_ |= renewed;
    leave(home);
  }
  --recorders_;
}

void FillQueue::leave(HomeId home) {
  queued_.erase(home);
  if (queued_.empty() && std::exchange(has_renewed_, false)) when_done_();
}

}  // namespace farlist
