#include "list/names/name.h"

#include <algorithm>
#include <array>

namespace farlist {
namespace {

// A name is a number, whose digits are its letters. They count from 1, so that lengths differ.
struct Alphabet {
  std::string_view letters;
  uint64_t base;
};

constexpr size_t kLongestName = 32;

constexpr std::string_view kAllLetters =
    "-.0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz!#$%&()*+,:<=>?@[]^{|}~";
constexpr Alphabet kPlain{kAllLetters.substr(0, 65), 66};
// Its names come after all plain ones. Its last letter is the digit 88, so that all fit in 207
// bits.
constexpr Alphabet kWide{kAllLetters, 88};
static_assert(kAllLetters.size() == kWide.base);
constexpr uint32_t kOverflowBitsInAnOwner = 10;
constexpr std::string_view kNeverFirst = "#*";  // They begin a comment, and stand for every list.

// A number of 256 bits, the lowest word first.
struct Number {
  std::array<uint64_t, 4> words{};

  constexpr void push(uint64_t base, __uint128_t digit) {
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
  // Gives whether that has carried beyond the highest word.
  bool add(const Number& other) {
    __uint128_t sum = 0;
    for (size_t i = 0; i < words.size(); ++i) {
      sum = (sum >> 64) + words[i] + other.words[i];
      words[i] = static_cast<uint64_t>(sum);
    }
    return sum >> 64 != 0;
  }
  constexpr Number negated() const {
    Number result{{~words[0], ~words[1], ~words[2], ~words[3]}};
    result.push(1, 1);
    return result;
  }
};

constexpr Number kFirstWideName = [] {
  Number number{{1}};
  for (size_t i = 0; i < kLongestName; ++i) number.push(kPlain.base, 0);
  return number;
}();

std::optional<Number> number_of(std::string_view text, const Alphabet& alphabet) {
  if (text.size() > kLongestName) return std::nullopt;
  Number number;
  for (const char letter : text) {
    const size_t digit = alphabet.letters.find(letter);
    if (digit == std::string_view::npos) return std::nullopt;
    number.push(alphabet.base, digit + 1);
  }
  return number;
}

// Names that end alike still spread over the parts.
uint64_t scatter(const Key& key) { return mix(key.price ^ mix(key.time ^ mix(key.id))); }

}  // namespace

std::optional<Name> Name::parse(std::string_view text) {
  if (text.empty() || kNeverFirst.find(text.front()) != std::string_view::npos) return std::nullopt;
  const std::optional<Number> plain = number_of(text, kPlain);
  const std::optional<Number> found = plain ? plain : number_of(text, kWide);
  if (!found) return std::nullopt;
  Number number = *found;
  if (!plain) number.add(kFirstWideName);
  const uint64_t rest = number.pop(kParts);
  // The lowest word leads, as it is the one in which names differ most.
  const Key key{static_cast<int64_t>(number.words[0]), number.words[1], number.words[2]};
  return Name{key, static_cast<uint32_t>((rest + scatter(key)) % kParts),
              static_cast<uint32_t>(number.words[3])};
}

Name Name::of_head(const Slot& head) {
  const uint64_t overflow =
      Slot::EndOfName::of(head.value) << kOverflowBitsInAnOwner | head.owner.as_created().detail();
  return {head.key, static_cast<uint32_t>(Slot::Part::of(head.value)),
          static_cast<uint32_t>(overflow)};
}

Slot Name::head(List list, Claim claim, uint64_t salt) const {
  return {.owner = Owner(list, Owner::kHead, claim, overflow % (1U << kOverflowBitsInAnOwner)),
          .key = key,
          .value = Slot::Part::put(part) | Slot::Salt::put(salt) |
                   Slot::EndOfName::put(overflow >> kOverflowBitsInAnOwner),
          .claim = claim};
}

uint64_t Name::low_bits() const {
  return static_cast<uint64_t>(key.price) * kParts + (part - scatter(key)) % kParts;
}

std::string Name::text() const {
  Number number{{static_cast<uint64_t>(key.price), key.time, key.id, overflow}};
  number.push(kParts, (part - scatter(key)) % kParts);
  Number beyond = number;
  const bool is_wide = beyond.add(kFirstWideName.negated());
  if (is_wide) number = beyond;
  const uint64_t base = (is_wide ? kWide : kPlain).base;
  std::string text;
  while (number.add(Number{{1}}.negated())) text += kAllLetters[number.pop(base)];
  std::ranges::reverse(text);
  return text;
}

}  // namespace farlist
