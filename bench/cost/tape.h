// A *tape* holds all that one gateway was told, so that its run can be repeated without the rest.
// It is a series of arrays, each after its length: the placements, the lists, and then the turns.
#pragma once

#include <unistd.h>

#include <cstdio>
#include <span>
#include <vector>

#include "base/check.h"

namespace farlist::meter {

template <typename T>
void write_to_tape(std::FILE* tape, std::span<const T> items) {
  const uint64_t count = items.size();
  std::fwrite(&count, sizeof count, 1, tape);
  std::fwrite(items.data(), sizeof(T), count, tape);
}

// The tape is the standard input. It has no buffer, which would count in instructions and misses.
inline void read_from_tape(void* target, size_t bytes) {
  for (ssize_t got = 0; bytes != 0; bytes -= got, target = static_cast<char*>(target) + got) {
    got = read(STDIN_FILENO, target, bytes);
    FARLIST_CHECK(got > 0);
  }
}

// Returns the length of the array. `items` never shrinks, so that it is seldom cleared.
template <typename T>
size_t read_from_tape(std::vector<T>& items) {
  uint64_t count = 0;
  read_from_tape(&count, sizeof count);
  if (items.size() < count) items.resize(count);
  read_from_tape(items.data(), count * sizeof(T));
  return count;
}

}  // namespace farlist::meter
