// What the directory of the largest cluster costs a client that connects, and one that repairs.
//
//   directory_bench [etcd://HOST:PORT/UNUSED_NAME]        without a URL, the embedded store
#include <unistd.h>

#include <benchmark/benchmark.h>

#include "base/check.h"
#include "directory/cluster_directory.h"
#include "directory/embedded_store.h"
#include "directory/etcd_store.h"
#include "directory/records.h"

namespace farlist {
namespace {

constexpr NodeId kNodes = 1000;
constexpr HomeId kHomes = 16000;

ClusterDirectory connect(const std::string& address) {
  const bool on_etcd = address.starts_with(kEtcdScheme);
  return ClusterDirectory((on_etcd ? open_etcd_store(address, EtcdAccess::from_environment())
                                   : open_embedded_store(address))
                              .value());
}

Placement placement_of(HomeId home, uint32_t epoch) {
  return {epoch,
          {static_cast<NodeId>(home % kNodes), 10},
          {static_cast<NodeId>((home + 1) % kNodes), 20},
          1234567};
}

void fill(ClusterDirectory directory) {
  const ProcessIdentity self = ProcessIdentity::of(getpid());
  for (NodeId id = 0; id < kNodes; ++id) {
    const NodeInfo node{id, fmt::format("m{}", id / 5), "192.0.2.100:7400", 32};
    FARLIST_CHECK(directory.put_node({node, self}));
  }
  for (HomeId home = 0; home < kHomes; ++home) {
    directory.advance(home, placement_of(home, 1)).value();
  }
  FARLIST_CHECK(directory.store().tend(records::kNodePrefix, kNodes));
  FARLIST_CHECK(directory.store().tend(records::kHomePrefix, kHomes));
}

void load(benchmark::State& state, const std::string& address) {
  while (state.KeepRunning()) {
    ClusterDirectory directory = connect(address);
    benchmark::DoNotOptimize(directory.placements().value());
    benchmark::DoNotOptimize(directory.nodes().value());
  }
}

void repair(benchmark::State& state, const std::string& address) {
  ClusterDirectory directory = connect(address);
  while (state.KeepRunning()) {
    const uint32_t epoch = directory.placement(0).value().epoch;
    directory.advance(0, placement_of(0, epoch + 1)).value();
  }
}

}  // namespace
}  // namespace farlist

int main(int argc, char** argv) {
  using namespace farlist;
  benchmark::Initialize(&argc, argv);
  const std::string file = fmt::format("/dev/shm/farlist-bench-{}", getpid());
  FARLIST_CHECK(create_embedded_store(file));
  const std::string address = argc > 1 ? argv[1] : file;
  fill(connect(address));
  benchmark::RegisterBenchmark("connect and load", load, address)->UseRealTime();
  benchmark::RegisterBenchmark("look up and advance", repair, address)->UseRealTime();
  benchmark::RunSpecifiedBenchmarks();
  unlink(file.c_str());
}
