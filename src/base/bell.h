#pragma once

#include <sys/eventfd.h>

#include "base/descriptor.h"

namespace farlist {

// Lets any thread wake one that waits for descriptors. It is readable from `ring` until `silence`.
class Bell {
 public:
  const Descriptor& descriptor() const { return event_; }

  void ring() const { eventfd_write(event_.get(), 1); }
  void silence() const {
    eventfd_t rings = 0;
    eventfd_read(event_.get(), &rings);
  }

 private:
  Descriptor event_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
};

}  // namespace farlist
