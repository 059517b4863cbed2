// What all the processes of one rehearsal share. bench/rehearse.py keeps it in the folder that the
// environment variable FARLIST_STAGE names.
#pragma once

#include <atomic>
#include <filesystem>

#include "base/time.h"

namespace farlist::bench {

// The file `stage`, which the script writes and every process maps. The *act* is the time in which
// the floor trades. Only then is the network slow, and only then does the clock run slowly, so that
// a few cores do the work of many. All times are on that clock.
struct Stage {
  std::atomic<Nanos> begins;  // The act. Zero until the script knows, which it writes last.
  Nanos ends;
  Nanos traced_from;  // Calls that begin earlier belong to the warm-up, unless they fail later.
  int64_t slowdown;
  Nanos delay;
  Nanos jitter;
};

const std::filesystem::path& stage_folder();
const Stage& stage();

}  // namespace farlist::bench
