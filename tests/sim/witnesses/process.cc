#include "sim/witnesses/process.h"

#include <utility>
#include <vector>

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#endif
#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>
#endif

namespace farlist::witnesses {
namespace {

constexpr size_t kStackBytes = size_t{256} << 10;

struct Cancelled {};

// The stack on which the timeline runs.
struct MainStack {
  ucontext_t context{};
  const void* bottom = nullptr;
  size_t bytes = 0;
  void* for_tsan = nullptr;
};

thread_local MainStack main_stack;
thread_local Fiber* current_fiber = nullptr;
thread_local std::vector<std::unique_ptr<std::byte[]>> spare_stacks;

}  // namespace

Process::Process(const Process& original, Host host)
    : timeline_(original.timeline_),
      host_(host),
      state_(State::kFrozen),
      set_to_(original.now()),
      percent_(original.percent_),
      sightings_(original.sightings_) {}

Nanos Process::now() const {
  return set_to_ + (state_ == State::kFrozen ? 0 : (timeline_.now() - set_at_) * percent_ / 100);
}

void Process::become(State state) {
  if (is_dead()) return;
  set_clock_rate(percent_);
  state_ = state;
}

void Process::set_clock_rate(int percent) {
  set_to_ = now();
  set_at_ = timeline_.now();
  percent_ = percent;
}

bool Process::holds_up(sim::Actor& actor) const {
  if (is_running()) return false;
  const Nanos delay = timeline_.dice().between(kMillisecond, 100 * kMillisecond);
  if (!is_dead()) timeline_.wake(actor, timeline_.now() + delay);
  return true;
}

Fiber* Fiber::current() { return current_fiber; }

void Fiber::wait(Nanos limit) {
  Fiber& self = *current_fiber;
  Timeline& timeline = self.process_.timeline();
  timeline.wake(self, timeline.now() + limit);
  self.suspend();
  if (self.is_cancelled_) throw Cancelled();
}

void Fiber::sleep(Nanos span) {
  const Timeline& timeline = current_fiber->process_.timeline();
  for (const Nanos until = timeline.now() + span; timeline.now() < until;) {
    wait(until - timeline.now());
  }
}

Fiber::Fiber(Process& process, std::function<void()> body)
    : process_(process), body_(std::move(body)) {
  process.timeline().wake(*this, 0);
}

Fiber::~Fiber() {
  is_cancelled_ = true;
  if (stack_) resume();
}

void Fiber::act() {
  if (has_finished_ || process_.holds_up(*this)) return;
  if (!stack_) {
    if (spare_stacks.empty()) spare_stacks.emplace_back(new std::byte[kStackBytes]);
    stack_ = std::move(spare_stacks.back());
    spare_stacks.pop_back();
    getcontext(&own_);
    own_.uc_stack = {.ss_sp = stack_.get(), .ss_size = kStackBytes};
    makecontext(&own_, enter, 0);
#ifdef __SANITIZE_ADDRESS__
    __asan_unpoison_memory_region(stack_.get(), kStackBytes);
    own_.uc_stack = {};  // Or the sanitizer would clear the stack's poison at every switch.
#endif
#ifdef __SANITIZE_THREAD__
    for_tsan_ = __tsan_create_fiber(0);
#endif
  }
  resume();
}

void Fiber::enter() {
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_finish_switch_fiber(nullptr, &main_stack.bottom, &main_stack.bytes);
#endif
  Fiber& self = *current_fiber;
  try {
    self.body_();
  } catch (const Cancelled&) {
  }
  self.body_ = nullptr;
  self.has_finished_ = true;
  self.suspend();
}

void Fiber::resume() {
  current_fiber = this;
#ifdef __SANITIZE_ADDRESS__
  void* fake_stack = nullptr;
  __sanitizer_start_switch_fiber(&fake_stack, stack_.get(), kStackBytes);
#endif
#ifdef __SANITIZE_THREAD__
  main_stack.for_tsan = __tsan_get_current_fiber();
  __tsan_switch_to_fiber(for_tsan_, 0);
#endif
  swapcontext(&main_stack.context, &own_);
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_finish_switch_fiber(fake_stack, nullptr, nullptr);
#endif
  current_fiber = nullptr;
  if (!has_finished_) return;
  spare_stacks.push_back(std::move(stack_));
#ifdef __SANITIZE_THREAD__
  __tsan_destroy_fiber(for_tsan_);
#endif
}

void Fiber::suspend() {
#ifdef __SANITIZE_ADDRESS__
  void* fake_stack = nullptr;
  __sanitizer_start_switch_fiber(has_finished_ ? nullptr : &fake_stack, main_stack.bottom,
                                 main_stack.bytes);
#endif
#ifdef __SANITIZE_THREAD__
  __tsan_switch_to_fiber(main_stack.for_tsan, 0);
#endif
  swapcontext(&own_, &main_stack.context);
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_finish_switch_fiber(fake_stack, nullptr, nullptr);
#endif
}

}  // namespace farlist::witnesses
