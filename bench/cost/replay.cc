#include <valgrind/callgrind.h>

#include <cstdlib>
#include <thread>

#include "cost/gateway.h"
#include "cost/heap.h"
#include "cost/meter.h"
#include "cost/tape.h"

namespace farlist::meter {
namespace {

// The frames go into the pool of a new thread, which frees them as it ends.
void weigh_open_frames(Scheduler& scheduler) {
  std::thread([&] {
    scheduler.drop_tasks();
    heap.weighs = true;
  }).join();
  heap.weighs = false;
  print("open_frames", heap.frees);
  print("open_frame_bytes", heap.bytes_freed);
}

}  // namespace

void replay(const floor::Market& market, uint32_t number) {
  Cluster cluster(market);
  read_from_tape(cluster.placements);
  read_from_tape(cluster.lists);
  Gateway gateway(cluster, market, number);
  Port& port = *gateway.port;
  for (Phase phase = kLoad;; gateway.take_turn()) {
    port.words = read_from_tape(port.turn);
    if (port.phase() == std::exchange(phase, port.phase())) continue;
    if (phase == kEnd) break;
    if (phase == kWarmCache) CALLGRIND_START_INSTRUMENTATION;
    if (phase != kMeasure) continue;
    CALLGRIND_ZERO_STATS;
    heap.allocations = 0;
  }
  CALLGRIND_DUMP_STATS;
  CALLGRIND_STOP_INSTRUMENTATION;
  FARLIST_CHECK(port.turn[0] == port.sent);  // Or else the replay has left the recording.
  print("allocations", heap.allocations);
  print("open_calls", market.workload().gateways.in_flight);
  weigh_open_frames(gateway.client->engine().scheduler());
  std::fflush(stdout);
  std::_Exit(0);
}

}  // namespace farlist::meter
