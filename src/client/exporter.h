// An HTTP endpoint for Prometheus.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include <prometheus/metric_family.h>

#include "base/answer.h"
#include "base/time.h"

namespace farlist {

using Metrics = std::vector<prometheus::MetricFamily>;

// Serves /metrics from threads of its own, for as long as it lives. Silent, slow and flooding
// connections do not keep it from answering, and take at most 64 of the process's descriptors.
class Exporter {
 public:
  // `address` is HOST:PORT. `collect` runs on one of those threads. Scrapes that come together may
  // share one call.
  static Answer<Exporter> listen(const std::string& address, std::function<Metrics()> collect);

  Exporter(Exporter&&) noexcept;
  ~Exporter();

  // The one that the system chose, if the address had port 0.
  int port() const;

 private:
  class Server;

  Exporter();

  std::unique_ptr<Server> server_;
};

// Builds one metric, sample by sample.
class Family {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // Adds it to `metrics`, which must not grow while this is in use.
  Family(Metrics& metrics, prometheus::MetricType type, std::string_view name,
         std::string_view help)
      : family_(metrics.emplace_back(
            prometheus::MetricFamily{fmt::format("farlist_{}", name), std::string(help), type})) {}

  void add(uint64_t count, Labels labels = {}) {
    const auto value = static_cast<double>(count);
    family_.metric.push_back({.label = std::move(labels), .counter = {value}, .gauge = {value}});
  }
  void add_seconds(Nanos time) {
    const double value = static_cast<double>(time) / kSecond;
    family_.metric.push_back({.counter = {value}, .gauge = {value}});
  }
  void add(prometheus::ClientMetric::Histogram histogram, Labels labels) {
    family_.metric.push_back({.label = std::move(labels), .histogram = std::move(histogram)});
  }
  void add(prometheus::ClientMetric::Summary summary, Labels labels) {
    family_.metric.push_back({.label = std::move(labels), .summary = std::move(summary)});
  }

 private:
  prometheus::MetricFamily& family_;
};

}  // namespace farlist
