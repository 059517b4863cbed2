#include "floor/workers/shared_memory.h"

#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <system_error>
#include <utility>

namespace farlist::floor {
namespace {

constexpr size_t kPageBytes = 4096;
// Each fork copies every mapping, so a thousand processes share a few large ones.
constexpr size_t kMinMappingBytes = size_t{1} << 30;

}  // namespace

void prefault(std::span<const std::byte> memory) {
  const size_t into_page = reinterpret_cast<uintptr_t>(memory.data()) % kPageBytes;
  // An old kernel refuses, and then the faults merely come later.
  madvise(const_cast<std::byte*>(memory.data()) - into_page, memory.size() + into_page,
          MADV_POPULATE_WRITE);
}

Arena::~Arena() {
  for (const std::span<std::byte> mapping : mappings_) munmap(mapping.data(), mapping.size());
}

void* Arena::take(size_t bytes) {
  bytes = (bytes + kPageBytes - 1) / kPageBytes * kPageBytes;
  if (bytes > left_.size()) {
    const size_t size = std::max(bytes, kMinMappingBytes);
    void* const mapped = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                              MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (mapped == MAP_FAILED) {
      throw std::system_error(
          errno, std::generic_category(),
          "no room for the run's records; raise `ulimit -Hv`, or let the kernel overcommit");
    }
    left_ = mappings_.emplace_back(static_cast<std::byte*>(mapped), size);
  }
  return std::exchange(left_, left_.subspan(bytes)).data();
}

}  // namespace farlist::floor
