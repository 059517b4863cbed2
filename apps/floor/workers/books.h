#pragma once

#include <functional>
#include <memory>

#include "farlist/async_client.h"

namespace farlist::floor {

// How a gateway's updates reach the lists. A benchmark overrides it to measure a variant.
class Books {
 public:
  explicit Books(AsyncClient& client) : client_(client) {}
  virtual ~Books() = default;

  AsyncClient& client() const { return client_; }

  virtual Task<Result<Handle>> insert(List list, Key key, uint64_t value, Cost* cost) {
    return client_.insert(list, key, value, cost);
  }
  virtual Task<Result<void>> cancel(List list, Key key, Cost* cost) {
    return client_.cancel(list, key, cost);
  }
  virtual Task<Result<void>> cancel(Handle handle, Cost* cost) {
    return client_.cancel(handle, cost);
  }

 private:
  AsyncClient& client_;
};

using BooksMaker = std::function<std::unique_ptr<Books>(AsyncClient&)>;

template <typename Kind>
std::unique_ptr<Books> make_books(AsyncClient& client) {
  return std::make_unique<Kind>(client);
}

}  // namespace farlist::floor
