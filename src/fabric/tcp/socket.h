// The system calls of the TCP transport. None of them blocks, except `Poller::sleep`.
#pragma once

#include <sys/epoll.h>

#include <span>
#include <vector>

#include "base/answer.h"
#include "base/descriptor.h"
#include "base/time.h"
#include "fabric/frames.h"
#include "fabric/tcp/address.h"

namespace farlist::fabric::tcp {

// Connections that it accepts inherit its options.
Answer<Descriptor> listen_at(const SocketAddress& address);
// None, with `errno` set, if nobody is waiting or no descriptor is left.
Descriptor accept_from(const Descriptor& listener, SocketAddress& caller);
// A failure to connect may show only at the first `receive`.
Answer<Descriptor> connect_to(const SocketAddress& address);

// How many descriptors this process may have.
size_t descriptor_limit();
// How many more the process can open. It takes time in proportion to the limit.
size_t free_descriptors();

// Returns how many bytes it has put into `room`. The end of the stream is an error.
Answer<size_t> receive(const Descriptor& socket, std::span<std::byte> room);
// Takes from `out` as much as the socket will.
Answer<void> transmit(const Descriptor& socket, FrameQueue& out);

class Poller {
 public:
  static Answer<Poller> create();

  // The tag comes back as an event's `data.u64`. Closing the descriptor ends the watch.
  Answer<void> watch(const Descriptor& source, uint32_t events, uint64_t tag);
  Answer<void> rewatch(const Descriptor& source, uint32_t events, uint64_t tag);
  void forget(const Descriptor& source);

  // Valid until the next call.
  std::span<const epoll_event> ready();
  // Returns early when something is ready.
  void sleep(Nanos limit) const;
  // Readable while something is ready.
  int descriptor() const { return epoll_.get(); }

 private:
  explicit Poller(Descriptor epoll);

  Answer<void> control(int operation, const Descriptor& source, epoll_event event);

  Descriptor epoll_;
  std::vector<epoll_event> events_;
};

}  // namespace farlist::fabric::tcp
