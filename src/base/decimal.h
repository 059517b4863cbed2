#pragma once

#include <charconv>
#include <concepts>
#include <string_view>

namespace farlist {

// Whether all of `text` is a decimal number that fits `number`: no blanks, no plus, no other base.
bool parse_decimal(std::string_view text, std::integral auto& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end();
}

}  // namespace farlist
