#include "mirror/transcript.h"

#include <cstring>

#include "mirror/word_array.h"

namespace farlist {
namespace {

constexpr uint32_t kSlotWords = Geometry::kSlotBytes / kWordBytes;
constexpr uint32_t kSlotsInAFan = Geometry::kPageBytes / Geometry::kSlotBytes;
constexpr uint32_t kWrapGuardWord = header::kWrapGuard / kWordBytes;

// Where a block begins, counted in slots.
using Place = uint16_t;
static_assert(kMaxRegionBytes / Geometry::kSlotBytes - 1 <= UINT16_MAX);
constexpr Place kDoomFollows = 0;
// The low bits of a generation. Two copies of a block are at most one use apart.
using Use = uint8_t;

// Empty if no slot or fan begins there.
template <typename Word>
std::span<Word> links_at(const Geometry& geometry, std::span<Word> words, uint32_t place) {
  if (place == Geometry::kCatalogueSlot || geometry.slots().has(place)) {
    return words.subspan(place * kSlotWords + 1, 1);
  }
  if (place % kSlotsInAFan != 0 || !geometry.fans().has(place / kSlotsInAFan)) return {};
  return words.subspan(place * kSlotWords + WordArray::kHeaderWords, WordArray::kMostWords);
}

template <typename T>
void append(std::string& bytes, T number) {
  bytes.append(reinterpret_cast<const char*>(&number), sizeof number);
}

template <typename T>
bool take(std::string_view& bytes, T& number) {
  if (bytes.size() < sizeof number) return false;
  std::memcpy(&number, bytes.data(), sizeof number);
  bytes.remove_prefix(sizeof number);
  return true;
}

}  // namespace

std::string Transcript::of(const Geometry& geometry, std::span<const uint64_t> words) {
  std::string bytes;
  append(bytes, words[kWrapGuardWord]);
  for (uint32_t place = 0; place < words.size() / kSlotWords; ++place) {
    const std::span<const uint64_t> links = links_at(geometry, words, place);
    const std::span<const uint64_t> block = words.subspan(place * kSlotWords, kSlotWords);
    const uint64_t use = use_of(block.front());
    // A head of the catalogue is never claimed.
    const bool in_use = place == Geometry::kCatalogueSlot || is_held_for(block.back(), use);
    if (links.empty() || !in_use) continue;
    if (is_doomed(block.front())) append(bytes, kDoomFollows);
    append(bytes, static_cast<Place>(place));
    append(bytes, static_cast<Use>(use));
    for (const uint64_t link : links) append(bytes, link);
  }
  return bytes;
}

bool Transcript::apply(const Geometry& geometry, std::string_view bytes,
                       std::span<uint64_t> words) {
  if (!take(bytes, words[kWrapGuardWord])) return false;
  while (!bytes.empty()) {
    Place place = 0;
    Use use = 0;
    if (!take(bytes, place)) return false;
    const bool dooms = place == kDoomFollows;
    if ((dooms && !take(bytes, place)) || !take(bytes, use)) return false;
    const std::span<uint64_t> links = links_at(geometry, words, place);
    if (links.empty()) return false;
    uint64_t& owner = words[size_t{place} * kSlotWords];
    const bool same_use = static_cast<Use>(use_of(owner)) == use;
    if (dooms && same_use) owner = as_doomed(owner);
    for (uint64_t& link : links) {
      uint64_t served = 0;
      if (!take(bytes, served)) return false;
      if (same_use) link = served;
    }
  }
  return true;
}

}  // namespace farlist
