// What holds of all values of Error, for whatever counts them or tries again.
#pragma once

#include <cstddef>

#include "farlist/types.h"

namespace farlist {

constexpr size_t kErrorKinds = static_cast<size_t>(Error::kLost) + 1;

// Whether the same call may yet succeed.
constexpr bool is_passing(Error error) {
  return error == Error::kUnavailable || error == Error::kUnknown;
}

}  // namespace farlist
