#include "tracer.h"

#include <unistd.h>

#include <cstring>
#include <fstream>

#include <fmt/format.h>

#include "base/check.h"
#include "farlist/task.h"
#include "stage.h"

extern "C" const char __executable_start[];  // The linker's name for where the program was loaded.

namespace farlist::bench {
namespace {

// Quicker updates that succeed are not written, since they are millions and the tail has none.
constexpr uint32_t kFewestRoundTrips = 6;

// Both g++ and clang begin a frame with the address of the function that resumes it.
uintptr_t code_of(std::coroutine_handle<> frame) {
  uintptr_t address = 0;
  std::memcpy(&address, frame.address(), sizeof(address));
  return address - reinterpret_cast<uintptr_t>(__executable_start);
}

}  // namespace

Tracer::Tracer()
    : file_(std::fopen((stage_folder() / fmt::format("trace.{}", getpid())).c_str(), "ae")) {
  FARLIST_CHECK(file_ != nullptr);
  std::ifstream calls(stage_folder() / "calls");
  for (Code code = 0; calls >> code;) calls_.insert(code);
  fmt::print(file_, "client\n");
}

Tracer::~Tracer() { std::fclose(file_); }

void Tracer::note_reply(TaskFrame task) {
  stack_.clear();
  Trail* trail = nullptr;
  for (TaskFrame frame = task;; frame = frame.outer()) {
    stack_.push_back(code_of(frame.handle()));
    if (calls_.contains(stack_.back())) {
      const auto begin = reinterpret_cast<uintptr_t>(frame.handle().address());
      trail = &trails_[begin];
      trail->frame_end = begin + frame.bytes();
    }
    if (!frame.has_outer()) break;
  }
  if (trail != nullptr) trail->stacks.push_back(number_of(stack_));
}

uint32_t Tracer::number_of(const std::vector<Code>& stack) {
  const auto [known, is_new] = stacks_.try_emplace(stack, stacks_.size());
  if (is_new) fmt::print(file_, "stack {}\n", fmt::join(stack, " "));
  return known->second;
}

void Tracer::count(CallKind kind, Nanos wait, const Cost& cost, std::optional<Error> error) {
  std::vector<uint32_t> stacks;
  const auto in_frame = reinterpret_cast<uintptr_t>(&cost);
  if (auto trail = trails_.upper_bound(in_frame);
      trail != trails_.begin() && in_frame < (--trail)->second.frame_end) {
    stacks = std::move(trails_.extract(trail).mapped().stacks);
  }
  const bool failed = error && error != Error::kAbsent && error != Error::kExists;
  if (!failed && kind != CallKind::kScan && cost.round_trips < kFewestRoundTrips) return;
  const Nanos now = monotonic_now();
  const Nanos began = now - wait;
  if (stage().begins == 0 || began > stage().ends) return;
  if ((failed ? now : began) < stage().traced_from) return;
  fmt::print(file_, "call {} {} {} {} {} {}\n", static_cast<int>(kind),
             failed ? code(*error) : "ok", now - stage().traced_from, wait, cost.round_trips,
             fmt::join(stacks, " "));
}

}  // namespace farlist::bench
