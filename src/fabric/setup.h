#pragma once

#include <cerrno>
#include <string>
#include <system_error>
#include <tl/expected.hpp>

namespace farlist::fabric {

// The outcome of setting something up. The error is a sentence for the operator.
template <typename T>
using Setup = tl::expected<T, std::string>;

// Adds the reason for the last system call's failure to `what`.
inline tl::unexpected<std::string> system_failure(const std::string& what) {
  return tl::unexpected(what + ": " + std::generic_category().message(errno));
}

}  // namespace farlist::fabric
