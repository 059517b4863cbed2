#pragma once

#include <sys/socket.h>

#include <vector>

#include "base/answer.h"
#include "base/host_port.h"

namespace farlist {

// Gives at least one address for TCP, or the resolver's complaint. `flags` are for getaddrinfo(3).
// Unlike that, it also works in a child that was forked while another thread was in this function.
Answer<std::vector<sockaddr_storage>> addresses_of(const HostPort& endpoint, int flags = 0);

}  // namespace farlist
