#include "fabric/tcp/packed_words.h"

#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include <simde/x86/ssse3.h>

namespace farlist::fabric::tcp {
namespace {

constexpr uint64_t kAllBits = ~uint64_t{0};
constexpr unsigned kDiffers = 8;

// Its masks choose terms of one formula, so that following a rule takes no branch.
struct Rule {
  ptrdiff_t distance = 1;
  uint64_t copies = kAllBits;  // The word at that distance.
  uint64_t steps = 0;          // Adds the step between the last two pairs.
  uint64_t flips = 0;          // Flips the bits in which the two words before the last differ.

  uint64_t predict(const uint64_t* at) const {
    return ((at[-distance] & copies) + ((at[-2] - at[-4]) & steps)) ^ ((at[-2] ^ at[-3]) & flips);
  }
};

// The eight that shortened a floor's traffic most: journal/packing.md.
constexpr std::array<Rule, 8> kRules{{{.copies = 0},
                                      {.distance = 1},
                                      {.distance = 2},
                                      {.distance = 5},
                                      {.distance = 6},
                                      {.distance = kHistoryWords},
                                      {.distance = 2, .steps = kAllBits},
                                      {.distance = 1, .flips = kAllBits}}};

// For each set of a word's bytes, the shuffles that move them together and apart again.
struct Shuffles {
  constexpr Shuffles() {
    constexpr uint8_t kZero = 0x80;
    for (unsigned set = 0; set < together.size(); ++set) {
      apart[set].fill(kZero);
      for (size_t byte = 0, place = 0; byte < sizeof(uint64_t); ++byte) {
        if ((set >> byte & 1) == 0) continue;
        together[set][place] = byte;
        apart[set][byte] = place++;
      }
    }
  }

  std::array<std::array<uint8_t, sizeof(uint64_t)>, 256> together{};
  std::array<std::array<uint8_t, sizeof(uint64_t)>, 256> apart{};
};
constexpr Shuffles kShuffles;

simde__m128i load_word(const void* at) { return simde_mm_loadu_si64(at); }
simde__m128i load_pair(const uint64_t* at) { return simde_mm_loadu_si128(at); }

// For each word of a pair, eight times the bytes that a rule gets right, plus the rule's number.
// It only guides the choice of a rule, so a mistake here could cost bytes but not corrupt them.
template <size_t kRule>
simde__m128i score(const uint64_t* at) {
  constexpr Rule kHow = kRules[kRule];
  const simde__m128i zero = simde_mm_setzero_si128();
  simde__m128i guess = kHow.copies != 0 ? load_pair(at - kHow.distance) : zero;
  if constexpr (kHow.steps != 0) {
    guess = simde_mm_add_epi64(guess, simde_mm_sub_epi64(load_pair(at - 2), load_pair(at - 4)));
  }
  if constexpr (kHow.flips != 0) {
    guess = simde_mm_xor_si128(guess, simde_mm_xor_si128(load_pair(at - 2), load_pair(at - 3)));
  }
  const simde__m128i right = simde_mm_cmpeq_epi8(load_pair(at), guess);
  const simde__m128i sum =
      simde_mm_sad_epu8(simde_mm_and_si128(right, simde_mm_set1_epi8(kRules.size())), zero);
  return simde_mm_or_si128(sum, simde_mm_set1_epi64x(kRule));
}

template <size_t... kRule>
std::pair<unsigned, unsigned> best_rules(const uint64_t* at,
                                         std::index_sequence<kRule...> /*all*/) {
  simde__m128i best = simde_mm_setzero_si128();
  ((best = simde_mm_max_epi16(best, score<kRule>(at))), ...);
  return {static_cast<unsigned>(simde_mm_cvtsi128_si32(best)) % kRules.size(),
          static_cast<unsigned>(simde_mm_extract_epi16(best, 4)) % kRules.size()};
}

// Returns the word's code.
inline unsigned pack_word(const uint64_t* at, unsigned rule, std::byte*& to) {
  const uint64_t difference = *at ^ kRules[rule].predict(at);
  const simde__m128i bytes = load_word(&difference);
  const auto set = static_cast<uint8_t>(
      ~simde_mm_movemask_epi8(simde_mm_cmpeq_epi8(bytes, simde_mm_setzero_si128())));
  to[0] = std::byte{set};
  simde_mm_storeu_si64(to + 1, simde_mm_shuffle_epi8(bytes, load_word(&kShuffles.together[set])));
  const unsigned differs = set != 0 ? 1 : 0;
  to += differs + std::popcount(set);
  return rule + differs * kDiffers;
}

inline void unpack_word(uint64_t* at, unsigned code, const std::byte*& from) {
  const unsigned differs = code / kDiffers;
  const unsigned set = std::to_integer<unsigned>(from[0]) & -differs;
  const auto difference = static_cast<uint64_t>(simde_mm_cvtsi128_si64(
      simde_mm_shuffle_epi8(load_word(from + 1), load_word(&kShuffles.apart[set]))));
  *at = kRules[code % kDiffers].predict(at) ^ difference;
  from += differs + std::popcount(set);
}

}  // namespace

std::byte* pack_words(std::span<const uint64_t> words, std::byte* to) {
  for (const uint64_t* at = words.data(); at != words.data() + words.size(); at += 2) {
    const auto [first, second] = best_rules(at, std::make_index_sequence<kRules.size()>());
    std::byte& codes = *to++;
    const unsigned low = pack_word(at, first, to);
    codes = static_cast<std::byte>(pack_word(at + 1, second, to) << 4 | low);
  }
  return to;
}

const std::byte* unpack_words(const std::byte* from, const std::byte* end,
                              std::span<uint64_t> words) {
  for (uint64_t* at = words.data(); at != words.data() + words.size(); at += 2) {
    const auto codes = std::to_integer<unsigned>(*from++);
    unpack_word(at, codes & 15, from);
    unpack_word(at + 1, codes >> 4, from);
    if (from > end) return nullptr;
  }
  return from;
}

}  // namespace farlist::fabric::tcp
