#pragma once

#include <string>

#include "base/errors.h"
#include "farlist/async_client.h"

namespace farlist {

// For tools, which would rather wait out a failover than stop for it.
inline Task<Result<List>> open_or_create(AsyncClient& client, std::string name) {
  constexpr int kAttempts = 3;
  for (int attempt = 1;; ++attempt) {
    Result<List> list = co_await client.create(name);
    if (!list && list.error() == Error::kExists) list = co_await client.open(name);
    if (list || !is_retryable(list.error()) || attempt == kAttempts) co_return list;
  }
}

}  // namespace farlist
