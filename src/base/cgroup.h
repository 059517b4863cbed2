// What this process's control groups allow it. A container or a systemd unit sets such limits.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace farlist::cgroup {

// Each gives the tightest limit of the process's own group and of those above it, in version 1 or
// 2, and nothing if there is none. They may wait for a lock of the kernel's, so keep them off the
// data path. `root` is where /proc and /sys are.

// In cores. A quota that covers all the cores of the group's cpuset never binds, and is none.
std::optional<double> cpu_quota(const std::filesystem::path& root = "/");
std::optional<uint64_t> tasks_left(const std::filesystem::path& root = "/");
std::optional<uint64_t> memory_bytes(const std::filesystem::path& root = "/");

}  // namespace farlist::cgroup
