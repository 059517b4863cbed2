// What the kernel says in /proc of other processes and threads.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

namespace farlist::proc {

// Names this process's namespace of a kind, such as "pid". Zero if there is none, or it is hidden.
ino_t own_namespace(const char* kind);

// Whether the ids in /proc are those of this process's pid namespace. They are not if that was
// entered without mounting /proc anew.
bool shows_own_pids();

struct Status {
  char state = 0;  // As in proc_pid_stat(5): R is running or waiting for a core, T is stopped.
  uint32_t threads = 0;  // Of the whole process.
  uint64_t start_ticks = 0;
};

// Of a thread, or of a process's first thread. Nothing if it is gone or hidden, or if this process
// is out of files.
std::optional<Status> status_of(pid_t thread);

}  // namespace farlist::proc
