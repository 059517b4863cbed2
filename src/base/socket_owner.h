// Which user of this machine holds a TCP socket, as the kernel tells (sock_diag(7)).
#pragma once

#include <netinet/in.h>

#include <optional>
#include <string>

#include "base/descriptor.h"
#include "base/host_port.h"

namespace farlist {

inline sockaddr_in loopback_address(uint16_t port) {
  return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
}

// Nothing unless the host is an address in 127.0.0.0/8.
std::optional<sockaddr_in> loopback_address(const HostPort& place);

// The user whose socket listens at this HOST:PORT, if that is on the loopback.
std::optional<uid_t> listener_at(const std::string& address);

// It keeps to the network, and to the numbers of users, that the process had when it was made.
class SocketOwners {
 public:
  SocketOwners();

  // Of the socket that has connected `from` there `to` there. Nothing once it has been closed.
  std::optional<uid_t> of_caller(const sockaddr_in& from, const sockaddr_in& to) const;
  std::optional<uid_t> of_listener(const sockaddr_in& address) const {
    return of_caller(address, {});
  }

 private:
  Descriptor kernel_;
};

}  // namespace farlist
