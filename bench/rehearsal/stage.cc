#include "stage.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace farlist::bench {
namespace {

[[noreturn]] void refuse() {
  std::fputs("This program has no stage. Run it through bench/rehearse.py.\n", stderr);
  std::_Exit(2);
}

const Stage* map_stage() {
  const int file = open((stage_folder() / "stage").c_str(), O_RDONLY | O_CLOEXEC);
  void* const mapped = mmap(nullptr, sizeof(Stage), PROT_READ, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) refuse();
  close(file);
  return static_cast<const Stage*>(mapped);
}

// After the act the clock runs at its usual speed again, and stays behind by what it has lost.
Nanos on_stage(Nanos real) {
  const Stage& stage = bench::stage();
  const Nanos begins = stage.begins;
  if (begins == 0 || real < begins) return real;
  const Nanos slowed = begins + (real - begins) / stage.slowdown;
  return slowed < stage.ends ? slowed : real - (stage.ends - begins) * (stage.slowdown - 1);
}

}  // namespace

const std::filesystem::path& stage_folder() {
  const char* const variable = std::getenv("FARLIST_STAGE");
  if (variable == nullptr) refuse();
  static const std::filesystem::path folder = variable;
  return folder;
}

const Stage& stage() {
  static const Stage* const mapped = map_stage();
  return *mapped;
}

// The linker sends the program's own calls of clock_gettime here (its option --wrap). Shared
// libraries and the kernel keep the real clock, so a sleep may end early, and never ends late.
extern "C" int __real_clock_gettime(clockid_t clock, timespec* time);
extern "C" int __wrap_clock_gettime(clockid_t clock, timespec* time) {
  const int status = __real_clock_gettime(clock, time);
  if (status != 0 || clock != CLOCK_MONOTONIC) return status;
  const Nanos now = on_stage(time->tv_sec * kSecond + time->tv_nsec);
  *time = {.tv_sec = now / kSecond, .tv_nsec = now % kSecond};
  return 0;
}

}  // namespace farlist::bench
