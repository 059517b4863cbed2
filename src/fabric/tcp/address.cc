#include "fabric/tcp/address.h"

#include <netdb.h>

#include <charconv>
#include <cstring>
#include <memory>
#include <thread>

#include "fabric/descriptor.h"

namespace farlist::fabric::tcp {
namespace {

bool is_port(std::string_view text) {
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  return error == std::errc() && end == text.end();
}

}  // namespace

Answer<Address> Address::look_up(const std::string& endpoint, int flags) {
  const size_t colon = endpoint.rfind(':');
  const std::string port = endpoint.substr(colon + 1);
  if (colon == std::string::npos || !is_port(port)) {
    return failure("'{}' is not HOST:PORT", endpoint);
  }
  std::string host = endpoint.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);

  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), port.c_str(), &hints, &found); error != 0) {
    return failure("cannot resolve '{}': {}", host, gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(found, freeaddrinfo);
  const addrinfo* chosen = found;
  while (chosen != nullptr && chosen->ai_family != AF_INET) chosen = chosen->ai_next;
  if (chosen == nullptr) chosen = found;
  Address address;
  std::memcpy(&address.v6_, chosen->ai_addr, chosen->ai_addrlen);
  return address;
}

Answer<Address> Address::resolve(const std::string& endpoint) { return look_up(endpoint, 0); }

std::future<Answer<Address>> Address::resolve_soon(const std::string& endpoint) {
  std::promise<Answer<Address>> promise;
  std::future<Answer<Address>> future = promise.get_future();
  if (Answer<Address> numeric = look_up(endpoint, AI_NUMERICHOST)) {
    promise.set_value(std::move(numeric));
  } else {
    // Not std::async, whose future would wait for the name server when destroyed.
    std::thread([endpoint, promise = std::move(promise)]() mutable {
      promise.set_value(resolve(endpoint));
    }).detach();
  }
  return future;
}

Answer<Address> Address::of_socket(int fd) {
  Address address;
  socklen_t size = sizeof(address.v6_);
  if (getsockname(fd, &address.any_, &size) != 0) return system_failure("cannot learn the port");
  return address;
}

bool Address::is_loopback() const {
  if (is_v4()) return ntohl(v4_.sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  return IN6_IS_ADDR_LOOPBACK(&v6_.sin6_addr);
}

bool Address::is_wildcard() const {
  return is_v4() ? v4_.sin_addr.s_addr == INADDR_ANY : IN6_IS_ADDR_UNSPECIFIED(&v6_.sin6_addr);
}

bool Address::is_local() const {
  Address any_port = *this;
  (is_v4() ? any_port.v4_.sin_port : any_port.v6_.sin6_port) = 0;
  const Descriptor trial(socket(family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return trial && bind(trial.get(), any_port.get(), size()) == 0;
}

std::string make_endpoint(const std::string& host, uint16_t port) {
  const bool needs_brackets = host.find(':') != std::string::npos && !host.starts_with('[');
  return (needs_brackets ? "[" + host + "]" : host) + ":" + std::to_string(port);
}

}  // namespace farlist::fabric::tcp
