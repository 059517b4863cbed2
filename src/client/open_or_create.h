#pragma once

#include <string>

#include "client/resolved.h"
#include "farlist/async_client.h"

namespace farlist {

// For tools, which would rather wait out a failover than stop for it.
inline Task<Result<List>> open_or_create(AsyncClient& client, std::string name) {
  constexpr int kAttempts = 3;
  for (int attempt = 1;; ++attempt) {
    Doubt doubt;
    Result<List> list = co_await client.create(name, &doubt);
    list = co_await resolved(client, list, doubt);
    if (!list && list.error() == Error::kExists) list = co_await client.open(name);
    if (!list && list.error() == Error::kNoSuchList) continue;  // Dropped in between.
    if (list || list.error() != Error::kUnavailable || attempt >= kAttempts) co_return list;
  }
}

}  // namespace farlist
