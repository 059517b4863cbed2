// The time by which gateways and checkers work. It is the machine's, except in the wind tunnel.
#pragma once

#include "base/time.h"

namespace farlist::floor {

// While this is set, the thread's workers take what it points to for the present.
inline constinit thread_local const Nanos* virtual_time = nullptr;

inline Nanos worker_time() { return virtual_time == nullptr ? monotonic_now() : *virtual_time; }

}  // namespace farlist::floor
