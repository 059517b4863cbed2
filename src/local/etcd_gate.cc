#include "local/etcd_gate.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <csignal>

#include "base/socket_owner.h"
#include "base/thread.h"
#include "base/wait_until.h"
#include "local/etcd_tls.h"
#include "local/private_network.h"

namespace farlist {
namespace {

void turn_on(const Descriptor& socket, int level, int option) {
  const int on = 1;
  setsockopt(socket.get(), level, option, &on, sizeof on);
}

Descriptor dial_member(const EtcdGate& gate) {
  sockaddr_in address = loopback_address(gate.port);
  if (gate.resident == 0) inet_pton(AF_INET, kHostBehindGate, &address.sin_addr);
  Descriptor stream(socket(AF_INET, SOCK_STREAM, 0));
  if (connect(stream.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return Descriptor();
  }
  return stream;
}

using Stream = std::unique_ptr<BIO, decltype(&BIO_free_all)>;

Stream stream_of(const Descriptor& socket) {
  turn_on(socket, IPPROTO_TCP, TCP_NODELAY);
  return {BIO_new_socket(socket.get(), BIO_NOCLOSE), BIO_free_all};
}

// Behind TLS a member must be told in the handshake if the caller speaks HTTP/2, as etcdctl does.
// Gives null after a failure.
Stream behind_tls(Stream plain, SSL_CTX* settings, const Descriptor& caller) {
  constexpr std::string_view kPreface = "PRI";
  constexpr std::array<uint8_t, 3> kHttp2{2, 'h', '2'};
  std::string first(kPreface.size(), 0);
  recv(caller.get(), first.data(), first.size(), MSG_PEEK | MSG_WAITALL);
  Stream secure(BIO_new_ssl(settings, /*client=*/1), BIO_free_all);
  if (!plain || !secure) return {nullptr, BIO_free_all};
  SSL* session = nullptr;
  BIO_get_ssl(secure.get(), &session);
  if (first == kPreface) SSL_set_alpn_protos(session, kHttp2.data(), kHttp2.size());
  BIO_push(secure.get(), plain.release());
  if (BIO_do_handshake(secure.get()) != 1) return {nullptr, BIO_free_all};
  SSL_clear_mode(session, SSL_MODE_AUTO_RETRY);  // A record without data must not block a read.
  return secure;
}

// False once either stream has ended. The piece has room for a whole record of TLS, so nothing is
// left where `poll` would miss it.
bool pass_on(BIO* from, BIO* to) {
  std::array<char, size_t{32} << 10> piece;
  const int size = BIO_read(from, piece.data(), piece.size());
  if (size <= 0) return BIO_should_retry(from);
  for (int done = 0, sent = 0; done < size; done += sent) {
    sent = BIO_write(to, piece.data() + done, size - done);
    if (sent <= 0) return false;
  }
  return true;
}

// `tls` may be null.
void connect_to_member(const EtcdGate& gate, SSL_CTX* tls, const Descriptor& caller) {
  const Descriptor member = dial_member(gate);
  if (!member) return;
  const Stream outer = stream_of(caller);
  Stream inner = stream_of(member);
  if (tls != nullptr) inner = behind_tls(std::move(inner), tls, caller);
  std::array<pollfd, 2> ends{{{caller.get(), POLLIN}, {member.get(), POLLIN}}};
  while (outer && inner && poll(ends.data(), ends.size(), -1) > 0) {
    if (ends[0].revents != 0 && !pass_on(outer.get(), inner.get())) return;
    if (ends[1].revents != 0 && !pass_on(inner.get(), outer.get())) return;
  }
}

}  // namespace

Answer<void> serve_as_gate(const EtcdGate& gate) {
  std::signal(SIGPIPE, SIG_IGN);
  Answer<std::shared_ptr<SSL_CTX>> tls;
  if (gate.resident == 0) tls = load_etcd_certificate();
  FARLIST_TRY(tls);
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
      std::ignore = start_detached(
          [gate, tls = *tls, own = std::move(caller)] { connect_to_member(gate, tls.get(), own); });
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
