#pragma once

#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

#include <fmt/format.h>
#include <tl/expected.hpp>

namespace farlist {

// The outcome of work off the data path, where an error is a sentence for people.
template <typename T>
using Answer = tl::expected<T, std::string>;

template <typename... Args>
tl::unexpected<std::string> failure(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(fmt::format(format, std::forward<Args>(args)...));
}

// A failure that ends with what `errno` has to say.
template <typename... Args>
tl::unexpected<std::string> system_failure(fmt::format_string<Args...> format, Args&&... args) {
  const std::string cause = std::generic_category().message(errno);
  return failure("{}: {}", fmt::format(format, std::forward<Args>(args)...), cause);
}

}  // namespace farlist

// Returns from the enclosing function if `outcome`, a tl::expected, holds an error.
#define FARLIST_TRY(outcome)                                                         \
  do {                                                                               \
    if (const auto& tried = (outcome); !tried) return tl::unexpected(tried.error()); \
  } while (false)
