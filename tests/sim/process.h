// One client process: the shipped engine, behind a simulated transport and directory.
#pragma once

#include "client/engine.h"
#include "farlist/async_client.h"
#include "sim/registry.h"

namespace farlist::sim {

class World;

struct Temperament {
  Nanos latency = 500 * kMicrosecond;
  Nanos deadline = 2 * kSecond;
  int64_t clock_percent = 100;  // How fast its clock runs.
  size_t cache_bytes = Options().cache_bytes;
};

class Process final : public Port {
 public:
  Process(World& world, ProcessId id, const Temperament& temperament);

  // These three require that it has not crashed.
  AsyncClient& client() { return *client_; }
  Engine& engine() { return *engine_; }
  void spawn(Task<> task);

  // Each takes effect at once, even between two messages of one round.
  void pause();
  void resume();
  void crash();
  bool running() const { return state_ == kRunning; }
  bool crashed() const { return state_ == kCrashed; }

  // Outlives a crash.
  const Stats& stats() const { return client_ ? client_->stats() : last_stats_; }

  bool cut_from_directory = false;

 private:
  enum State : uint8_t { kRunning, kPaused, kCrashed };
  class Transport;
  class Runner;

  void act() override;
  void send(NodeId node, std::span<const std::byte> message);

  World& world_;
  Timeline& timeline_;
  int64_t clock_percent_;
  State state_ = kRunning;
  Nanos nap_ = 0;
  std::vector<std::pair<NodeId, std::vector<std::byte>>> unsent_;
  std::vector<std::function<void()>> visits_done_;
  Stats last_stats_;
  Engine* engine_;
  std::optional<AsyncClient> client_;
};

}  // namespace farlist::sim
