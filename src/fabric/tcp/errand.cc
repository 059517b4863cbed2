#include "fabric/tcp/errand.h"

#include <poll.h>

#include "base/thread.h"
#include "fabric/tcp/handshake.h"
#include "fabric/tcp/socket.h"

namespace farlist::fabric::tcp {
namespace {

constexpr int kPatienceMs = 2000;

Answer<void> await(const Descriptor& socket, short events) {
  pollfd wanted{.fd = socket.get(), .events = events, .revents = 0};
  if (poll(&wanted, 1, kPatienceMs) != 1) return failure("it is silent");
  return {};
}

Answer<void> deliver(Bytes hello, const std::string& endpoint) {
  const Answer<SocketAddress> address = SocketAddress::resolve(endpoint);
  FARLIST_TRY(address);
  if (address->is_local()) return failure("it is on this host");
  const Answer<Descriptor> socket = connect_to(*address);
  FARLIST_TRY(socket);
  FARLIST_TRY(await(*socket, POLLOUT));
  FrameQueue unsent;
  unsent.append(hello);
  FARLIST_TRY(transmit(*socket, unsent));
  return await(*socket, POLLRDHUP);  // To close first could discard the hello.
}

}  // namespace

// The hello is made here, since the thread may outlive OpenSSL.
std::future<Answer<void>> send_errand(const TlsContext& context, const Errand& errand,
                                      const Identity& receiver, const std::string& endpoint) {
  FrameQueue nothing;
  FrameQueue hello;
  CallerCipher(context, PskIdentity::of_errand(errand, receiver, context)).seal(nothing, hello);
  return answer_soon(
      [hello = std::move(hello), endpoint] { return deliver(hello.bytes(), endpoint); });
}

}  // namespace farlist::fabric::tcp
