// Prefetching. A cache miss that stalls the core costs about fifteen times as much as one of many
// that are prefetched together. journal/crowded-cores.md has the figures.
#pragma once

#include <cstddef>
#include <cstdint>

namespace farlist {

constexpr size_t kLineBytes = 64;

// Use these and not the builtin. To g++ a prefetch has no effect, so it drops every call of a
// function that does nothing else. The empty `asm` counts as an effect.
inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

inline void prefetch(const void* start, size_t bytes) {
  const auto* const first = static_cast<const char*>(start);
  bytes += reinterpret_cast<uintptr_t>(start) % kLineBytes;
  for (size_t at = 0; at < bytes; at += kLineBytes) prefetch_line(first + at);
}

// Prefetches cache lines that this core is about to write. Each arrives with ownership, so taking
// it from another core needs one transfer and not two.
inline void prefetch_to_write(const void* start, size_t bytes = 1) {
  for (size_t at = 0; at < bytes; at += kLineBytes) {
    const char* const line = static_cast<const char*>(start) + at;
#if defined(__x86_64__)
    asm("prefetchw %0" : : "m"(*line));  // The builtin needs -mprfchw.
#else
    __builtin_prefetch(line, 1);
    asm volatile("");
#endif
  }
}

}  // namespace farlist
