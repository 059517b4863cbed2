#pragma once

#include <cstdio>
#include <cstdlib>

namespace farlist {

[[noreturn, gnu::cold, gnu::noinline]] inline void check_failed(const char* condition,
                                                                const char* file, int line) {
  std::fprintf(stderr, "farlist bug at %s:%d: %s\n", file, line, condition);
  std::abort();
}

}  // namespace farlist

// The same as FARLIST_CHECK below, for checks that are too dear for a release build.
// They find a broken invariant where it breaks. Build the `debug`, `asan` or `tsan` preset to turn
// them on when hunting a bug. Their cost was not measured, and no journal entry is about them.
#ifdef NDEBUG
#define FARLIST_DEBUG_CHECK(condition) void(sizeof(!(condition)))
#else
#define FARLIST_DEBUG_CHECK(condition) FARLIST_CHECK(condition)
#endif

// For our own bugs only, and on in every build. A dead machine or bad input is not a bug.
#define FARLIST_CHECK(condition)               \
  (__builtin_expect(!!(condition), 1) ? void() \
                                      : farlist::check_failed(#condition, __FILE__, __LINE__))
