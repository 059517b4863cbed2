#include "local/host_limits.h"

#include <sys/resource.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <sstream>

#include "base/cgroup.h"
#include "base/files.h"
#include "fabric/shm/layout.h"

namespace farlist {
namespace {

constexpr uint64_t kMib = 1 << 20;
constexpr uint64_t kNoLimit = UINT64_MAX;

// Overheads, rounded up.
constexpr uint64_t kSpareFiles = 64;
constexpr uint64_t kSpareThreads = 32;
constexpr uint64_t kEtcdThreads = 224;
constexpr uint64_t kThreadsPerProcess = 2;
constexpr uint64_t kOverheadPerProcess = 2 * kMib;
constexpr uint64_t kShmForCluster = 8 * kMib;
constexpr uint64_t kShmPerClient = 3 * kMib;
constexpr uint64_t kShmPerNode = 8 << 10;
// Files in /dev/shm are mostly holes, which take no memory but count as file size and as addresses.
constexpr uint64_t kSparseForCluster = kMib * 8192;  // A process may map the directory often.

// The number that follows `label` in one of the kernel's files.
uint64_t number_in(const char* file, std::string_view label, uint64_t otherwise) {
  const std::string text = read_file(file).value_or("");
  const size_t at = text.find(label);
  uint64_t number = 0;
  if (at == std::string::npos) return otherwise;
  return std::istringstream(text.substr(at + label.size())) >> number ? number : otherwise;
}

// `flag` is the one by which the shell's ulimit knows the resource.
Answer<void> check_limit(int resource, char flag, uint64_t needed, std::string_view what) {
  rlimit limit{};
  getrlimit(resource, &limit);
  if (needed <= limit.rlim_cur) return {};
  return failure(
      "this needs {} {} and may have {}; raise `ulimit -H{}`, in /etc/security/limits.conf", needed,
      what, limit.rlim_cur, flag);
}

Answer<void> check_threads(uint64_t needed) {
  FARLIST_TRY(check_limit(RLIMIT_NPROC, 'u', needed, "threads"));
  const uint64_t left = std::min(cgroup::tasks_left().value_or(kNoLimit),
                                 number_in("/proc/sys/kernel/pid_max", "", kNoLimit));
  if (needed <= left) return {};
  return failure(
      "this needs {} threads and {} are left; raise kernel.pid_max, systemd's TasksMax or "
      "the container's limit on processes",
      needed, left);
}

// On TCP a node has a connection from each client, and a client one to each node.
Answer<void> check_open_files(TransportKind transport, uint64_t peers) {
  const uint64_t connections = transport == TransportKind::kTcp ? peers : 0;
  return check_limit(RLIMIT_NOFILE, 'n', kSpareFiles + connections, "open files in each process");
}

Answer<void> check_memory(uint64_t needed) {
  const uint64_t available = std::min(number_in("/proc/meminfo", "MemAvailable:", kNoLimit) << 10,
                                      cgroup::memory_bytes().value_or(kNoLimit));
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

void raise_limits() {
  for (const int resource : {RLIMIT_NOFILE, RLIMIT_NPROC, RLIMIT_FSIZE, RLIMIT_AS}) {
    rlimit limit{};
    getrlimit(resource, &limit);
    limit.rlim_cur = limit.rlim_max;
    setrlimit(resource, &limit);
  }
}

Answer<void> check_host(const ClusterSpec& spec) {
  const uint64_t clients = uint64_t{spec.clients} + spec.janitors;
  const uint64_t processes = spec.nodes + clients;
  const uint64_t etcd_threads = spec.directory == DirectoryKind::kEtcd ? kEtcdThreads : 0;
  const uint64_t node_bytes = spec.node_memory_mib() * kMib;
  uint64_t shared = kShmForCluster;
  uint64_t sparse = kSparseForCluster;
  uint64_t mapped = kSparseForCluster + node_bytes;
  if (spec.transport == TransportKind::kShm) {
    sparse += fabric::shm::segment_bytes_with(spec.nodes);
    mapped += fabric::shm::kLeastSegmentBytes + fabric::shm::kBytesOfARun;
    shared += clients * kShmPerClient + spec.nodes * kShmPerNode;
  }
  FARLIST_TRY(check_open_files(spec.transport, std::max<uint64_t>(spec.nodes, clients)));
  FARLIST_TRY(check_threads(kSpareThreads + etcd_threads + processes * kThreadsPerProcess));
  FARLIST_TRY(check_limit(RLIMIT_FSIZE, 'f', sparse, "bytes in a sparse file"));
  FARLIST_TRY(check_limit(RLIMIT_AS, 'v', mapped, "bytes of addresses"));
  FARLIST_TRY(check_shared_memory(shared));
  return check_memory(spec.nodes * node_bytes + processes * kOverheadPerProcess + shared);
}

// Shared memory is left out, since a client may get what an earlier one had.
Answer<void> check_host_for_clients(uint64_t clients, TransportKind transport, uint64_t nodes) {
  FARLIST_TRY(check_open_files(transport, nodes));
  return check_threads(kSpareThreads + clients * kThreadsPerProcess);
}

}  // namespace farlist
