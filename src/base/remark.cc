#include "base/remark.h"

#include <poll.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <csignal>

namespace farlist {

// O_NONBLOCK would also affect every other process that shares the file. But a pipe that polls as
// writable takes PIPE_BUF bytes at once.
void write_or_drop(int file, std::string_view text, Nanos patience) {
  sigset_t of_writes;
  sigset_t before;
  sigemptyset(&of_writes);
  sigaddset(&of_writes, SIGPIPE);
  sigaddset(&of_writes, SIGXFSZ);
  pthread_sigmask(SIG_BLOCK, &of_writes, &before);
  while (!text.empty()) {
    pollfd room{.fd = file, .events = POLLOUT};
    const int ready = poll(&room, 1, static_cast<int>(patience / kMillisecond));
    if (ready < 0 && errno == EINTR) continue;
    if (ready <= 0) break;
    const ssize_t written = write(file, text.data(), std::min<size_t>(text.size(), PIPE_BUF));
    if (written <= 0) {
      const timespec at_once{};
      sigtimedwait(&of_writes, nullptr, &at_once);
      break;
    }
    text.remove_prefix(written);
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace farlist
