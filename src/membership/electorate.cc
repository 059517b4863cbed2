#include "membership/electorate.h"

#include <cstring>

#include <absl/strings/str_split.h>

namespace farlist {

bool Electorate::is_met_by(const Seats& in_favour) const {
  const auto has_most = [&](const Seats& seats) {
    return 2 * count_among(in_favour, seats) > seats.size();
  };
  return has_most(witnesses) && (!next || has_most(*next));
}

// Text that ends with a zero.
std::vector<uint64_t> Electorate::encode(size_t most) const {
  const std::string text = encode_seats(witnesses) + (next ? '\t' + encode_seats(*next) : "");
  std::vector<uint64_t> words(text.size() / sizeof(uint64_t) + 1);
  if (words.size() > most) return {0};
  std::memcpy(words.data(), text.data(), text.size());
  return words;
}

Electorate Electorate::decode(std::span<const uint64_t> words) {
  const auto* const letters = reinterpret_cast<const char*>(words.data());
  const std::string text(letters, strnlen(letters, words.size_bytes()));
  const std::vector<std::string> parts = absl::StrSplit(text, '\t');
  Electorate read{decode_seats(parts.front()).value_or(Seats())};
  if (parts.size() > 1) read.next = decode_seats(parts.back()).value_or(Seats());
  return read;
}

}  // namespace farlist
