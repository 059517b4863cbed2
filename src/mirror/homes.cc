#include "mirror/homes.h"

#include <algorithm>

namespace farlist {

bool Homes::all_lost() const {
  return std::ranges::all_of(homes_, [](const Home& home) { return home.at.lost(); });
}

HomeId Homes::draw_writable() {
  auto home = static_cast<HomeId>(scheduler_.random().below(count()));
  for (size_t n = 0; n < count() && !writable(home); ++n) home = scheduler_.random().below(count());
  return home;
}

const NodeInfo* Homes::node(NodeId id) const {
  const auto found = std::ranges::lower_bound(nodes_, id, {}, &NodeInfo::id);
  return found != nodes_.end() && found->id == id ? &*found : nullptr;
}

bool Homes::learn(const Route& route) {
  if (route.home > count() || route.at.epoch == 0) return false;
  if (route.serial() <= this->route(route.home).serial()) return false;
  if (route.home == count()) homes_.emplace_back();
  homes_[route.home] = {route.at, route.stage, ++news_};
  return true;
}

void Homes::learn_record(HomeId home, const Placement& at) {
  learn({home, at});
  if (home >= count() || at.epoch <= record(home).at.epoch) return;
  records_.resize(count());
  records_[home] = at;
}

// Only a placement that the directory has accepted is ever opened, so the fence key of an open copy
// can be believed. That of a standby which was taken cannot: its partner may never join it.
bool Homes::learn(const Completion& refusal) {
  if (refusal.status != Completion::kWrongKey) return false;
  const std::optional<Route> route = Route::of({refusal.site, refusal.key()});
  return route && !(route->filling() && route->at.primary == refusal.site) && learn(*route);
}

template <typename T>
Task<std::optional<T>> Homes::ask(Question<T> question) {
  // Shared with the job, which may outlive this frame on another thread.
  const auto answer = std::make_shared<std::optional<Directory::Answer<T>>>();
  Signal answered;
  ++scheduler_.stats().directory_calls;
  ++visits_open_;
  directory_.submit([answer, question](Directory& directory) { *answer = question(directory); },
                    [this, &answered] { answered.notify_all(scheduler_); });
  co_await answered.wait();
  --visits_open_;
  if (answer->value()) co_return std::move(*answer->value());
  last_error_ = answer->value().error();
  co_return std::nullopt;
}

void Homes::learn(const NodeInfo& info) {
  const auto known = std::ranges::lower_bound(nodes_, info.id, {}, &NodeInfo::id);
  if (known == nodes_.end() || known->id != info.id) {
    batcher_.introduce(*nodes_.insert(known, info));
  } else if (info.revision > known->revision) {
    if (std::exchange(*known, info).peer() != info.peer()) batcher_.introduce(info);
  }
}

Task<bool> Homes::reload_nodes() {
  const auto nodes = co_await ask<std::vector<NodeInfo>>(&Directory::nodes);
  if (!nodes) co_return false;
  for (const NodeInfo& info : *nodes) learn(info);
  co_return true;
}

Task<bool> Homes::reload_node(NodeId id) {
  const uint32_t news = news_;
  Question<NodeInfo> question = [id](Directory& directory) { return directory.node(id); };
  const std::optional<NodeInfo> info = co_await ask<NodeInfo>(std::move(question));
  if (!info) co_return false;
  learn(*info);
  records_read_[id] = news;
  co_return true;
}

Task<bool> Homes::call(NodeInfo seen) {
  Question<NodeInfo> question = [seen](Directory& directory) { return directory.call(seen); };
  const std::optional<NodeInfo> info = co_await ask<NodeInfo>(std::move(question));
  if (info) learn(*info);
  co_return info.has_value();
}

Task<bool> Homes::reload() {
  // Nodes second, so that they include all that the placements name.
  const auto placements = co_await ask<std::vector<Placement>>(&Directory::placements);
  if (!placements) co_return false;
  if (const bool reloaded = co_await reload_nodes(); !reloaded) co_return false;
  for (size_t home = 0; home < placements->size(); ++home) learn_record(home, (*placements)[home]);
  reloaded_at_ = scheduler_.now();
  all_records_read_ = news_;
  records_read_.clear();
  co_return true;
}

Task<std::optional<Route>> Homes::ask_about(HomeId home, Question<Placement> question) {
  const std::optional<Placement> at = co_await ask<Placement>(std::move(question));
  if (!at) co_return std::nullopt;
  learn_record(home, *at);
  co_return Route{home, *at};
}

Task<std::optional<Route>> Homes::look_up(HomeId home) {
  return ask_about(home, [home](Directory& directory) { return directory.placement(home); });
}

Task<std::optional<Route>> Homes::advance(Route next) {
  return ask_about(next.home,
                   [next](Directory& directory) { return directory.advance(next.home, next.at); });
}

}  // namespace farlist
