// One client in the wind tunnel, with whatever makes its calls: a gateway, a checker or a janitor.
#pragma once

#include <optional>

#include "floor/replay/replayer.h"
#include "floor/workers/gateway.h"
#include "tunnel/network.h"
#include "tunnel/tally.h"
#include "tunnel/tracer.h"

namespace farlist::tunnel {

class Process final : public Program, public floor::Onlooker {
 public:
  explicit Process(Network& network) : Process(network.connect(*this)) {}

  AsyncClient& client() { return client_; }
  uint32_t machine() const { return machine_; }
  void become_gateway(const floor::SharedState& shared, floor::GatewayState& state,
                      const floor::UpdateCallsFactory& make_calls);
  floor::Gateway& gateway() { return *gateway_; }

  // The process is busy until the job has ended, or until it has finished trading.
  void start(Task<Answer<void>> job) { client_.spawn(perform(std::move(job))); }
  void start(Task<> job) { client_.spawn(perform(std::move(job))); }
  void trade(const floor::Schedule& schedule);
  void replay(const floor::ReplayState& replay, const floor::Schedule& schedule,
              floor::ReplayerState& state);
  bool is_busy() const { return jobs_ != 0 || trades_; }
  const Answer<void>& outcome() const { return outcome_; }

  void kill() { is_dead_ = true; }

  bool is_dead() const override { return is_dead_; }
  void take_turn() override;
  void note_replies() override;
  void note_update(const floor::UpdateCounters::FinishedUpdate& update, const Cost& cost) override;
  void note_batch(size_t entries, const Cost& cost) override;

  Tally tally;
  std::optional<Tracer> tracer;

 private:
  explicit Process(Network::Connection connection)
      : machine_(connection.machine), client_(std::move(connection.engine)) {}

  Task<> perform(Task<Answer<void>> job);
  Task<> perform(Task<> job);

  uint32_t machine_;
  int jobs_ = 0;
  bool trades_ = false;
  bool is_dead_ = false;
  Answer<void> outcome_;
  std::unique_ptr<floor::UpdateCalls> calls_;
  std::optional<floor::Gateway> gateway_;
  std::optional<floor::Replayer> replayer_;
  AsyncClient client_;  // Last, so that its tasks are destroyed before what they use.
};

}  // namespace farlist::tunnel
