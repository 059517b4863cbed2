#include "fabric/shm/layout.h"

#include <sys/syscall.h>
#include <unistd.h>

namespace farlist::fabric::shm {

void NodeStatus::wake() {
  Sleep expected = kAsleep;
  sleep.compare_exchange_strong(expected, kWoken);
  syscall(SYS_futex, &sleep, FUTEX_WAKE, 1, nullptr, nullptr, 0);
}

void NodeStatus::sleep_until_woken() {
  while (sleep.load() == kAsleep) {
    syscall(SYS_futex, &sleep, FUTEX_WAIT, kAsleep, nullptr, nullptr, 0);
  }
}

}  // namespace farlist::fabric::shm
