// An operator's command in a story, which can stall before any of its steps. Until it wakes, nobody
// can tell a stall from a kill, so what must hold after a kill is checked during the stall.
#pragma once

#include "sim/story.h"

namespace farlist::sim {

class Command {
 public:
  static constexpr size_t kNoStep = SIZE_MAX;

  // Each message that changes memory is a step. `meanwhile` is called before the one numbered
  // `step`.
  explicit Command(
      Story& story, size_t step = kNoStep, std::function<void()> meanwhile = [] {})
      : world_(story.world()),
        process_(story.new_client().process()),
        step_(step),
        meanwhile_(std::move(meanwhile)) {}

  Process& process() { return process_; }
  bool has_stalled() const { return steps_ > step_; }
  // For a step of another kind, between two polls.
  void take_step() {
    if (steps_++ != step_) return;
    process_.pause();
    meanwhile_();
    process_.resume();
  }

  // The process exits afterwards.
  void run(const std::function<void()>& body) {
    const auto usual = world_.meddler;
    world_.meddler = [&](Process& sender, NodeId node, std::span<const std::byte> message) {
      const auto changes = [](const Access& one) { return !one.reads(); };
      if (&sender == &process_ && any_access(message, changes) && steps_++ == step_) sender.pause();
      return usual(sender, node, message);
    };
    process_.run_blocking(body, meanwhile_);
    world_.meddler = usual;
    process_.crash();
  }

 private:
  World& world_;
  Process& process_;
  const size_t step_;
  const std::function<void()> meanwhile_;
  size_t steps_ = 0;
};

// `tell` gives whether its command came as far as that step.
inline void at_each_step(size_t least_steps, const std::function<bool(size_t)>& tell) {
  for (size_t step = 0; !testing::Test::HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("step {}", step));
    if (tell(step)) continue;
    EXPECT_GE(step, least_steps);
    return;
  }
}

}  // namespace farlist::sim
