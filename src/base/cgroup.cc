#include "base/cgroup.h"

#include <algorithm>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/files.h"

namespace farlist::cgroup {
namespace {

using std::filesystem::path;

// The folders of this process's groups that may have files of `controller`, from the top down. Some
// may not exist: a container that is told its group's whole path has that group as its top.
std::vector<path> groups_of(const path& root, const std::string& controller) {
  std::vector<path> groups;
  const std::string lines = read_file(root / "proc/self/cgroup").value_or("");
  for (const auto line : absl::StrSplit(lines, '\n')) {
    // NUMBER:CONTROLLERS:PATH, without controllers in version 2.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const std::set<std::string> controllers = absl::StrSplit(fields[1], ',');
    if (!fields[1].empty() && !controllers.contains(controller)) continue;
    groups.push_back(root / "sys/fs/cgroup" / fields[1]);
    for (const path& name : path(fields[2]).relative_path()) groups.push_back(groups.back() / name);
  }
  return groups;
}

// Nothing for "max" and "-1", which say that there is no limit.
std::optional<uint64_t> number_in(const path& file, size_t word = 0) {
  const std::vector<std::string> words = absl::StrSplit(read_file(file).value_or(""), ' ');
  uint64_t number = 0;
  if (word >= words.size() || !absl::SimpleAtoi(words[word], &number)) return std::nullopt;
  return number;
}

template <typename Number>
void tighten(std::optional<Number>& limit, Number other) {
  limit = std::min(limit.value_or(other), other);
}

// Of a list such as "0-3,8".
uint32_t count_cores(const std::string& list) {
  uint32_t count = 0;
  for (const auto range : absl::StrSplit(list, ',')) {
    const std::vector<std::string> ends = absl::StrSplit(range, '-');
    uint32_t first = 0;
    uint32_t last = 0;
    if (absl::SimpleAtoi(ends.front(), &first) && absl::SimpleAtoi(ends.back(), &last)) {
      count += last - first + 1;
    }
  }
  return count;
}

// Not the thread's affinity, since the group's other processes draw on the same quota.
uint32_t cores_of_cpuset(const path& root) {
  uint32_t cores = std::thread::hardware_concurrency();
  for (const path& group : groups_of(root, "cpuset")) {
    for (const char* file : {"cpuset.cpus.effective", "cpuset.effective_cpus"}) {
      if (const uint32_t count = count_cores(read_file(group / file).value_or(""))) cores = count;
    }
  }
  return cores;
}

}  // namespace

std::optional<double> cpu_quota(const path& root) {
  std::optional<double> cores;
  const auto note = [&](std::optional<uint64_t> quota, std::optional<uint64_t> period) {
    if (quota && period) tighten(cores, static_cast<double>(*quota) / static_cast<double>(*period));
  };
  for (const path& group : groups_of(root, "cpu")) {
    note(number_in(group / "cpu.max"), number_in(group / "cpu.max", 1));
    note(number_in(group / "cpu.cfs_quota_us"), number_in(group / "cpu.cfs_period_us"));
  }
  return cores && *cores < cores_of_cpuset(root) ? cores : std::nullopt;
}

std::optional<uint64_t> tasks_left(const path& root) {
  std::optional<uint64_t> left;
  for (const path& group : groups_of(root, "pids")) {
    if (const std::optional<uint64_t> most = number_in(group / "pids.max")) {
      tighten(left, *most - std::min(*most, number_in(group / "pids.current").value_or(0)));
    }
  }
  return left;
}

std::optional<uint64_t> memory_bytes(const path& root) {
  std::optional<uint64_t> bytes;
  for (const path& group : groups_of(root, "memory")) {
    for (const char* file : {"memory.max", "memory.limit_in_bytes"}) {
      if (const std::optional<uint64_t> most = number_in(group / file)) tighten(bytes, *most);
    }
  }
  return bytes;
}

}  // namespace farlist::cgroup
