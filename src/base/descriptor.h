#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <utility>

namespace farlist {

constexpr bool is_standard_stream(int fd) { return fd >= STDIN_FILENO && fd <= STDERR_FILENO; }

// Owns a file descriptor, or none if given a negative one.
//
// If the program has closed a standard stream, a new file gets its number, and what the program
// prints would go into that file. So such a file is moved to another number.
class Descriptor {
 public:
  explicit Descriptor(int fd = -1) : fd_(fd) {
    if (!is_standard_stream(fd)) return;
    fd_ = fcntl(fd, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
    close(fd);
  }
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Descriptor() {
    if (fd_ >= 0) close(fd_);
  }

  explicit operator bool() const { return fd_ >= 0; }
  int get() const { return fd_; }
  // Gives up ownership, so that the file stays open until the process ends.
  void keep_open() { fd_ = -1; }

 private:
  int fd_;
};

}  // namespace farlist
