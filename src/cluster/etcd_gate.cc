#include "cluster/etcd_gate.h"

#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>

#include "base/socket_owner.h"
#include "base/thread.h"
#include "base/wait_until.h"
#include "cluster/private_network.h"

namespace farlist {
namespace {

void turn_on(const Descriptor& socket, int level, int option) {
  const int on = 1;
  setsockopt(socket.get(), level, option, &on, sizeof on);
}

template <typename Address>
Descriptor dial(int family, const Address& address) {
  Descriptor stream(socket(family, SOCK_STREAM, 0));
  if (connect(stream.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return Descriptor();
  }
  return stream;
}

Descriptor dial_member(const EtcdGate& gate) {
  if (gate.resident != 0) return dial(AF_INET, loopback_address(gate.port));
  sockaddr_un file{AF_UNIX};
  fmt::format_to(&file.sun_path[0], "127.0.0.1:{}", gate.port);
  return dial(AF_UNIX, file);
}

// One direction of a connection. Its end ends the other too.
void pass_on(int from, int to) {
  std::array<char, size_t{32} << 10> piece;
  for (ssize_t size = 0; (size = recv(from, piece.data(), piece.size(), 0)) > 0;) {
    ssize_t sent = 0;
    for (ssize_t done = 0; done < size && sent >= 0; done += sent) {
      sent = send(to, piece.data() + done, size - done, MSG_NOSIGNAL);
    }
    if (sent < 0) break;
  }
  shutdown(to, SHUT_RDWR);
}

void connect_to_member(const EtcdGate& gate, const Descriptor& caller) {
  const Descriptor member = dial_member(gate);
  if (!member) return;
  turn_on(caller, IPPROTO_TCP, TCP_NODELAY);
  turn_on(member, IPPROTO_TCP, TCP_NODELAY);
  const auto answers = start_thread<std::jthread>([&] { pass_on(member.get(), caller.get()); });
  if (answers) pass_on(caller.get(), member.get());
}

}  // namespace

Answer<void> serve_as_gate(const EtcdGate& gate) {
  const SocketOwners owners;
  const sockaddr_in address = loopback_address(gate.port);
  const Descriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  turn_on(listener, SOL_SOCKET, SO_REUSEADDR);
  if (gate.resident != 0) FARLIST_TRY(enter_network_of(gate.resident));
  if (bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      listen(listener.get(), SOMAXCONN) != 0) {
    return system_failure("cannot listen at port {}", gate.port);
  }
  if (!owners.of_listener(address)) {
    return failure("the kernel does not tell whose a socket is; it needs the module tcp_diag");
  }
  for (;;) {
    sockaddr_in from{};
    socklen_t size = sizeof from;
    Descriptor caller(accept(listener.get(), reinterpret_cast<sockaddr*>(&from), &size));
    if (!caller) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));  // It may be out of files.
    } else if (const auto user = owners.of_caller(from, address); user == geteuid() || user == 0U) {
      std::ignore =
          start_detached([gate, own = std::move(caller)] { connect_to_member(gate, own); });
    }
  }
}

Answer<void> run_behind_gate(const EtcdGate& gate, std::vector<std::string> command) {
  constexpr Nanos kTimeToOpen = 60 * kSecond;
  const Answer<Process> keeper =
      Process::spawn(gate_command(gate), "/dev/stderr", ChildLifetime::kTied);
  FARLIST_TRY(keeper);
  const auto is_open = [&] {
    return SocketOwners().of_listener(loopback_address(gate.port)) == geteuid();
  };
  std::ignore = wait_until(kTimeToOpen, [&] { return !keeper->alive() || is_open(); });
  if (!keeper->alive() || !is_open())
    return failure("its gate has not opened; see the line before");
  if (gate.resident != 0) FARLIST_TRY(enter_network_of(gate.resident));
  std::vector<char*> words(command.size() + 1);
  for (size_t i = 0; i < command.size(); ++i) words[i] = command[i].data();
  execvp(words.front(), words.data());
  return failure("cannot run {}; is it installed?", command.front());
}

std::vector<std::string> gate_command(const EtcdGate& gate) {
  return {this_program(), "etcd-gate", fmt::format("--port={}", gate.port),
          fmt::format("--network-of={}", gate.resident)};
}

}  // namespace farlist
