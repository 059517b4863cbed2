// A client that only looks. It reads whichever copy of a home it can find, under whatever key that
// has, so it needs no repair and starts none. What it sees is no snapshot, and no ground for a
// change.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "client/engine.h"
#include "directory/cluster_directory.h"

namespace farlist {

// The copies of a home that are where the directory says, on nodes that answer.
struct Copies {
  std::optional<Copy> primary;
  std::optional<Copy> mirror;
};

struct Reading {
  uint32_t free = 0;
  uint32_t stamped = 0;
  std::vector<Slot> held;  // With the head of the catalogue's part, if the home has one.
};

constexpr bool is_catalogue_head(Pointer slot) {
  return slot.index() == Geometry::kCatalogueSlot && slot.home() < Name::kParts;
}

class Observer {
 public:
  // Reads one home. False: a copy has moved or fallen silent, and the visit is to be made again.
  using Visit = std::function<Task<bool>(HomeId)>;

  static Answer<Observer> connect(const std::string& cluster, const std::string& secret_file);

  // Finds out which nodes answer, and what their regions hold.
  Answer<void> take_stock();
  // Takes stock of the nodes and visits each home that has a copy. Returns how many homes, not
  // counting lost ones, could not be read.
  Answer<size_t> tour(const Visit& visit);

  // As of the last tour.
  const std::vector<Registration>& nodes() const { return nodes_; }
  bool answers(NodeId node) const { return !keys_[node].empty(); }
  std::optional<fabric::Refusal> refusal(NodeId node) const {
    return engine_->transport().refusal(node);
  }
  const Homes& homes() const { return engine_->memory().homes(); }
  Copies copies(HomeId home) const;

  // Every `step`-th slot from `first` on, in two round trips: the claims, then the slots in use.
  Task<std::optional<Reading>> read(Copy copy, uint32_t first, uint32_t step);

  const BlockRange& range() const { return engine_->memory().geometry().slots(); }
  Random& random() const { return engine_->memory().random(); }

 private:
  Observer(std::unique_ptr<Engine> engine, std::unique_ptr<ClusterDirectory> directory,
           bool on_this_host)
      : engine_(std::move(engine)), directory_(std::move(directory)), on_this_host_(on_this_host) {}

  Task<> ask_for_keys(std::vector<NodeInfo> nodes);
  std::optional<Copy> copy_at(Site site, const Route& route) const;
  Task<bool> fill_in(Copy copy, std::span<Slot> slots);
  Task<> visit_all(const Visit& visit, std::vector<HomeId>& homes);
  Task<> visit_some(const Visit& visit, std::vector<HomeId>& due, std::vector<HomeId>& failed);

  std::unique_ptr<Engine> engine_;
  std::unique_ptr<ClusterDirectory> directory_;
  bool on_this_host_;
  std::vector<Registration> nodes_;
  std::vector<std::vector<FenceKey>> keys_;  // By node and region. None, of a silent node.
};

}  // namespace farlist
