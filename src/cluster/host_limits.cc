#include "cluster/host_limits.h"

#include <sys/resource.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <sstream>

#include "directory/files.h"

namespace farlist {
namespace {

constexpr uint64_t kMib = 1 << 20;
constexpr uint64_t kNoLimit = UINT64_MAX;

// What is needed besides the obvious, rounded up.
constexpr uint64_t kSpareFiles = 64;
constexpr uint64_t kSpareThreads = 256;  // Mostly etcd's.
constexpr uint64_t kThreadsPerProcess = 2;
constexpr uint64_t kOverheadPerProcess = 2 * kMib;
constexpr uint64_t kShmForCluster = 8 * kMib;
constexpr uint64_t kShmPerClient = 3 * kMib;
constexpr uint64_t kShmPerNode = 8 << 10;

// The number that follows `label` in one of the kernel's files.
uint64_t number_in(const char* file, std::string_view label, uint64_t otherwise) {
  const std::string text = read_file(file).value_or("");
  const size_t at = text.find(label);
  uint64_t number = 0;
  if (at == std::string::npos) return otherwise;
  return std::istringstream(text.substr(at + label.size())) >> number ? number : otherwise;
}

// Lifts the soft limit to the hard one, and returns it.
uint64_t raise_limit(int resource) {
  rlimit limit{};
  getrlimit(resource, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(resource, &limit);
  getrlimit(resource, &limit);
  return limit.rlim_cur;
}

Answer<void> check_open_files(uint64_t needed) {
  const uint64_t allowed = raise_limit(RLIMIT_NOFILE);
  if (needed <= allowed) return {};
  return failure(
      "each process needs {} open files and may have {}; raise `ulimit -Hn` (nofile in "
      "/etc/security/limits.conf)",
      needed, allowed);
}

Answer<void> check_threads(uint64_t needed) {
  const uint64_t allowed =
      std::min({raise_limit(RLIMIT_NPROC), number_in("/sys/fs/cgroup/pids.max", "", kNoLimit),
                number_in("/proc/sys/kernel/pid_max", "", kNoLimit)});
  if (needed <= allowed) return {};
  return failure(
      "this needs {} threads and may have {}; raise `ulimit -Hu`, kernel.pid_max or the "
      "container's limit on processes",
      needed, allowed);
}

Answer<void> check_memory(uint64_t needed) {
  const uint64_t available = std::min(number_in("/proc/meminfo", "MemAvailable:", kNoLimit) << 10,
                                      number_in("/sys/fs/cgroup/memory.max", "", kNoLimit));
  if (needed <= available) return {};
  return failure(
      "this needs {} MiB of memory and {} are available; use fewer nodes, or less memory "
      "for each",
      needed / kMib, available / kMib);
}

Answer<void> check_shared_memory(uint64_t needed) {
  struct statvfs shm {};
  if (statvfs("/dev/shm", &shm) != 0) return system_failure("cannot use /dev/shm");
  const uint64_t available = shm.f_bavail * shm.f_frsize;
  if (needed <= available) return {};
  return failure(
      "this needs {} MiB in /dev/shm, which has {} free; enlarge it with `mount -o "
      "remount,size=... /dev/shm`, or a container's with --shm-size",
      needed / kMib, available / kMib);
}

}  // namespace

Answer<void> prepare_host(const ClusterSpec& spec) {
  const bool on_tcp = spec.transport == TransportKind::kTcp;
  const uint64_t clients = uint64_t{spec.clients} + spec.janitors;
  const uint64_t processes = spec.nodes + clients;
  const uint64_t shared =
      kShmForCluster + (on_tcp ? 0 : clients * kShmPerClient + spec.nodes * kShmPerNode);

  FARLIST_TRY(
      check_open_files(kSpareFiles + (on_tcp ? std::max<uint64_t>(spec.nodes, clients) : 0)));
  FARLIST_TRY(check_threads(kSpareThreads + processes * kThreadsPerProcess));
  FARLIST_TRY(check_shared_memory(shared));
  return check_memory(spec.nodes * kMib * spec.node_memory_mib() + processes * kOverheadPerProcess +
                      shared);
}

void allow_many_open_files() { raise_limit(RLIMIT_NOFILE); }

}  // namespace farlist
