#include "local/ports.h"

#include <sys/socket.h>

#include <algorithm>
#include <random>

#include "base/host_port.h"
#include "base/socket_owner.h"
#include "local/etcd_gate.h"

namespace farlist {
namespace {

constexpr uint16_t kLeastPort = 10'000;
constexpr uint16_t kGreatestPort = 32'000;
constexpr size_t kDraws = 1000;

// Like a server, a stream's socket does not mind the remains of earlier connections.
Descriptor bind_to(const HostPort& place, int type) {
  const sockaddr_in address = loopback_address(place).value_or(loopback_address(place.port));
  const int is_stream = static_cast<int>(type == SOCK_STREAM);
  Descriptor probe(socket(AF_INET, type | SOCK_CLOEXEC, 0));
  setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &is_stream, sizeof is_stream);
  if (bind(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return Descriptor();
  }
  return probe;
}

}  // namespace

Ports Ports::at_an_own_host() {
  std::random_device entropy;
  std::uniform_int_distribution<int> part(1, 254);
  Ports ports;
  ports.host_ = fmt::format("127.{}.{}.{}", part(entropy), part(entropy), part(entropy));
  return ports;
}

Answer<std::vector<std::string>> Ports::draw(size_t count) {
  std::random_device entropy;
  std::uniform_int_distribution<uint16_t> ports(kLeastPort, kGreatestPort);
  std::vector<std::string> addresses;
  for (size_t draws = 0; addresses.size() < count; ++draws) {
    if (draws == kDraws + 2 * count) return failure("found no free ports at {}", host_);
    std::string address = fmt::format("{}:{}", host_, ports(entropy));
    if (claim(address)) addresses.push_back(std::move(address));
  }
  return addresses;
}

Answer<std::string> Ports::keep_or_draw(const std::string& address) {
  if (claim(address)) return address;
  return draw(1).map([](const std::vector<std::string>& drawn) { return drawn.front(); });
}

bool Ports::claim(const std::string& address) {
  const std::optional<HostPort> place = HostPort::parse(address);
  if (!place || std::ranges::count(given_, address) != 0) return false;
  if (host_ == Ports().host_) {
    Descriptor claim = bind_to(*place, SOCK_DGRAM);
    if (!claim || !bind_to({kHostBehindGate, place->port}, SOCK_STREAM)) return false;
    claims_.push_back(std::move(claim));
  }
  if (!bind_to(*place, SOCK_STREAM)) return false;
  given_.push_back(address);
  return true;
}

}  // namespace farlist
