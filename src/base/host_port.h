// HOST:PORT, with brackets round an IPv6 address.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/decimal.h"

namespace farlist {

// Whether it has the form of a name, or of an address without brackets.
inline bool is_host(std::string_view text) {
  constexpr size_t kLongest = 254;
  constexpr std::string_view kLetters =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.:%";
  return !text.empty() && text.size() <= kLongest &&
         text.find_first_not_of(kLetters) == std::string_view::npos &&
         std::ranges::count(text, ':') != 1;  // One colon is followed by a port.
}

inline std::string_view without_brackets(std::string_view host) {
  return host.starts_with('[') && host.ends_with(']') ? host.substr(1, host.size() - 2) : host;
}

struct HostPort {
  std::string host;  // Without brackets.
  uint16_t port = 0;

  static std::optional<HostPort> parse(std::string_view text) {
    const size_t colon = text.rfind(':');
    uint16_t port = 0;
    if (colon == std::string_view::npos) return std::nullopt;
    if (!parse_decimal(text.substr(colon + 1), port)) return std::nullopt;
    const std::string_view host = without_brackets(text.substr(0, colon));
    if (!is_host(host)) return std::nullopt;
    return HostPort{std::string(host), port};
  }
};

}  // namespace farlist
