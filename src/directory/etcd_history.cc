#include "directory/etcd_history.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <random>
#include <tuple>
#include <vector>

#include <absl/strings/str_split.h>

#include "base/decimal.h"
#include "base/no_fork.h"

namespace farlist::etcd {
namespace {

// A trace is never removed, so this bounds their room in etcd, to a few MB.
constexpr uint32_t kTraces = 1 << 16;

uint64_t draw() {
  std::random_device entropy;
  return std::uniform_int_distribution<uint64_t>()(entropy);
}

struct Memory {
  static Memory& get() {
    static auto* const memory = new Memory();  // Never destroyed, since threads may outlive main.
    return *memory;
  }

  Sighting& latest_like(const std::string& url, const Sighting& sighting) {
    const auto [known, is_new] = by_origin.try_emplace(sighting.origin, sighting);
    if (is_new || !origins.contains(url)) origins[url] = sighting.origin;
    return known->second;
  }

  std::mutex mutex;
  std::map<uint64_t, Sighting> by_origin;
  std::map<std::string, uint64_t> origins;  // By URL.
};

}  // namespace

std::string trace_key(uint32_t trace) { return fmt::format("{}trace/{}", kHistoryPrefix, trace); }

std::string trace_value(uint64_t count) { return fmt::format("{:020}", count); }

uint32_t draw_trace() { return draw() % kTraces; }

Answer<Sighting> Sighting::decode(uint64_t etcd_id, std::span<const Stored> head) {
  Sighting sighting{.etcd_id = etcd_id};
  if (head.empty()) return sighting;
  sighting.revision = head.front().revision;
  const std::vector<std::string> fields = absl::StrSplit(head.front().value, '\t');
  if (fields.size() < 4 || !parse_decimal(fields[0], sighting.origin) ||
      !parse_decimal(fields[1], sighting.written_in) || !parse_decimal(fields[2], sighting.trace) ||
      !parse_decimal(fields[3], sighting.count)) {
    return failure("the directory's record {} is damaged", kHeadKey);
  }
  return sighting;
}

std::string Sighting::head() const {
  return fmt::format("{}\t{}\t{}\t{}", origin, written_in, trace, count);
}

Sighting Sighting::followed_by(uint32_t own_trace, uint64_t own_count) const {
  return {.origin = is_empty() ? draw() : origin,
          .written_in = etcd_id,
          .trace = own_trace,
          .count = own_count};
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

Sighting latest_like(const std::string& url, const Sighting& sighting) {
  if (sighting.is_empty()) return sighting;
  const NoFork no_fork;
  Memory& memory = Memory::get();
  const std::scoped_lock lock(memory.mutex);
  return memory.latest_like(url, sighting);
}

// Revisions only order what two stores have read at the same time.
void share(const std::string& url, const Sighting& sighting, const Sighting& before) {
  if (sighting.is_empty()) return;
  const NoFork no_fork;
  Memory& memory = Memory::get();
  const std::scoped_lock lock(memory.mutex);
  Sighting& latest = memory.latest_like(url, sighting);
  if (sighting.etcd_id != latest.etcd_id || sighting.generation() < latest.generation()) return;
  if (latest == before || sighting.revision > latest.revision) latest = sighting;
}

void adopt(const std::string& url, const Sighting& sighting) {
  const NoFork no_fork;
  Memory& memory = Memory::get();
  const std::scoped_lock lock(memory.mutex);
  Sighting& latest = memory.latest_like(url, sighting);
  if (sighting.generation() > latest.generation()) latest = sighting;
}

std::optional<Sighting> recall(const std::string& url) {
  const NoFork no_fork;
  Memory& memory = Memory::get();
  const std::scoped_lock lock(memory.mutex);
  const auto origin = memory.origins.find(url);
  if (origin == memory.origins.end()) return std::nullopt;
  return memory.by_origin[origin->second];
}

}  // namespace farlist::etcd
