#include "client/alarm.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include "fabric/idle_strategy.h"

namespace farlist {
namespace {

// To set a timer and wake from it takes longer than this.
constexpr Nanos kShortestSleep = 5 * kMicrosecond;

}  // namespace

Answer<std::unique_ptr<Alarm>> Alarm::create(int source) {
  auto alarm = std::make_unique<Alarm>();
  alarm->epoll_ = Descriptor(epoll_create1(EPOLL_CLOEXEC));
  alarm->timer_ = Descriptor(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK));
  alarm->bell_ = Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!alarm->epoll_ || !alarm->timer_ || !alarm->bell_) {
    return system_failure("cannot make a descriptor for the event loop");
  }
  FARLIST_TRY(alarm->watch(alarm->timer_.get()));
  FARLIST_TRY(alarm->watch(alarm->bell_.get()));
  if (source >= 0) FARLIST_TRY(alarm->watch(source));
  alarm->ring();
  return alarm;
}

Answer<void> Alarm::watch(int source) {
  epoll_event event{.events = EPOLLIN};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, source, &event) == 0) return {};
  return system_failure("cannot watch a descriptor for the event loop");
}

void Alarm::ring() {
  if (!std::exchange(ringing_, true)) eventfd_write(bell_.get(), 1);
}

void Alarm::set(Nanos span) {
  if (span < kShortestSleep) {
    ringing_ = false;  // I1
    return ring();
  }
  eventfd_t rings = 0;
  if (std::exchange(ringing_, false)) eventfd_read(bell_.get(), &rings);
  // A timer that will go off sooner is left alone. Most are timeouts, which each reply puts off.
  const Nanos now = monotonic_now();
  if (now < timer_due_ && timer_due_ <= now + span) return;
  timer_due_ = now + span;
  // Relative, since libfaketime shifts every absolute time, even one of the monotonic clock.
  const itimerspec setting{.it_value = fabric::to_timespec(span)};
  timerfd_settime(timer_.get(), 0, &setting, nullptr);  // Also clears it.
}

}  // namespace farlist
