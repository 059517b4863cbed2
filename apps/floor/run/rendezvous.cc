#include "floor/run/rendezvous.h"

#include <algorithm>
#include <chrono>
#include <limits>
#include <numeric>
#include <sstream>

#include <absl/strings/numbers.h>

#include "base/remark.h"
#include "floor/run/worker.h"

namespace farlist::floor {
namespace {

constexpr Nanos kTimeout = 600 * kSecond;
constexpr Nanos kStartDelay = 100 * kMillisecond;
constexpr std::string_view kRunKey = "floor/run";
constexpr std::string_view kBeat = "beat";

Nanos wall_less_monotonic() {
  const auto wall = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::nanoseconds(wall).count() - monotonic_now();
}

}  // namespace

std::string Rendezvous::key(std::string_view step) const {
  return fmt::format("floor/{}/{}", run_, step);
}

// However many parts there are, the store gets about 2,000 requests a second.
Nanos Rendezvous::polling_period() const { return part_.count * kMillisecond / 2; }

// Polls until `done`. An error of the store counts as not done, so that an election in etcd does
// not end a run.
Answer<void> Rendezvous::poll(std::string_view step, const std::function<bool()>& done) {
  const Nanos began = monotonic_now();
  Random random(part_.index);
  for (Nanos looked = began; !done();) {
    const Nanos now = monotonic_now();
    if (now - began > kTimeout) return failure("the other parts never reached `{}`", step);
    if (now - looked > kSecond) {
      looked = now;
      const Answer<Record> failed = store_.get(key("failed"));
      if (run_ != 0 && failed && failed->version != 0) return failure("{}", failed->value);
    }
    FARLIST_TRY(sleep_until(now + static_cast<Nanos>(random.below(2 * polling_period()))));
  }
  return {};
}

Answer<Record> Rendezvous::set(const std::string& key, std::string_view value) {
  Record held;
  FARLIST_TRY(poll(key, [&] {
    held = store_.put(key, value, held.version).value_or(held);
    return held.version != 0 && held.value == value;
  }));
  return held;
}

Answer<std::vector<Record>> Rendezvous::await_arrivals(std::string_view step) {
  std::vector<Record> arrivals;
  FARLIST_TRY(poll(step, [&] {
    arrivals = store_.list(key(step) + "/").value_or(arrivals);
    return arrivals.size() + 1 >= part_.count;
  }));
  return arrivals;
}

Answer<uint64_t> Rendezvous::join(const std::string& canonical_text) {
  if (part_.count == 1) return 0;
  remark("Waiting for all {} parts.\n", part_.count);
  const std::string digest =
      fmt::format("{} {}", part_.count, std::hash<std::string>()(canonical_text));
  FARLIST_TRY(part_.index == 0 ? open_run(digest) : enter_run(digest));
  return run_;
}

Answer<void> Rendezvous::open_run(const std::string& canonical_text) {
  // The value must differ from the last run's, or that run's record would pass for this one's.
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  const Answer<Record> run = set(std::string(kRunKey), std::to_string(now.count()));
  FARLIST_TRY(run);
  run_ = run->version;
  const Answer<std::vector<Record>> arrivals = await_arrivals("joined");
  FARLIST_TRY(arrivals);
  for (const Record& arrival : *arrivals) {
    if (arrival.value != canonical_text)
      return failure("{} has another workload, seed or N", arrival.key);
  }
  return set(key("joined"), "all").map([](const Record&) {});
}

// Joins the run that part 0 has opened. A part may start before part 0 does, and must then ignore
// the number of an earlier run that has finished or was abandoned.
Answer<void> Rendezvous::enter_run(const std::string& canonical_text) {
  const auto is_set = [&](uint64_t run, std::string_view step) {
    return store_.get(fmt::format("floor/{}/{}", run, step)).value_or(Record()).version != 0;
  };
  return poll("joined", [&] {
    if (run_ != 0 && is_set(run_, "joined")) return true;
    const uint64_t latest = store_.get(kRunKey).value_or(Record()).version;
    if (latest <= run_ || is_set(latest, "joined") || is_set(latest, "failed")) return false;
    run_ = latest;
    if (!set(key(fmt::format("joined/{}", part_.index)), canonical_text)) run_ = 0;
    return false;
  });
}

Answer<void> Rendezvous::meet(std::string_view step) {
  if (part_.count == 1) return {};
  if (part_.index == 0) {
    FARLIST_TRY(await_arrivals(step));
    return set(key(step), "all").map([](const Record&) {});
  }
  FARLIST_TRY(set(key(fmt::format("{}/{}", step, part_.index)), "here"));
  return poll(step, [&] { return store_.get(key(step)).value_or(Record()).version != 0; });
}

void Rendezvous::give_up(std::string_view why) {
  if (run_ == 0) return;
  std::ignore = store_.put(key("failed"), fmt::format("part {} gave up: {}", part_.index, why), 0);
}

Answer<Nanos> Rendezvous::agree_on_start(HostInfo& host) {
  if (part_.count == 1) return monotonic_now() + kStartDelay;
  const Answer<ClockOffset> offset = compare_clocks("filled");
  FARLIST_TRY(offset);
  offset_ = std::midpoint(offset->least, offset->most);
  host.clock_error = offset->most - offset_;
  host.clock_offset = offset_ + wall_less_monotonic() - offset->wall;
  return offset->finish + offset_ + 2 * (kStartDelay + polling_period());
}

Answer<void> Rendezvous::agree_on_end(HostInfo& host) {
  if (part_.count == 1) return {};
  return compare_clocks("traded").map([&](const ClockOffset& offset) {
    host.clock_error = std::max({host.clock_error, offset.most - offset_, offset_ - offset.least});
  });
}

// Bounds this machine's clock against part 0's. Part 0 puts one key again and again (each put is a
// beat), and then publishes when each put began and ended. A read that saw version v ended after
// put v began, and began before put v + 1 ended. The store is linearizable, so these bounds hold
// however slow or asymmetric the network is.
Answer<Rendezvous::ClockOffset> Rendezvous::compare_clocks(std::string_view step) {
  FARLIST_TRY(meet(step));
  const std::string beats = key(fmt::format("{}.beats", step));
  return part_.index == 0 ? send_beats(beats) : watch_beats(beats);
}

Answer<Rendezvous::ClockOffset> Rendezvous::send_beats(const std::string& beats) {
  constexpr int kReadsByEachPart = 25;
  constexpr int kMaxBeats = 400;
  constexpr int kMaxSpans = 30;
  const Nanos span = 3 * kStartDelay + kReadsByEachPart * polling_period();
  const Nanos first = monotonic_now();
  std::string log;
  // A part that stalls may miss a whole span, so the beats go on until each has said that it heard.
  const auto all_heard = [&] {
    return store_.list(beats + "/").value_or(std::vector<Record>()).size() + 1 >= part_.count;
  };
  for (uint64_t version = 0; monotonic_now() < first + span || !all_heard(); ++version) {
    const Nanos began = monotonic_now();
    if (began > first + kMaxSpans * span) return failure("some part never heard `{}`", beats);
    FARLIST_TRY(poll(beats, [&] {
      return store_.put(beats, kBeat, version).value_or(Record()).version > version;
    }));
    log += fmt::format(" {} {}", began - first, monotonic_now() - first);
    FARLIST_TRY(sleep_until(began + span / kMaxBeats));
  }
  const ClockOffset own = {.wall = wall_less_monotonic(), .finish = monotonic_now()};
  FARLIST_TRY(set(beats, fmt::format("{} {} {}{}", own.wall, own.finish, first, log)));
  return own;
}

Answer<Rendezvous::ClockOffset> Rendezvous::watch_beats(const std::string& beats) {
  struct BeatRead {
    Nanos began;
    uint64_t version;
    Nanos ended;
  };
  constexpr int kBeatsToHear = 10;
  int heard = 0;
  std::vector<BeatRead> reads;
  std::istringstream log;
  FARLIST_TRY(poll(beats, [&] {
    const Nanos began = monotonic_now();
    const Answer<Record> seen = store_.get(beats);
    if (!seen) return false;
    reads.push_back({began, seen->version, monotonic_now()});
    if (seen->value == kBeat && ++heard == kBeatsToHear) {
      if (!set(fmt::format("{}/{}", beats, part_.index), "heard")) heard = 0;
    }
    log.str(seen->value);
    return seen->version != 0 && seen->value != kBeat;
  }));

  constexpr Nanos kUnbounded = std::numeric_limits<Nanos>::max();
  ClockOffset offset = {.least = -kUnbounded, .most = kUnbounded};
  Nanos first = 0;
  log >> offset.wall >> offset.finish >> first;
  Nanos began = 0;
  Nanos ended = 0;
  for (uint64_t version = 1; log >> began >> ended; ++version) {
    for (const BeatRead& read : reads) {
      if (read.version >= version) {
        offset.most = std::min(offset.most, read.ended - first - began);
      }
      if (read.version < version) {
        offset.least = std::max(offset.least, read.began - first - ended);
      }
    }
  }
  if (offset.least == -kUnbounded) return failure("the directory is too slow to compare clocks");
  return offset;
}

}  // namespace farlist::floor
