// Finds out where a call's round trips go, with no help from the code that makes them.
//
// A reply wakes the coroutine that waited for it. Each coroutine's frame names the one that waits
// for it in turn, and begins with the address of its code. So a woken task can be unwound, as a
// profiler unwinds a thread, up to the frame of the public call that it serves. The stack that is
// found says what the round trip was for. bench/rehearse.py turns the addresses into names.
#pragma once

#include <coroutine>
#include <cstdio>
#include <map>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/meter.h"
#include "runtime/scheduler.h"

namespace farlist::bench {

// Writes the file `trace.PID` in the stage's folder, with three kinds of lines:
//
//   client                                              what follows is of a new client
//   stack ADDRESS...                                    innermost first; numbered from 0
//   call KIND OUTCOME ENDED WAIT ROUND_TRIPS STACK...   a stack's number for each reply
class Tracer final : public Meter {
 public:
  Tracer();
  Tracer(const Tracer&) = delete;
  ~Tracer() override;

  // `task` has just been woken by the last reply of a round trip.
  void note_reply(TaskFrame task);
  void count(CallKind kind, Nanos wait, const Cost& cost, std::optional<Error> error) override;
  void note(const Stats& /*stats*/) override {}

 private:
  using Code = uintptr_t;  // An address in the program's file.
  // The round trips of one unfinished call.
  struct Trail {
    uintptr_t frame_end = 0;
    std::vector<uint32_t> stacks;
  };

  uint32_t number_of(const std::vector<Code>& stack);

  absl::flat_hash_set<Code> calls_;  // The coroutines that are public calls.
  absl::flat_hash_map<std::vector<Code>, uint32_t> stacks_;
  std::map<uintptr_t, Trail> trails_;  // By where the call's frame begins.
  std::vector<Code> stack_;
  std::FILE* file_;
};

}  // namespace farlist::bench
