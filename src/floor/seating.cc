#include "floor/seating.h"

#include <sched.h>

#include <algorithm>
#include <filesystem>
#include <string>

namespace farlist::floor {
namespace {

constexpr size_t kFewestCores = 8;
constexpr size_t kNodesThatCrowdACore = 2;

std::vector<int> allowed_cores() {
  cpu_set_t set;
  std::vector<int> cores;
  if (sched_getaffinity(0, sizeof set, &set) != 0) return cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

}  // namespace

// Every update waits for several nodes, so they share no core with a client, whose turns are long.
Seating::Seating(const std::array<size_t, kRoles>& processes) {
  std::vector<int> cores = allowed_cores();
  if (cores.size() < kFewestCores || processes[kNode] < kNodesThatCrowdACore * cores.size()) return;
  const auto give = [&](Role role, size_t most) {
    const size_t count = std::min(processes[role], most);
    cores_[role].assign(cores.end() - static_cast<ptrdiff_t>(count), cores.end());
    cores.resize(cores.size() - count);
  };
  const size_t total = cores.size();
  give(kNode, total * 11 / 32);
  give(kChecker, total / 8);
  give(kGateway, cores.size() - 1);  // One is left for the janitors, and all else.
}

void Seating::seat(Role role, size_t index, pid_t process) const {
  if (cores_[role].empty()) return;
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(cores_[role][index % cores_[role].size()], &set);
  std::error_code gone;
  for (const auto& thread :
       std::filesystem::directory_iterator("/proc/" + std::to_string(process) + "/task", gone)) {
    sched_setaffinity(std::stoi(thread.path().filename()), sizeof set, &set);
  }
}

}  // namespace farlist::floor
