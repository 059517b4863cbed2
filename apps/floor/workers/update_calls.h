#pragma once

#include <functional>
#include <memory>

#include "farlist/async_client.h"

namespace farlist::floor {

// The library calls through which a gateway updates the lists. A benchmark overrides them to
// measure a variant, such as a lock for each list.
class UpdateCalls {
 public:
  explicit UpdateCalls(AsyncClient& client) : client_(client) {}
  virtual ~UpdateCalls() = default;

  AsyncClient& client() const { return client_; }

  virtual Task<Result<Handle>> insert(List list, Key key, uint64_t value, Cost* cost,
                                      Doubt* doubt) {
    return client_.insert(list, key, value, cost, doubt);
  }
  virtual Task<Result<void>> cancel(List list, Key key, Cost* cost, Doubt* doubt) {
    return client_.cancel(list, key, cost, doubt);
  }
  virtual Task<Result<void>> cancel(Handle handle, Cost* cost, Doubt* doubt) {
    return client_.cancel(handle, cost, doubt);
  }
  virtual Task<Result<Replaced>> replace(List list, Key key, uint64_t expected, uint64_t value,
                                         Cost* cost, Doubt* doubt) {
    return client_.replace(list, key, expected, value, cost, doubt);
  }

 private:
  AsyncClient& client_;
};

using UpdateCallsFactory = std::function<std::unique_ptr<UpdateCalls>(AsyncClient&)>;

template <typename Kind>
std::unique_ptr<UpdateCalls> make_update_calls(AsyncClient& client) {
  return std::make_unique<Kind>(client);
}

}  // namespace farlist::floor
