// Which cores a floor's processes run on, when they far outnumber the cores. Left alone, Linux
// piles fifty of them on one core and leaves one on the next; journal/crowded-cores.md has the
// figures.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <vector>

#include "base/random.h"

namespace farlist::floor {

class Seating {
 public:
  enum Role : uint8_t { kNode, kGateway, kChecker, kRoles };

  Seating() = default;  // Assigns no seats.
  // Divides the cores that this process may use among so many processes of each role.
  explicit Seating(const std::array<size_t, kRoles>& processes);

  // Binds all threads of a process to its core, if seats are assigned at all. Failure is harmless.
  void seat(Role role, size_t index, pid_t process) const;
  // Binds the calling thread to any of its role's cores. Some cores are slower than others.
  void move_self(Role role, Random& random) const;

 private:
  std::array<std::vector<int>, kRoles> cores_;
};

}  // namespace farlist::floor
