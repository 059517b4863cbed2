// For tools, which would rather wait out a failover than stop for it. They must not repeat an
// update that is in doubt: it may have been done, and another client may have undone it since.
#pragma once

#include <type_traits>
#include <variant>

#include "base/time.h"
#include "farlist/async_client.h"

namespace farlist {

// Gives the true outcome of the update that has ended with `outcome` and set `doubt`. One that was
// not done gives kUnavailable, and only then may it be repeated. kUnknown stays if the cluster
// cannot tell.
template <typename T>
Task<Result<T>> resolved(AsyncClient& client, Result<T> outcome, Doubt doubt) {
  constexpr Nanos kTimeToResolve = 15 * kSecond;
  if (outcome || outcome.error() != Error::kUnknown) co_return outcome;
  for (const Nanos until = monotonic_now() + kTimeToResolve; monotonic_now() < until;) {
    const Result<Resolution> resolution = co_await client.resolve(doubt);
    if (!resolution && resolution.error() == Error::kUnavailable) {
      co_await client.sleep(std::chrono::milliseconds(10));
      continue;
    }
    if (!resolution && resolution.error() == Error::kLost) co_return tl::unexpected(Error::kLost);
    if (!resolution || resolution->verdict == Resolution::kForgotten) break;
    if (resolution->verdict == Resolution::kNotDone) co_return tl::unexpected(Error::kUnavailable);
    if constexpr (std::is_void_v<T>) {
      co_return Result<void>();
    } else {
      co_return std::get<T>(resolution->answer);
    }
  }
  co_return outcome;
}

}  // namespace farlist
