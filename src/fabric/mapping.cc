#include "fabric/mapping.h"

#include <sys/mman.h>

#include <cstdint>

namespace farlist::fabric {
namespace {

constexpr int kReadWrite = PROT_READ | PROT_WRITE;

}  // namespace

void Mapping::Unmap::operator()(std::byte* start) const { munmap(start, bytes); }

Answer<Mapping> Mapping::reserve(size_t bytes) {
  const size_t padded = bytes + kHugePageBytes;
  void* start = mmap(nullptr, padded, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) return system_failure("cannot reserve addresses (see ulimit -v)");
  Mapping mapping;
  mapping.reserved_ = {static_cast<std::byte*>(start), Unmap{padded}};
  mapping.data_ = mapping.reserved_.get() + -reinterpret_cast<uintptr_t>(start) % kHugePageBytes;
  return mapping;
}

Answer<Mapping> Mapping::anonymous(size_t bytes) {
  Answer<Mapping> mapping = reserve(bytes);
  if (!mapping) return mapping;
  std::byte* data = mapping->data();
  if (mprotect(data, bytes, kReadWrite) != 0) {
    return system_failure("cannot allocate {} MiB", bytes >> 20);
  }
  madvise(data, bytes, MADV_HUGEPAGE);  // Without them it is only slower.
  for (size_t at = 0; at < bytes; at += kSmallPageBytes) data[at] = std::byte{0};
  return mapping;
}

Answer<Mapping> Mapping::of_file(int fd, size_t offset, size_t bytes) {
  Answer<Mapping> mapping = reserve(bytes);
  if (!mapping) return mapping;
  const auto start = static_cast<off_t>(offset);
  // After mlockall(MCL_FUTURE) the kernel would fill in every hole, so it is unlocked first.
  if (mmap(mapping->data(), bytes, PROT_NONE, MAP_SHARED | MAP_FIXED, fd, start) == MAP_FAILED) {
    return system_failure("cannot map shared memory");
  }
  munlock(mapping->data(), bytes);
  if (mprotect(mapping->data(), bytes, kReadWrite) != 0) {
    return system_failure("cannot map shared memory");
  }
  madvise(mapping->data(), bytes, MADV_DONTDUMP);  // A core dump would fill in every hole.
  return mapping;
}

}  // namespace farlist::fabric
