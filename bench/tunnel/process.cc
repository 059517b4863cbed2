#include "tunnel/process.h"

namespace farlist::tunnel {

void Process::become_gateway(const floor::SharedState& shared, floor::GatewayState& state,
                             const floor::UpdateCallsFactory& make_calls) {
  calls_ = make_calls(client_);
  gateway_.emplace(shared, state, *calls_);
}

Task<> Process::perform(Task<Answer<void>> job) {
  ++jobs_;
  outcome_ = co_await job;
  --jobs_;
}

Task<> Process::perform(Task<> job) {
  ++jobs_;
  co_await job;
  --jobs_;
}

void Process::trade(const floor::Schedule& schedule) {
  gateway_->open(schedule);
  trades_ = true;
}

void Process::replay(const floor::ReplayState& replay, const floor::Schedule& schedule,
                     floor::ReplayerState& state) {
  state.worker.onlooker = this;
  replayer_.emplace(replay, schedule, state, client_);
  trades_ = true;
}

void Process::take_turn() {
  const Nanos now = floor::worker_time();
  if (trades_) trades_ = replayer_ ? replayer_->take_turn(now) : gateway_->take_turn(now);
  client_.poll();
}

void Process::note_replies() {
  if (!tracer) return;
  for (const TaskFrame task : client_.engine().scheduler().woken()) tracer->note_reply(task);
}

void Process::note_update(const floor::UpdateCounters::FinishedUpdate& update, const Cost& cost) {
  tally.add_update(update);
  if (!tracer) return;
  tracer->note_end(floor::kUpdateNames.at(static_cast<size_t>(update.kind)), cost, !update.acked);
}

void Process::note_batch(size_t entries, const Cost& cost) {
  tally.add_batch(entries, cost);
  if (tracer) tracer->note_end(Tracer::kBatches, cost);
}

}  // namespace farlist::tunnel
