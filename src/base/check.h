#pragma once

#include <cstdio>
#include <cstdlib>

namespace farlist {

[[noreturn]] inline void check_failed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "farlist bug at %s:%d: %s\n", file, line, condition);
  std::abort();
}

}  // namespace farlist

// For our own bugs only, and on in every build. A dead machine or bad input is not a bug.
#define FARLIST_CHECK(condition)               \
  (__builtin_expect(!!(condition), 1) ? void() \
                                      : farlist::check_failed(#condition, __FILE__, __LINE__))
