// The counters of a run. Each process keeps its own in shared memory, and the parent adds them up.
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
constexpr size_t kMaxTimelineRows = 240;

// When a run's phases begin, on this machine's monotonic clock.
struct Schedule {
  static Schedule of(Nanos start, Nanos warmup, Nanos measured);

  bool measures(Nanos time) const { return time >= from && time < until; }
  size_t row_of(Nanos time) const {
    return std::min<size_t>((time - from) / row_width, kMaxTimelineRows - 1);
  }

  Nanos start = 0;  // When trading starts, with the warm-up.
  Nanos from = 0;   // The measured seconds run from here to `until`.
  Nanos until = 0;
  Nanos row_width = 0;  // The time that one row of the timeline covers.
};

// The time during which a process's own waits are left out of the report: while a fault is injected
// into it, and for as long again afterwards. The process that injects faults writes it.
class FaultWindow {
 public:
  // A fault that begins inside the window of an earlier one extends that window.
  void begin(Nanos now) {
    earlier_until_ = until_.exchange(kNever);
    if (now > earlier_until_) from_ = now;
    began_at_ = now;
  }
  void end(Nanos now) { until_ = std::max(earlier_until_, now + (now - began_at_)); }

  bool covers(Nanos due, Nanos done) const { return done >= from_ && due <= until_; }

 private:
  std::atomic<Nanos> from_ = kNever;
  std::atomic<Nanos> until_ = 0;
  Nanos earlier_until_ = 0;
  Nanos began_at_ = 0;
};

// Adds to `total` what a client does during the measured seconds. It does so as the run goes,
// so that little is lost if the process is killed.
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

// A fill is a cancel of a list's first entry, and is counted among the cancels too. The last two
// are counted among both: a fill that has found its entry gone, and one that was made by `take`.
enum class Update : uint8_t { kInsert, kCancel, kReplace, kFill, kOutraced, kTake };
constexpr std::array<std::string_view, 6> kUpdateNames = {"inserts", "cancels",  "replaces",
                                                          "fills",   "outraced", "takes"};

// The lists are filled with resting orders before the warm-up.
enum class Phase : uint8_t { kFilling, kWarmup, kMeasured };
constexpr std::array<std::string_view, 3> kPhaseNames = {"filling", "warmup", "measured"};

// An update's wait is counted if it fell due in the measured seconds, whenever it ended. Its
// acknowledgement is counted if it came in them, so that a backlog cannot pass for throughput.
struct UpdateCounters {
  struct FinishedUpdate {
    Update kind;
    Nanos due;
    Nanos done;
    bool acked;
    Cost cost;
  };
  struct OfKind {
    Histogram waits;
    uint64_t failed_cas = 0;  // Shares a cache line with the first fields of `round_trips`.
    Nanos acked_waits = 0;    // Their sum.
    Histogram round_trips;

    void count(const FinishedUpdate& update, Nanos wait);
    OfKind& operator+=(const OfKind& other);
  };
  struct TimelineRow {
    uint64_t acked = 0;  // Includes updates inside a fault window.
    uint64_t errors = 0;
    RoughHistogram waits;

    TimelineRow& operator+=(const TimelineRow& other);
  };

  void count(const FinishedUpdate& update, const Schedule& schedule,
             const FaultWindow& fault_window);
  // A resting order that fails is sent again, so each try counts.
  void count_failure(Phase phase, Update kind);
  void merge(const UpdateCounters& other);
  OfKind all_kinds() const;
  Histogram waits() const { return all_kinds().waits; }
  uint64_t all_acked() const { return acked + acked_in_fault_window; }

  uint64_t acked = 0;
  uint64_t acked_in_fault_window = 0;
  uint64_t errors = 0;
  Stats stats;
  // These cover the whole run, its warm-up included.
  std::array<uint64_t, kErrorKinds> answers{};  // By Error.
  uint64_t never_sent = 0;
  // By Phase, and then by Update. Like `errors`, they leave out fault windows.
  std::array<std::array<uint64_t, kUpdateNames.size()>, kPhaseNames.size()> failures{};

  // The large arrays come last, so that the fields above share a page with the worker's state.
  std::array<OfKind, kUpdateNames.size()> kinds;
  std::array<TimelineRow, kMaxTimelineRows> timeline;
};

struct FinishedWalk {
  Nanos due;
  Nanos began;
  Nanos done;
  bool succeeded;
};

struct WalkCounters {
  // Counts the wait of a walk that began in the measured seconds.
  void count(const FinishedWalk& walk, const Schedule& schedule, const FaultWindow& fault_window);
  void merge(const WalkCounters& other);

  std::array<uint64_t, kMaxTimelineRows> timeline{};  // Entries.
  uint64_t entries = 0;
  uint64_t round_trips = 0;
  uint64_t errors = 0;
  Stats stats;
  Histogram waits;       // From when a walk was due to its end.
  Histogram durations;   // From its start to its end.
  uint64_t checked = 0;  // Walks, during the whole run.
};

}  // namespace farlist::floor
