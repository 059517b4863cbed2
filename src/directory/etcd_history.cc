#include "directory/etcd_history.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include <absl/strings/str_split.h>

#include "base/decimal.h"
#include "base/no_fork.h"

namespace farlist::etcd {

std::string trace_key(uint32_t trace) { return fmt::format("{}trace/{}", kHistoryPrefix, trace); }

std::string trace_value(uint64_t count) { return fmt::format("{:020}", count); }

Answer<Sighting> Sighting::decode(uint64_t etcd_id, std::span<const Stored> head) {
  Sighting sighting{.etcd_id = etcd_id};
  if (head.empty()) return sighting;
  sighting.revision = head.front().revision;
  sighting.version = head.front().version;
  const std::vector<std::string> fields = absl::StrSplit(head.front().value, '\t');
  if (fields.size() < 4 || !parse_decimal(fields[0], sighting.origin) ||
      !parse_decimal(fields[1], sighting.written_in) || !parse_decimal(fields[2], sighting.trace) ||
      !parse_decimal(fields[3], sighting.count) ||
      (fields.size() > 4 && !parse_decimal(fields[4], sighting.least_version))) {
    return failure("the directory's record {} is damaged", kHeadKey);
  }
  return sighting;
}

std::string Sighting::head() const {
  return fmt::format("{}\t{}\t{}\t{}\t{}", origin, written_in, trace, count, least_version);
}

Sighting Sighting::followed_by(uint32_t own_trace, uint64_t own_count, uint64_t new_origin) const {
  const bool is_fresh = is_empty() || generation_of(own_count) != generation();
  return {.origin = is_empty() ? new_origin : origin,
          .written_in = is_fresh ? etcd_id : written_in,
          .trace = own_trace,
          .count = own_count,
          .least_version = is_fresh && !is_native() ? 1 : least_version + 1};  // J4
}

uint64_t next_count(uint64_t own, const Sighting& seen, const Record& first) {
  uint64_t generation = 0;
  if (first.key == kGenerationKey && parse_decimal(first.value, generation)) {
    return first_count_of(generation) + 1;
  }
  return std::max(generation_of(own) == seen.generation() ? own : 0, seen.count) + 1;
}

std::optional<size_t> choose(std::span<const Sighting> answers, size_t members) {
  const auto votes = [&](const Sighting& one) -> size_t {
    return std::ranges::count(answers, one.etcd_id, &Sighting::etcd_id);
  };
  const auto best = std::ranges::max_element(answers, {}, [&](const Sighting& one) {
    return std::tuple(one.is_native(), votes(one), one.revision);
  });
  if (best == answers.end() || (!best->is_native() && 2 * votes(*best) < members)) {
    return std::nullopt;
  }
  return best - answers.begin();
}

Sightings& Sightings::of_this_process() {
  const NoFork no_fork;
  static auto* const own = new Sightings();  // Never destroyed, since threads may outlive main.
  return *own;
}

Sightings::Sightings(const Sightings& other) {
  const std::scoped_lock lock(other.mutex_);
  by_origin_ = other.by_origin_;
  origins_ = other.origins_;
  clusters_ = other.clusters_;
  allows_turns_ = other.allows_turns_;
  counted_ = other.counted_;
  last_turn_ = other.last_turn_;
}

Sighting& Sightings::entry_for(const std::string& url, const Sighting& sighting) {
  const auto [known, is_new] = by_origin_.try_emplace(sighting.origin, sighting);
  if (is_new || !origins_.contains(url)) origins_[url] = sighting.origin;
  return known->second;
}

Sighting Sightings::latest_like(const std::string& url, const Sighting& sighting) {
  if (sighting.is_empty()) return sighting;
  const NoFork no_fork;
  const std::scoped_lock lock(mutex_);
  return entry_for(url, sighting);
}

// Revisions only order what two stores have read at the same time.
void Sightings::share(const std::string& url, const Sighting& sighting, const Sighting& before) {
  if (sighting.is_empty()) return;
  const NoFork no_fork;
  const std::scoped_lock lock(mutex_);
  Sighting& latest = entry_for(url, sighting);
  if (sighting.etcd_id != latest.etcd_id || sighting.generation() < latest.generation()) return;
  if (latest == before || sighting.revision > latest.revision) latest = sighting;
}

void Sightings::adopt(const std::string& url, const Sighting& sighting) {
  const NoFork no_fork;
  const std::scoped_lock lock(mutex_);
  Sighting& latest = entry_for(url, sighting);
  if (sighting.generation() > latest.generation()) latest = sighting;
}

std::optional<Sighting> Sightings::recall(const std::string& url) {
  const NoFork no_fork;
  const std::scoped_lock lock(mutex_);
  const auto origin = origins_.find(url);
  if (origin == origins_.end()) return std::nullopt;
  return by_origin_[origin->second];
}

void Sightings::note_cluster(uint64_t origin, uint64_t cluster) {
  const NoFork no_fork;
  const std::scoped_lock lock(mutex_);
  if (cluster != 0) clusters_[origin] = cluster;
}

uint64_t Sightings::cluster_of(uint64_t origin) {
  const NoFork no_fork;
  const std::scoped_lock lock(mutex_);
  const auto known = clusters_.find(origin);
  return known == clusters_.end() ? 0 : known->second;
}

void Sightings::allow_turns() {
  const NoFork no_fork;
  const std::scoped_lock lock(mutex_);
  allows_turns_ = true;
}

void Sightings::note_counted(const Sighting& write) {
  const NoFork no_fork;
  const std::scoped_lock lock(mutex_);
  const auto age = [](const Sighting& one) { return std::pair(one.generation(), one.revision); };
  if (write.origin != counted_.origin || age(write) > age(counted_)) counted_ = write;
}

std::optional<Sighting> Sightings::owed_in_a_turn_from(const Sighting& latest) {
  const NoFork no_fork;
  const std::scoped_lock lock(mutex_);
  const bool is_alike =
      counted_.origin == latest.origin && counted_.generation() == latest.generation();
  if (!allows_turns_ || counted_.is_empty() || !is_alike) return std::nullopt;
  return counted_;
}

void Sightings::turn_to(const Sighting& sighting) {
  const NoFork no_fork;
  const std::scoped_lock lock(mutex_);
  Sighting& latest = by_origin_[sighting.origin];
  if (latest.generation() > sighting.generation()) return;
  latest = sighting;
  last_turn_ = {last_turn_.number + 1, sighting};
}

Sightings::Turn Sightings::last_turn() {
  const NoFork no_fork;
  const std::scoped_lock lock(mutex_);
  return last_turn_;
}

}  // namespace farlist::etcd
