// AsyncClient's calls as plain data, on which the C interface, Python and the shell are built.
//
// A new call needs a number in farlist/c.h and a case in perform.cc. That gives it to C.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>
#include <vector>

#include "farlist/async_client.h"
#include "farlist/c.h"

namespace farlist {

// A reply that owns its rows. It can be moved, and `rows` then still points to them.
struct Reply : farlist_reply {
  Reply() : farlist_reply{} {}
  Reply(Reply&&) = default;
  Reply& operator=(Reply&&) = default;

  template <typename Row>
  std::span<const Row> rows_of() const {
    return {static_cast<const Row*>(rows), row_count};
  }

  std::vector<std::byte> row_bytes;
};

// The steps of a batch are read as the task starts.
Task<Reply> perform(AsyncClient& client, farlist_request request);

// A name that the request cannot hold is no list's. It is left empty, which is as invalid.
void set_name(farlist_request& request, std::string_view name);

}  // namespace farlist
