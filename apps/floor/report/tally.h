// The figures of a run. Each process keeps its own in shared memory, and they add up.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

#include "base/errors.h"
#include "base/stat_fields.h"
#include "farlist/types.h"
#include "floor/report/histogram.h"
#include "floor/workload/order_flow.h"

namespace farlist::floor {

constexpr Nanos kDeadline = 2 * kSecond;
constexpr size_t kMostMoments = 240;

// When a run's phases begin, on this machine's monotonic clock.
struct Schedule {
  static Schedule of(Nanos start, Nanos warmup, Nanos measured);

  bool measures(Nanos time) const { return time >= from && time < until; }
  size_t moment_of(Nanos time) const {
    return std::min<size_t>((time - from) / moment, kMostMoments - 1);
  }

  Nanos start = 0;  // Of trading.
  Nanos from = 0;   // The measured seconds.
  Nanos until = 0;
  Nanos moment = 0;  // The width of one step of the timeline.
};

// While a fault held a process, and for as long again. Written by whoever injects the fault.
class Hold {
 public:
  // A fault that strikes in the aftermath of another extends that one's hold.
  void begin(Nanos now) {
    earlier_until_ = until_.exchange(kNever);
    if (now > earlier_until_) from_ = now;
    struck_at_ = now;
  }
  void end(Nanos now) { until_ = std::max(earlier_until_, now + (now - struck_at_)); }

  bool covers(Nanos due, Nanos done) const { return done >= from_ && due <= until_; }

 private:
  std::atomic<Nanos> from_ = kNever;
  std::atomic<Nanos> until_ = 0;
  Nanos earlier_until_ = 0;
  Nanos struck_at_ = 0;
};

// Adds to `total` what a client does during the measured seconds, a millisecond at a time.
class StatsMeter {
 public:
  StatsMeter(const Stats& running, Stats& total) : running_(running), total_(total) {}

  void update(const Schedule& schedule, Nanos now) {
    if (now >= next_) take(schedule, now);
  }
  void take(const Schedule& schedule, Nanos now);

 private:
  const Stats& running_;
  Stats& total_;
  Stats taken_;
  Nanos taken_at_ = 0;
  Nanos next_ = 0;
};

enum class Update : uint8_t { kInsert, kCancel, kReplace };
constexpr std::array<std::string_view, 3> kUpdateNames = {"inserts", "cancels", "replaces"};

// An update's wait is counted if it fell due in the measured seconds, whenever it ended. Its
// acknowledgement is counted if it came in them, so that a backlog cannot pass for throughput.
struct UpdateTally {
  struct OfKind {
    Histogram waits;
    Histogram round_trips;
    uint64_t failed_cas = 0;

    OfKind& operator+=(const OfKind& other);
  };
  struct Moment {
    uint64_t acked = 0;  // A held gateway's too.
    uint64_t errors = 0;
    RoughHistogram waits;

    Moment& operator+=(const Moment& other);
  };
  struct Ending {
    Update kind;
    Nanos due;
    Nanos done;
    bool acked;
    Cost cost;
  };

  void count(const Ending& ending, const Schedule& schedule, const Hold& hold);
  void merge(const UpdateTally& other);
  Histogram waits() const;

  std::array<OfKind, kUpdateNames.size()> kinds;
  std::array<Moment, kMostMoments> timeline;
  uint64_t acked = 0;
  uint64_t acked_while_held = 0;
  uint64_t errors = 0;
  Stats stats;
  // These cover the whole run, its warm-up included.
  std::array<uint64_t, kErrorKinds> answers{};  // By Error.
  uint64_t never_sent = 0;
};

struct WalkTally {
  void merge(const WalkTally& other);

  std::array<uint64_t, kMostMoments> timeline{};  // Entries.
  uint64_t entries = 0;
  uint64_t round_trips = 0;
  uint64_t errors = 0;
  Stats stats;
  uint64_t checked = 0;  // Walks, during the whole run.
};

}  // namespace farlist::floor
