// How one node leaves an `Errand` with another. It is a ClientHello, which proves that its sender
// knows the secret. The receiver closes the connection without an answer, so an errand shows
// nothing of who took it, and may be taken in another process's stead.
#pragma once

#include <future>

#include "fabric/server.h"
#include "fabric/tcp/tls.h"

namespace farlist::fabric::tcp {

// Never blocks, and tries once. The future is ready when that is over, and need not be waited for.
// Nothing goes to an address of this host.
std::future<Answer<void>> send_errand(const TlsContext& context, const Errand& errand,
                                      const Identity& receiver, const std::string& endpoint);

}  // namespace farlist::fabric::tcp
