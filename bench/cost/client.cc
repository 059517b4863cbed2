#include "cost/client.h"

#include <fmt/format.h>

#include "directory/runners.h"

namespace farlist::meter {
namespace {

class PlainDirectory final : public Directory {
 public:
  explicit PlainDirectory(Cluster& cluster) : cluster_(cluster) {}

  Answer<std::vector<NodeInfo>> nodes() override { return cluster_.nodes; }
  Answer<NodeInfo> node(NodeId id) override { return cluster_.nodes.at(id); }
  Answer<NodeInfo> call(const NodeInfo& seen) override { return seen; }
  Answer<std::vector<Placement>> placements() override { return cluster_.placements; }
  Answer<Placement> placement(HomeId home) override {
    return home < cluster_.placements.size() ? cluster_.placements[home] : Placement();
  }
  Answer<Placement> advance(HomeId home, const Placement& next) override {
    if (home == cluster_.placements.size()) cluster_.placements.emplace_back();
    Placement& at = cluster_.placements.at(home);
    if (at.epoch + 1 == next.epoch) at = next;
    return at;
  }
  // No node is ever absent here.
  Answer<void> put_transcript(HomeId /*home*/, const Placement& /*alone*/,
                              const std::string& /*bytes*/) override {
    return {};
  }
  Answer<std::string> transcript(HomeId /*home*/, const Placement& /*alone*/) override {
    return {};
  }
  Answer<bool> may_revoke(HomeId /*home*/, uint32_t /*nonce*/, Site /*site*/) override {
    return false;
  }

 private:
  Cluster& cluster_;
};

}  // namespace

Cluster::Cluster(const floor::Market& market) {
  const uint32_t count = market.workload().cluster.nodes;
  const uint32_t mib = market.workload().cluster.memory_mib;
  const uint64_t bytes = uint64_t{mib != 0 ? mib : floor::enough_memory_mib(market)} << 20;
  region_bytes = Geometry::region_bytes_for(bytes, count);
  for (NodeId id = 0; id < count; ++id) {
    const auto regions = static_cast<uint32_t>(bytes / region_bytes);
    const uint32_t machine = id % market.workload().machines();
    nodes.push_back({id, fmt::format("m{}", machine), "here", regions, false, 1});
  }
}

std::unique_ptr<Directory> make_directory(Cluster& cluster) {
  return std::make_unique<PlainDirectory>(cluster);
}

Client::Client(Cluster& cluster, uint64_t seed)
    : port(new Port),
      client(std::make_unique<AsyncClient>(std::make_unique<Engine>(
          std::unique_ptr<Port>(port), make_inline_runner(make_directory(cluster)),
          EngineSettings{.geometry = Geometry(cluster.region_bytes), .seed = seed}))) {}

bool Client::take_turn() {
  admit();
  const bool busy = client->poll();
  port->nap = 0;
  if (!busy) client->wait(std::chrono::milliseconds(1));
  return busy;
}

}  // namespace farlist::meter
