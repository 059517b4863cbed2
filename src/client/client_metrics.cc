#include "client/client_metrics.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <limits>

#include "base/errors.h"
#include "base/stat_fields.h"
#include "client/exporter.h"

namespace farlist {
namespace {

using prometheus::MetricType;

// In the order of CallKind.
constexpr std::array kCallNames = {"create", "open", "insert",  "cancel", "replace", "find",
                                   "scan",   "take", "resolve", "move",   "batch",   "post"};
// Bucket i holds the waits below 2^i microseconds, and the last one all the rest.
constexpr size_t kBuckets = 24;

// Written by the client's thread alone, and so with plain stores. prometheus-cpp's own histogram
// would have the client take a lock that a paused scrape may hold.
class Count {
 public:
  uint64_t get() const { return value_.load(std::memory_order_relaxed); }
  void set(uint64_t value) { value_.store(value, std::memory_order_relaxed); }
  void add(uint64_t more) { set(get() + more); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

struct Waits {
  void add(Nanos wait) {
    const size_t bucket = std::bit_width(static_cast<uint64_t>(wait / kMicrosecond));
    buckets.at(std::min(bucket, kBuckets - 1)).add(1);
    sum.add(wait);
  }

  prometheus::ClientMetric::Histogram histogram() const {
    prometheus::ClientMetric::Histogram histogram;
    histogram.sample_sum = static_cast<double>(sum.get()) / kSecond;
    for (size_t i = 0; i < kBuckets; ++i) {
      histogram.sample_count += buckets.at(i).get();
      histogram.bucket.push_back(
          {histogram.sample_count, static_cast<double>(kMicrosecond << i) / kSecond});
    }
    histogram.bucket.back().upper_bound = std::numeric_limits<double>::infinity();
    return histogram;
  }

  std::array<Count, kBuckets> buckets;
  Count sum;
};

class ExportingMeter : public Meter {
 public:
  Answer<void> listen(const std::string& address) {
    return Exporter::listen(address, [this] { return collect(); }).map([this](Exporter&& exporter) {
      exporter_.emplace(std::move(exporter));
    });
  }

  void count(CallKind kind, Nanos wait, const Cost& /*cost*/, std::optional<Error> error) override {
    waits_.at(static_cast<size_t>(kind)).add(wait);
    if (error) errors_.at(static_cast<size_t>(*error)).add(1);
  }

  void note(const Stats& stats) override {
    for (size_t i = 0; i < stats_.size(); ++i) stats_[i].set(stats.*kStatFields[i].member);
  }

  void note(NodeId node, const ReplyTimes& replies) override {
    replies_.at(node).total.set(replies.total);
    replies_.at(node).count.set(replies.count);
  }

  void count_gap(Nanos gap) override { gaps_.add(gap); }

 private:
  struct Replies {
    Count total;
    Count count;
  };

  Metrics collect() const {
    Metrics metrics;
    Family waits(metrics, MetricType::Histogram, "client_wait_seconds", "From call to answer");
    for (size_t i = 0; i < waits_.size(); ++i) {
      waits.add(waits_[i].histogram(), {{"call", kCallNames[i]}});
    }
    Family trips(metrics, MetricType::Summary, "client_round_trip_seconds",
                 "From a message to its reply");
    for (size_t node = 0; node < replies_.size(); ++node) {
      const uint64_t count = replies_[node].count.get();
      if (count == 0) continue;
      const double sum = static_cast<double>(replies_[node].total.get()) / kSecond;
      trips.add(prometheus::ClientMetric::Summary{count, sum}, {{"node", std::to_string(node)}});
    }
    Family(metrics, MetricType::Histogram, "client_poll_gap_seconds",
           "From a poll or a wait that left calls open to the next")
        .add(gaps_.histogram(), {});
    Family errors(metrics, MetricType::Counter, "client_errors_total", "Answers other than ok");
    for (size_t i = 0; i < errors_.size(); ++i) {
      errors.add(errors_[i].get(), {{"code", std::string(code(static_cast<Error>(i)))}});
    }
    for (size_t i = 0; i < stats_.size(); ++i) {
      const std::string_view name = kStatFields[i].name;
      const std::string help = fmt::format("Stats::{} in farlist/types.h", name);
      if (name.ends_with("_ns")) {  // Prometheus wants base units.
        const std::string_view stem = name.substr(0, name.rfind('_'));
        Family(metrics, MetricType::Counter, fmt::format("client_{}_seconds_total", stem), help)
            .add_seconds(static_cast<Nanos>(stats_[i].get()));
      } else {
        Family(metrics, MetricType::Counter, fmt::format("client_{}_total", name), help)
            .add(stats_[i].get());
      }
    }
    return metrics;
  }

  std::array<Waits, kCallNames.size()> waits_;
  std::array<Replies, fabric::kMaxNodes> replies_;
  Waits gaps_;
  std::array<Count, kErrorKinds> errors_;
  std::array<Count, kStatFields.size()> stats_;
  std::optional<Exporter> exporter_;  // Last, so that its threads end before the counts go.
};

}  // namespace

Answer<std::unique_ptr<Meter>> export_client_metrics(const std::string& address) {
  auto meter = std::make_unique<ExportingMeter>();
  FARLIST_TRY(meter->listen(address));
  return meter;
}

}  // namespace farlist
