#include "wiretap.h"

#include <poll.h>
#include <sys/mman.h>

#include "fabric/tcp/socket.h"

namespace farlist::fabric {
namespace {

constexpr size_t kTagBytes = 16;

void await(const Descriptor& socket, short events) {
  pollfd wanted{.fd = socket.get(), .events = events};
  poll(&wanted, 1, -1);
}

}  // namespace

Wiretap::Wiretap(const std::string& target, uint16_t port)
    : tape_(memfd_create("tape", 0)),
      orders_(static_cast<std::atomic<Meddling>*>(shared_zeros(2 * sizeof(*orders_)))) {
  const Descriptor listener = tcp::SocketAddress::resolve(tcp::make_endpoint("127.0.0.1", port))
                                  .and_then(tcp::listen_at)
                                  .value();
  endpoint_ =
      tcp::make_endpoint("127.0.0.1", tcp::SocketAddress::of_socket(listener.get())->port());
  process_.emplace([&] { run(listener, target); });
}

std::string Wiretap::recorded() const {
  std::string bytes(size_t{1} << 20, 0);
  bytes.resize(pread(tape_.get(), bytes.data(), bytes.size(), 0));
  return bytes;
}

void Wiretap::run(const Descriptor& listener, const std::string& target) const {
  struct Call {
    Descriptor caller;
    Descriptor node;
  };
  for (std::vector<Call> calls;;) {
    std::vector<pollfd> sockets = {{listener.get(), POLLIN}};
    for (const Call& call : calls) {
      sockets.insert(sockets.end(), {{call.caller.get(), POLLIN}, {call.node.get(), POLLIN}});
    }
    poll(sockets.data(), sockets.size(), -1);
    tcp::SocketAddress from;
    if (Descriptor caller = tcp::accept_from(listener, from)) {
      calls.push_back({std::move(caller),
                       tcp::SocketAddress::resolve(target).and_then(tcp::connect_to).value()});
    }
    std::erase_if(calls, [&](const Call& call) {
      return !pass(call.caller, call.node, kToNode) || !pass(call.node, call.caller, kToCaller);
    });
  }
}

bool Wiretap::pass(const Descriptor& from, const Descriptor& to, Direction direction) const {
  std::array<std::byte, 1 << 16> buffer{};
  const Answer<size_t> count = tcp::receive(from, buffer);
  if (!count || *count == 0) return count.has_value();
  const std::span<std::byte> bytes = std::span(buffer).first(*count);
  std::ignore = write(tape_.get(), bytes.data(), bytes.size());

  FrameQueue out;
  switch (orders_[direction].exchange(Meddling::kNone)) {
    case Meddling::kFlipBit:
      bytes[bytes.size() - kTagBytes - 2] ^= std::byte{1};
      [[fallthrough]];
    case Meddling::kNone:
      out.append(bytes);
      break;
    case Meddling::kRepeat:
      out.append(bytes);
      out.append(bytes);
      break;
    case Meddling::kDrip:
      out.append(std::as_bytes(std::span(std::string_view("\x17\3\3\x3f\xff"))));
      for (; tcp::transmit(to, out); usleep(20'000)) out.append(bytes.first(1));
      return false;
    case Meddling::kSubstitute:
      out.push(Message().chain(0).write(64, kForged).bytes());
      break;
  }
  while (!out.empty()) {
    await(to, POLLOUT);
    if (!tcp::transmit(to, out)) return false;
  }
  return true;
}

}  // namespace farlist::fabric
