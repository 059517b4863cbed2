#include "farlist/huge_pages.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>

namespace farlist {

void prefer_huge_pages() {
  constexpr int kReservedBytes = 256 << 20;  // Addresses only, until they are used.
  constexpr uintptr_t kPageBytes = 4096;
  const auto heap_end = [] { return static_cast<char*>(sbrk(0)); };
  char* const start = heap_end() - reinterpret_cast<uintptr_t>(heap_end()) % kPageBytes;
  mallopt(M_TOP_PAD, kReservedBytes);
  mallopt(M_MMAP_THRESHOLD, kReservedBytes / 8);
  // Makes the heap grow now, so that there is a range to advise.
  void* volatile grown = std::malloc(kReservedBytes / 16);
  std::free(grown);
  madvise(start, heap_end() - start, MADV_HUGEPAGE);
}

}  // namespace farlist
