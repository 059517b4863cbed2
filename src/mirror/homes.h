// What one client believes about the cluster: its nodes, where each home is, and the era. Any of it
// may be out of date. The nodes' access check is what keeps that from mattering.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <vector>

#include "directory/directory.h"
#include "mirror/batcher.h"

namespace farlist {

class Homes {
 public:
  Homes(Batcher& batcher, DirectoryRunner& directory)
      : batcher_(batcher), scheduler_(batcher.scheduler()), directory_(directory) {}

  size_t count() const { return homes_.size(); }
  Route route(HomeId home) const {
    const Home& known = home < count() ? homes_[home] : kUnknown;
    return {home, known.at, known.stage};
  }
  // The home's placement as this client last read it in the directory. It has the standby, but may
  // be older than the route.
  Route record(HomeId home) const {
    return {home, home < records_.size() ? records_[home] : Placement()};
  }
  bool lost(HomeId home) const { return home < count() && homes_[home].at.lost(); }
  bool all_lost() const;
  // Whether both copies exist and their nodes have been answering.
  bool writable(HomeId home) const {
    const Placement at = route(home).at;
    return !batcher_.suspected(at.primary.node) && !batcher_.suspected(at.mirror.node);
  }
  // A random home. It is a writable one, unless many draws find none.
  HomeId draw_writable();
  // Whether it takes no writes until a repair has found room for a second copy.
  bool read_only(HomeId home) const { return !route(home).mirrored(); }
  // Whether a hint into `home` is worth following. A home that this client does not know is either
  // new or the garbage of a bad hint, so it is tried only if the directory has not been read
  // lately.
  bool worth_trying(HomeId home) {
    return home < count() ? !lost(home) : scheduler_.now() - reloaded_at_ > kSecond;
  }

  const std::vector<NodeInfo>& nodes() const { return nodes_; }
  const NodeInfo* node(NodeId id) const;
  // The process that this client takes the node to be. Zero if it knows no such node.
  fabric::Incarnation incarnation(NodeId id) const {
    return node(id) != nullptr ? node(id)->incarnation : 0;
  }

  // The era as this client knows it, which is no newer than the true one. Every reply carries a
  // minimum era, from which the era follows, so keeping it fresh costs nothing.
  Era era() const { return era_; }
  Nanos era_since() const { return era_since_; }
  void learn_era(Era era) {
    if (era <= era_) return;
    era_ = era;
    era_since_ = scheduler_.now();
  }

  // Each returns whether the placement was news.
  bool learn(const Route& route);
  bool learn(const Completion& refusal);
  // Counts the placements that this client has learned. Whoever notes it before sending can ask
  // afterwards whether a home has moved in the meantime.
  uint32_t news() const { return news_; }
  bool moved_since(HomeId home, uint32_t news) const {
    return home < count() && homes_[home].news > news;
  }

  // Whether the node's record was read before the home's placement was learned. The placement may
  // then mean a newer process of that node than the one that this client is trying to reach.
  bool record_predates(NodeId node, HomeId home) const {
    const auto read = records_read_.find(node);
    return moved_since(home, read != records_read_.end() ? read->second : all_records_read_);
  }

  // Visits to the directory. Each gives false or nothing if it could not be reached.
  Task<bool> reload();
  Task<bool> reload_nodes();
  Task<std::optional<Route>> look_up(HomeId home);
  // Proposes `next` to the directory, and returns the home's route afterwards. That is `next` only
  // if this proposal, or an equal one, was accepted.
  Task<std::optional<Route>> advance(Route next);
  Task<bool> reload_node(NodeId id);
  // Calls a node's name in the roll call, if its record is still `seen`.
  Task<bool> call(NodeInfo seen);
  size_t visits_open() const { return visits_open_; }
  const std::string& last_error() const { return last_error_; }

  Batcher& batcher() { return batcher_; }

 private:
  struct alignas(32) Home {
    Placement at;
    Stage stage;
    uint32_t news;
  };
  static constexpr Home kUnknown{};

  template <typename T>
  using Question = std::function<Directory::Answer<T>(Directory&)>;
  template <typename T>
  Task<std::optional<T>> ask(Question<T> question);
  void learn(const NodeInfo& info);
  void learn_record(HomeId home, const Placement& at);
  Task<std::optional<Route>> ask_about(HomeId home, Question<Placement> question);

  Batcher& batcher_;
  Scheduler& scheduler_;
  DirectoryRunner& directory_;
  std::vector<Home> homes_;
  std::vector<Placement> records_;
  std::vector<NodeInfo> nodes_;  // By rising id.
  uint32_t news_ = 0;
  uint32_t all_records_read_ = 0;  // The `news_` of that time, and likewise for single records.
  absl::flat_hash_map<NodeId, uint32_t> records_read_;
  Era era_ = kLag;
  Nanos era_since_ = 0;
  Nanos reloaded_at_ = 0;
  size_t visits_open_ = 0;
  std::string last_error_;
};

}  // namespace farlist
