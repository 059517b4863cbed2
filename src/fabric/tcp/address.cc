#include "fabric/tcp/address.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "base/resolver.h"
#include "base/thread.h"

namespace farlist::fabric::tcp {

Answer<SocketAddress> SocketAddress::look_up(const std::string& endpoint, int flags) {
  const std::optional<HostPort> parsed = HostPort::parse(endpoint);
  if (!parsed) return failure("'{}' is not HOST:PORT", endpoint);
  const Answer<std::vector<sockaddr_storage>> found = addresses_of(*parsed, flags);
  if (!found) return failure("cannot resolve '{}': {}", parsed->host, found.error());
  const auto v4 = std::ranges::find(*found, AF_INET, &sockaddr_storage::ss_family);
  SocketAddress address;
  std::memcpy(&address.v6_, v4 != found->end() ? &*v4 : found->data(), sizeof address.v6_);
  return address;
}

Answer<SocketAddress> SocketAddress::resolve(const std::string& endpoint) {
  return look_up(endpoint, 0);
}

Answer<SocketAddress> SocketAddress::parse(const std::string& endpoint) {
  return look_up(endpoint, AI_NUMERICHOST);
}

std::future<Answer<SocketAddress>> SocketAddress::resolve_soon(const std::string& endpoint) {
  Answer<SocketAddress> numeric = parse(endpoint);
  if (!numeric && HostPort::parse(endpoint)) {
    return answer_soon([endpoint] { return resolve(endpoint); });
  }
  std::promise<Answer<SocketAddress>> promise;
  promise.set_value(std::move(numeric));
  return promise.get_future();
}

Answer<SocketAddress> SocketAddress::of_socket(int fd) {
  SocketAddress address;
  socklen_t size = sizeof(address.v6_);
  if (getsockname(fd, &address.any_, &size) != 0) return system_failure("cannot learn the port");
  return address;
}

std::string SocketAddress::host() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  const void* number = is_v4() ? static_cast<const void*>(&v4_.sin_addr) : &v6_.sin6_addr;
  inet_ntop(family(), number, text.data(), text.size());
  return text.data();
}

bool SocketAddress::is_loopback() const {
  if (is_v4()) return ntohl(v4_.sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  return IN6_IS_ADDR_LOOPBACK(&v6_.sin6_addr);
}

bool SocketAddress::is_wildcard() const {
  return is_v4() ? v4_.sin_addr.s_addr == INADDR_ANY : IN6_IS_ADDR_UNSPECIFIED(&v6_.sin6_addr);
}

// Asks the routes, by connecting a datagram socket, which sends nothing. To bind is no proof, since
// hosts with floating addresses let that succeed for any address (ip_nonlocal_bind). But IPv4 finds
// no route from a foreign address, and IPv6 calls each of its own addresses from that very one.
bool SocketAddress::is_local() const {
  SocketAddress any_port = *this;
  (is_v4() ? any_port.v4_.sin_port : any_port.v6_.sin6_port) = 0;
  const Descriptor trial(socket(family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!trial) return errno != EAFNOSUPPORT;
  const auto connects = [&] { return connect(trial.get(), get(), size()) == 0; };
  if (is_v4() || IN6_IS_ADDR_V4MAPPED(&v6_.sin6_addr)) {
    return bind(trial.get(), any_port.get(), size()) == 0 && connects();
  }
  return connects() && of_socket(trial.get()).map(&SocketAddress::host) == host();
}

std::string make_endpoint(const std::string& host, uint16_t port) {
  const bool needs_brackets = host.find(':') != std::string::npos && !host.starts_with('[');
  return (needs_brackets ? "[" + host + "]" : host) + ":" + std::to_string(port);
}

}  // namespace farlist::fabric::tcp
