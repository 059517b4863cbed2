// The meter's own `operator new` and `operator delete`, which count.
#pragma once

#include <cstdint>

namespace farlist::meter {

struct HeapCounts {
  uint64_t allocations = 0;
  // What is freed is counted only on demand, since that costs instructions.
  bool weighs = false;
  uint64_t frees = 0;
  uint64_t bytes_freed = 0;
};
inline HeapCounts heap;

}  // namespace farlist::meter
