#pragma once

#include <unistd.h>

#include <utility>

namespace farlist {

// Owns a file descriptor, or none if given a negative one.
class Descriptor {
 public:
  explicit Descriptor(int fd = -1) : fd_(fd) {}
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
