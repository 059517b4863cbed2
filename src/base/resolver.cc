#include "base/resolver.h"

#include <netdb.h>
#include <pthread.h>

#include <atomic>
#include <cstdio>
#include <cstring>

#include <absl/strings/str_split.h>

#include "base/files.h"

namespace farlist {
namespace {

using Addresses = std::vector<sockaddr_storage>;

std::atomic<int> threads_in_resolver = 0;
// A lock of glibc's resolver may have been inherited without its thread. A NoFork would prevent
// that, but let a slow name server hold up the fork, and so every thread that encrypts.
bool resolver_may_be_locked = false;
[[maybe_unused]] const int kWatchesForks =
    pthread_atfork(nullptr, nullptr, [] { resolver_may_be_locked = threads_in_resolver != 0; });

Answer<Addresses> ask_glibc(const HostPort& endpoint, int flags) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  const std::string port = std::to_string(endpoint.port);
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(endpoint.host.c_str(), port.c_str(), &hints, &found)) {
    return failure("{}", gai_strerror(error));
  }
  Addresses addresses;
  for (const addrinfo* one = found; one != nullptr; one = one->ai_next) {
    std::memcpy(&addresses.emplace_back(), one->ai_addr, one->ai_addrlen);
  }
  freeaddrinfo(found);
  return addresses;
}

Answer<Addresses> ask_another_process(const HostPort& endpoint) {
  if (!is_host(endpoint.host)) return failure("it is no name of a host");  // So it needs no quotes.
  std::FILE* const getent = popen(("/usr/bin/getent ahosts -- " + endpoint.host).c_str(), "re");
  if (getent == nullptr) return system_failure("cannot run getent");
  const std::string lines = read_all(fileno(getent), "getent").value_or("");
  pclose(getent);
  Addresses addresses;
  for (const absl::string_view line : absl::StrSplit(lines, '\n')) {
    if (line.find(" STREAM") == absl::string_view::npos) continue;
    const std::string number(line.substr(0, line.find(' ')));
    if (const auto one = ask_glibc({number, endpoint.port}, AI_NUMERICHOST)) {
      addresses.push_back(one->front());
    }
  }
  if (addresses.empty()) return failure("getent finds no address");
  return addresses;
}

}  // namespace

Answer<Addresses> addresses_of(const HostPort& endpoint, int flags) {
  Answer<Addresses> found = ask_glibc(endpoint, flags | AI_NUMERICHOST);
  if (found || (flags & AI_NUMERICHOST) != 0) return found;
  if (resolver_may_be_locked) return ask_another_process(endpoint);
  ++threads_in_resolver;
  found = ask_glibc(endpoint, flags);
  --threads_in_resolver;
  return found;
}

}  // namespace farlist
