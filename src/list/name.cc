#include "list/name.h"

#include <algorithm>
#include <array>

namespace farlist {
namespace {

constexpr std::string_view kLetters =
    "-.0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz";
constexpr size_t kLongestName = 32;
constexpr uint64_t kBase = kLetters.size() + 1;  // Digit 0 is not used, so that lengths differ.

// A number of 256 bits, the lowest word first.
struct Wide {
  std::array<uint64_t, 4> words{};

  void push(uint64_t base, __uint128_t digit) {
    for (uint64_t& word : words) {
      digit += static_cast<__uint128_t>(word) * base;
      word = static_cast<uint64_t>(digit);
      digit >>= 64;
    }
  }
  uint64_t pop(uint64_t base) {
    __uint128_t rest = 0;
    for (auto word = words.rbegin(); word != words.rend(); ++word) {
      rest = rest << 64 | *word;
      *word = static_cast<uint64_t>(rest / base);
      rest %= base;
    }
    return static_cast<uint64_t>(rest);
  }
};

// Names that end alike still spread over the parts.
uint64_t scatter(const Key& key) { return mix(key.price ^ mix(key.time ^ mix(key.id))); }

}  // namespace

std::optional<Name> Name::parse(std::string_view text) {
  if (text.empty() || text.size() > kLongestName) return std::nullopt;
  Wide number;
  for (const char letter : text) {
    const size_t digit = kLetters.find(letter);
    if (digit == std::string_view::npos) return std::nullopt;
    number.push(kBase, digit + 1);
  }
  const uint64_t rest = number.pop(kParts);
  // The lowest word leads, as it is the one in which names differ most.
  const Key key{static_cast<int64_t>(number.words[0]), number.words[1], number.words[2]};
  return Name{key, static_cast<uint32_t>((rest + scatter(key)) % kParts)};
}

uint64_t Name::low_bits() const {
  return static_cast<uint64_t>(key.price) * kParts + (part - scatter(key)) % kParts;
}

std::string Name::text() const {
  Wide number{{static_cast<uint64_t>(key.price), key.time, key.id}};
  number.push(kParts, (part - scatter(key)) % kParts);
  std::string text;
  while (const uint64_t digit = number.pop(kBase)) text += kLetters[digit - 1];
  std::ranges::reverse(text);
  return text;
}

}  // namespace farlist
