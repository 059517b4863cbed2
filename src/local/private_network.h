// A network namespace with nothing but a loopback, which only its owner and root can enter.
#pragma once

#include <optional>

#include "cluster/process.h"

namespace farlist {

// Gives a stopped child that is in a new one, or nothing if the host allows none. Kill the child
// once others have entered. Requires what Process::fork does.
std::optional<Process> make_private_network();
// Requires that this process has only one thread. Its sockets stay in the old network.
Answer<void> enter_network_of(pid_t resident);

}  // namespace farlist
