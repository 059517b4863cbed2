#pragma once

namespace farlist {

// While one exists, a fork() in any other thread waits. It is held around global locks, such as
// OpenSSL's, which the child would otherwise inherit with no thread to release them. They may nest.
// Whoever holds one must not wait for the network, nor for a thread that holds none.
class NoFork {
 public:
  NoFork();
  NoFork(const NoFork&) = delete;
  NoFork& operator=(const NoFork&) = delete;
  ~NoFork();
};

}  // namespace farlist
