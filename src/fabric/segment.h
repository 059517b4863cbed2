// The nodes and clients of one shm cluster meet in a *segment*: a file under /dev/shm that only its
// owner can open. It carries messages and nothing else (F3).
#pragma once

#include <string>

#include "base/answer.h"

namespace farlist::fabric {

// `name` is a file name that no other cluster on this machine uses. Fails if it is taken.
Answer<void> create_shm_segment(const std::string& name);

// Does nothing if there is none. The memory comes back when its last user has ended.
void remove_shm_segment(const std::string& name);

}  // namespace farlist::fabric
