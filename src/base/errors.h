// Facts about Error, for code that counts errors or retries calls.
#pragma once

#include <cstddef>

#include "farlist/types.h"

namespace farlist {

constexpr size_t kErrorKinds = static_cast<size_t>(Error::kDisconnected) + 1;

// Whether repeating the same call could succeed.
constexpr bool is_retryable(Error error) {
  return error == Error::kUnavailable || error == Error::kUnknown;
}

}  // namespace farlist
