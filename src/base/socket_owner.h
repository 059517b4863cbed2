// Which user of this machine holds a TCP socket, as the kernel tells (sock_diag(7)).
#pragma once

#include <netinet/in.h>

#include <optional>

#include "base/descriptor.h"

namespace farlist {

inline sockaddr_in loopback_address(uint16_t port) {
  return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
}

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
