// Keeps other users of the machine from the etcd that `up` starts.
//
// The members listen where nobody else can reach them: in a private network, or, if the host allows
// none, behind TLS (etcd_tls.h). Beside each runs a *gate*, which listens at the member's address
// on the machine's loopback, and passes on only its own user's and root's calls.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/answer.h"

namespace farlist {

// Where a member without a private network listens, at its gate's port.
constexpr const char* kHostBehindGate = "127.0.0.2";

struct EtcdGate {
  uint16_t port = 0;
  // A process in the private network. If zero, the certificate is in the working folder.
  pid_t resident = 0;
};

// These two return only if they fail, and require that this process has only one thread.
Answer<void> serve_as_gate(const EtcdGate& gate);
// Starts a gate that ends with this process, and then becomes the member.
Answer<void> run_behind_gate(const EtcdGate& gate, std::vector<std::string> command);

// The program and its arguments for `serve_as_gate`.
std::vector<std::string> gate_command(const EtcdGate& gate);

}  // namespace farlist
