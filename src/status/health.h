// The one judgement of a cluster, which `status --health` and the metrics share.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "directory/etcd_survey.h"
#include "status/status.h"

namespace farlist {

// All that is judged.
struct Vitals {
  Answer<ClusterStatus> cluster;  // Its janitors include those of `up`.
  std::optional<EtcdStatus> etcd;

  // Any other reason why the cluster could not be read may be the caller's: a name or a secret.
  bool lacks_etcd() const { return etcd && etcd->is_down(); }

  // Fails only if `cluster` is no address of a cluster. With a `limit`, whatever has not answered
  // by then counts as silent, and is left to a thread of its own.
  static Answer<Vitals> take(const std::string& cluster, const std::string& secret_file,
                             StatusDepth depth, std::optional<Nanos> limit = std::nullopt);
};

enum class Health : uint8_t {
  kHealthy,
  kAtRisk,   // Calls are served and every entry has two copies, but a reserve is used up.
  kFailing,  // Calls fail, or the next failure can lose entries.
};

constexpr std::string_view name_of(Health health) {
  constexpr std::array<std::string_view, 3> kNames = {"healthy", "at_risk", "failing"};
  return kNames.at(static_cast<size_t>(health));
}

struct Problem {
  Health level = Health::kAtRisk;
  std::string_view code;  // For programs. docs/monitoring.md lists them.
  std::string text;
};

// The worst come first. It is pure.
std::vector<Problem> find_problems(const Vitals& vitals);

inline Health health_of(const std::vector<Problem>& problems) {
  return problems.empty() ? Health::kHealthy : problems.front().level;
}

// As in 2027-01-04T23:12:07Z.
std::string format_time(UnixTime time);

}  // namespace farlist
