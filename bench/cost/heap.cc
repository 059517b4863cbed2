#include "cost/heap.h"

#include <malloc.h>

#include <cstdlib>
#include <new>

using farlist::meter::heap;

void* operator new(size_t bytes) {
  ++heap.allocations;
  return std::malloc(bytes);
}

void* operator new(size_t bytes, std::align_val_t to) {
  const auto alignment = static_cast<size_t>(to);
  ++heap.allocations;
  return std::aligned_alloc(alignment, (bytes + alignment - 1) & -alignment);
}

void operator delete(void* block) noexcept {
  if (heap.weighs) {
    ++heap.frees;
    heap.bytes_freed += malloc_usable_size(block);
  }
  std::free(block);
}

void operator delete(void* block, size_t) noexcept { operator delete(block); }
void operator delete(void* block, std::align_val_t) noexcept { operator delete(block); }
void operator delete(void* block, size_t, std::align_val_t) noexcept { operator delete(block); }
