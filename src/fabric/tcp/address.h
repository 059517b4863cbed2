#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstdint>
#include <future>
#include <string>

#include "base/answer.h"
#include "base/descriptor.h"

namespace farlist::fabric::tcp {

// An IPv4 or IPv6 address with a port.
class SocketAddress {
 public:
  // Blocks to look up a name. Of several addresses it takes the first of IPv4, so that both ends of
  // "localhost" agree.
  static Answer<SocketAddress> resolve(const std::string& endpoint);
  // Takes only a numeric address.
  static Answer<SocketAddress> parse(const std::string& endpoint);
  // Never blocks: a numeric address is ready at once, and a name is left to another thread.
  static std::future<Answer<SocketAddress>> resolve_soon(const std::string& endpoint);
  // Where a socket is bound.
  static Answer<SocketAddress> of_socket(int fd);

  const sockaddr* get() const { return &any_; }
  socklen_t size() const { return is_v4() ? sizeof(v4_) : sizeof(v6_); }
  int family() const { return any_.sa_family; }
  uint16_t port() const { return ntohs(is_v4() ? v4_.sin_port : v6_.sin6_port); }
  std::string host() const;
  bool is_loopback() const;
  bool is_wildcard() const;
  // Whether it is one of this machine's own. Says yes if it has no descriptor left to find out.
  bool is_local() const;

 private:
  friend Descriptor accept_from(const Descriptor& listener, SocketAddress& caller);

  static Answer<SocketAddress> look_up(const std::string& endpoint, int flags);

  bool is_v4() const { return family() == AF_INET; }

  union {
    sockaddr any_;
    sockaddr_in v4_;
    sockaddr_in6 v6_{};
  };
};

// HOST:PORT, with brackets round an IPv6 address.
std::string make_endpoint(const std::string& host, uint16_t port);

}  // namespace farlist::fabric::tcp
