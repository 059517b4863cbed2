// Simulated processes whose code may block. Each thread of theirs is a fiber, and only the timeline
// decides which one runs.
#pragma once

#include <ucontext.h>

#include <deque>
#include <functional>
#include <memory>

#include "directory/etcd_history.h"
#include "sim/timeline.h"

namespace farlist::witnesses {

using sim::Moment;
using sim::Timeline;

// A place in the network. A set of them is a word with a bit for each.
using Host = uint32_t;
using Hosts = uint64_t;
constexpr Hosts kAllHosts = ~Hosts{0};
constexpr Hosts only(Host host) { return Hosts{1} << host; }

class Process {
 public:
  enum class State : uint8_t {
    kRunning,
    kPaused,
    kFrozen,    // Paused with its clock, as in a suspended virtual machine.
    kEnded,     // Its kernel lives, and refuses connections.
    kVanished,  // With its machine, so that nobody is told.
  };

  Process(Timeline& timeline, Host host) : timeline_(timeline), host_(host) {}
  // A frozen copy, without the threads.
  Process(const Process& original, Host host);
  Process(const Process&) = delete;
  virtual ~Process() = default;

  Timeline& timeline() const { return timeline_; }
  Host host() const { return host_; }
  etcd::Sightings& sightings() { return sightings_; }

  State state() const { return state_; }
  bool is_running() const { return state_ == State::kRunning; }
  bool is_dead() const { return state_ >= State::kEnded; }
  // The dead stay dead.
  void become(State state);

  // By its own clock.
  Nanos now() const;
  // How long it really takes for that clock to go on by `span`.
  Nanos real_span(Nanos span) const { return (span * 100 + percent_ - 1) / percent_; }
  void set_clock_rate(int percent);

  // If it does not run, `actor` is woken a little later, unless it never will.
  bool holds_up(sim::Actor& actor) const;

 private:
  Timeline& timeline_;
  const Host host_;
  State state_ = State::kRunning;
  Nanos set_at_ = 0;
  Nanos set_to_ = kSecond;
  int percent_ = 100;
  etcd::Sightings sightings_;
};

class Fiber final : public sim::Actor {
 public:
  // Null outside of all.
  static Fiber* current();
  // These two are for the current fiber. The first returns early if that is woken.
  static void wait(Nanos limit);
  static void sleep(Nanos span);

  Fiber(Process& process, std::function<void()> body);
  // Unwinds its stack, if it has not finished.
  ~Fiber() override;

 private:
  static void enter();
  void act() override;
  void resume();
  void suspend();

  Process& process_;
  std::function<void()> body_;
  std::unique_ptr<std::byte[]> stack_;  // While it has begun and not finished.
  ucontext_t own_{};
  bool has_finished_ = false;
  bool is_cancelled_ = false;
  [[maybe_unused]] void* for_tsan_ = nullptr;
};

}  // namespace farlist::witnesses
