#include "fabric/tcp/socket.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>

#include "base/log.h"
#include "fabric/idle_strategy.h"
#include "fabric/wire.h"

namespace farlist::fabric::tcp {
namespace {

constexpr int kOn = 1;
// The kernel closes a connection whose peer has vanished, or has read nothing, for this long.
constexpr int kGiveUpSeconds = 30;
constexpr int kProbeSeconds = 10;

template <typename T>
void set_option(const Descriptor& socket, int level, int name, T value) {
  setsockopt(socket.get(), level, name, &value, sizeof(value));
}

Descriptor make_socket(const SocketAddress& address) {
  Descriptor result(socket(address.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (result) set_option(result, IPPROTO_TCP, TCP_NODELAY, kOn);
  // Loopback has no congestion, and the host's choice, such as BBR, costs a tenth of a round trip
  // there. Linux lets every user choose Reno.
  if (result && address.is_loopback()) {
    set_option(result, IPPROTO_TCP, TCP_CONGESTION, std::to_array("reno"));
  }
  return result;
}

bool would_block() { return errno == EAGAIN || errno == EINTR; }

}  // namespace

Answer<Descriptor> listen_at(const SocketAddress& address) {
  Descriptor socket = make_socket(address);
  if (!socket) return system_failure("cannot open a socket");
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, kOn);  // So that a node can restart on its port.
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, kOn);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kProbeSeconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kProbeSeconds);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kGiveUpSeconds * 1000);
  if (bind(socket.get(), address.get(), address.size()) != 0 ||
      listen(socket.get(), SOMAXCONN) != 0) {
    return system_failure("cannot listen on {}", make_endpoint(address.host(), address.port()));
  }
  return socket;
}

Descriptor accept_from(const Descriptor& listener, SocketAddress& caller) {
  socklen_t size = sizeof(caller.v6_);
  return Descriptor(accept4(listener.get(), &caller.any_, &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

Answer<Descriptor> connect_to(const SocketAddress& address) {
  Descriptor socket = make_socket(address);
  if (!socket) {
    const bool is_at_limit = errno == EMFILE;
    auto failed = system_failure("cannot open a socket (see ulimit -n)");
    if (is_at_limit) {
      log::caution(
          "This process has run out of open files, so nodes may seem silent that are not. Raise "
          "`ulimit -n`.");
    }
    return failed;
  }
  // Closing discards what is unsent. It would only arrive stale, once a partition has healed.
  set_option(socket, SOL_SOCKET, SO_LINGER, linger{.l_onoff = kOn, .l_linger = 0});
  if (connect(socket.get(), address.get(), address.size()) != 0 && errno != EINPROGRESS) {
    return system_failure("cannot connect");
  }
  return socket;
}

size_t descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

size_t free_descriptors() {
  std::vector<pollfd> all(descriptor_limit());
  for (size_t i = 0; i < all.size(); ++i) all[i].fd = static_cast<int>(i);
  while (poll(all.data(), all.size(), 0) < 0 && errno == EINTR) continue;
  return std::ranges::count(all, POLLNVAL, &pollfd::revents);
}

Answer<size_t> receive(const Descriptor& socket, std::span<std::byte> room) {
  const ssize_t count = recv(socket.get(), room.data(), room.size(), 0);
  if (count == 0) return failure("it closed the connection");
  if (count < 0) return would_block() ? Answer<size_t>(0) : system_failure("cannot reach it");
  return count;
}

Answer<void> transmit(const Descriptor& socket, FrameQueue& out) {
  if (out.empty()) return {};
  const ssize_t count = send(socket.get(), out.bytes().data(), out.bytes().size(), MSG_NOSIGNAL);
  if (count < 0) return would_block() ? Answer<void>() : system_failure("cannot reach it");
  out.consume(count);
  return {};
}

Answer<Poller> Poller::create() {
  Descriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll) return system_failure("cannot create an epoll instance");
  return Poller(std::move(epoll));
}

// One call has room for an event from every node, so a reply that has arrived is never missed.
Poller::Poller(Descriptor epoll) : epoll_(std::move(epoll)), events_(kMaxNodes) {}

Answer<void> Poller::watch(const Descriptor& source, uint32_t events, uint64_t tag) {
  return control(EPOLL_CTL_ADD, source, {events, {.u64 = tag}});
}

Answer<void> Poller::rewatch(const Descriptor& source, uint32_t events, uint64_t tag) {
  return control(EPOLL_CTL_MOD, source, {events, {.u64 = tag}});
}

void Poller::forget(const Descriptor& source) { std::ignore = control(EPOLL_CTL_DEL, source, {}); }

Answer<void> Poller::control(int operation, const Descriptor& source, epoll_event event) {
  if (epoll_ctl(epoll_.get(), operation, source.get(), &event) != 0) {
    return system_failure("cannot watch a socket");
  }
  return {};
}

std::span<const epoll_event> Poller::ready() {
  const int count = epoll_wait(epoll_.get(), events_.data(), static_cast<int>(events_.size()), 0);
  return std::span(events_).first(count > 0 ? count : 0);
}

void Poller::sleep(Nanos limit) const {
  pollfd epoll{.fd = epoll_.get(), .events = POLLIN};
  const timespec span = to_timespec(limit);  // epoll_wait itself counts only in milliseconds.
  ppoll(&epoll, 1, &span, nullptr);
}

}  // namespace farlist::fabric::tcp
