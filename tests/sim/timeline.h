// Virtual time, and the one source of randomness. Nothing in a simulation happens but through here,
// so a seed replays it exactly.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <queue>
#include <string>

#include <fmt/format.h>

#include "base/random.h"
#include "base/time.h"

namespace farlist::sim {

constexpr Nanos kNever = INT64_MAX;

// Orders events more finely than the clock does: no two are equal.
using Moment = uint64_t;

class Dice : public Random {
 public:
  using Random::Random;

  // Odds of zero mean never.
  bool strikes(uint32_t odds) { return odds != 0 && one_in(odds); }
  int64_t between(int64_t least, int64_t most) { return least + below(most - least + 1); }
  // Every order of magnitude is about as likely as the next.
  int64_t spread(int64_t least, int64_t most);
  auto& among(auto& items) { return items[below(std::size(items))]; }
};

// Something that acts when its time has come. It must live as long as the timeline is run.
class Actor {
 public:
  Actor() = default;
  Actor(const Actor&) = delete;
  virtual ~Actor() = default;

 private:
  friend class Timeline;

  virtual void act() = 0;

  Nanos due_ = kNever;
};

class Timeline {
 public:
  Timeline(uint64_t seed, bool traced) : dice_(mix(seed)), traced_(traced) {}

  Nanos now() const { return now_; }
  Moment moment() { return ++moments_; }
  Dice& dice() { return dice_; }

  // The actor acts at this time, unless it is due sooner anyway.
  void wake(Actor& actor, Nanos at);
  void after(Nanos delay, std::function<void()> deed);

  // False if `limit` passes first, or the simulation is stopped.
  template <typename Condition>
  bool run_until(Condition done, Nanos limit) {
    for (const Nanos end = now_ + limit; !stopped_ && !done();) {
      if (!step(end)) return false;
    }
    return !stopped_;
  }
  void run_for(Nanos duration) {
    run_until([] { return false; }, duration);
  }

  void stop() { stopped_ = true; }
  bool stopped() const { return stopped_; }
  // Stops, and keeps the first reason.
  template <typename... Args>
  void fail(fmt::format_string<Args...> format, Args&&... args) {
    if (!failure_) failure_ = fmt::format(format, std::forward<Args>(args)...);
    stop();
  }
  const std::optional<std::string>& failure() const { return failure_; }

  bool traced() const { return traced_; }
  template <typename... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) {
    if (traced_) print(fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  struct Event {
    Nanos at;
    Moment order;
    Actor* actor;

    bool operator<(const Event& other) const {
      return at != other.at ? at > other.at : order > other.order;
    }
  };
  struct Deed : Actor {
    std::function<void()> deed;
    void act() override { deed(); }
  };

  bool step(Nanos end);
  void print(const std::string& line) const;

  Dice dice_;
  bool traced_;
  bool stopped_ = false;
  Nanos now_ = 0;
  Moment moments_ = 0;
  std::priority_queue<Event> events_;
  std::deque<Deed> deeds_;
  std::optional<std::string> failure_;
};

}  // namespace farlist::sim
