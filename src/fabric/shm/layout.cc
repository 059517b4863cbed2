#include "fabric/shm/layout.h"

#include <sys/syscall.h>
#include <unistd.h>

namespace farlist::fabric::shm {

void NodeSign::rouse() {
  Sleep expected = kAsleep;
  sleep.compare_exchange_strong(expected, kRoused);
  syscall(SYS_futex, &sleep, FUTEX_WAKE, 1, nullptr, nullptr, 0);
}

void NodeSign::sleep_until_roused() {
  while (sleep.load() == kAsleep) {
    syscall(SYS_futex, &sleep, FUTEX_WAIT, kAsleep, nullptr, nullptr, 0);
  }
}

}  // namespace farlist::fabric::shm
