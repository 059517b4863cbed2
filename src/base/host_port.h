// HOST:PORT, with brackets round an IPv6 address.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/decimal.h"

namespace farlist {

struct HostPort {
  std::string host;  // Without brackets.
  uint16_t port = 0;

  static std::optional<HostPort> parse(std::string_view text) {
    const size_t colon = text.rfind(':');
    uint16_t port = 0;
    if (colon == 0 || colon == std::string_view::npos) return std::nullopt;
    if (!parse_decimal(text.substr(colon + 1), port)) return std::nullopt;
    std::string_view host = text.substr(0, colon);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    return HostPort{std::string(host), port};
  }
};

}  // namespace farlist
