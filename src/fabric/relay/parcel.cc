#include "fabric/relay/parcel.h"

#include <algorithm>
#include <cstring>

#include "base/bits.h"
#include "base/check.h"
#include "fabric/tcp/columns.h"
#include "fabric/tcp/packed_words.h"
#include "fabric/wire.h"

namespace farlist::fabric::relay {
namespace {

using Label = uint32_t;
using LabelLength = Field<0, 17>;
using LabelChains = Field<17, 12>;
static_assert(kMaxReplyBytes <= LabelLength::kMax &&
              (kMaxMessageBytes + 64) / sizeof(ChainHeader) <= LabelChains::kMax);

constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr size_t kLeastContents = 128;

constexpr size_t padded(size_t bytes) { return (bytes + kWordBytes - 1) / kWordBytes * kWordBytes; }

}  // namespace

// Behind a history of zeros.
std::span<uint64_t> Parcels::room_for(size_t words) {
  if (words_.size() < tcp::kHistoryWords + words) words_.resize(tcp::kHistoryWords + words);
  return std::span(words_).subspan(tcp::kHistoryWords, words);
}

std::optional<std::span<const std::byte>> Parcels::wrap(std::span<const std::byte> contents) {
  FARLIST_CHECK(contents.size() <= kMaxReplyBytes);
  if (contents.size() < kLeastContents) return std::nullopt;
  const std::span<uint64_t> room = room_for(tcp::words_in_columns(contents.size(), 0) + 1);
  const size_t chains = tcp::sort_into_columns(contents, room.data());
  const size_t words = tcp::words_in_columns(contents.size(), chains);
  room[words] = 0;  // It may complete the last pair.
  const Label label = LabelLength::put(contents.size()) | LabelChains::put(chains);
  std::byte* const begin = wrapped_.reserve(sizeof label + tcp::longest_packed(words) + kWordBytes);
  std::memcpy(begin, &label, sizeof label);
  std::byte* const end =
      tcp::pack_words(room.first(tcp::in_whole_pairs(words)), begin + sizeof label);
  std::fill_n(end, kWordBytes, std::byte{});
  const size_t size = padded(end - begin);
  if (size >= contents.size()) return std::nullopt;
  return std::span(begin, size);
}

std::optional<std::span<const std::byte>> Parcels::open(std::span<const std::byte> parcel,
                                                        size_t most_bytes) {
  Label label = 0;
  if (parcel.size() < sizeof label) return std::nullopt;
  std::memcpy(&label, parcel.data(), sizeof label);
  const size_t bytes = LabelLength::of(label);
  const size_t chains = LabelChains::of(label);
  if (bytes > most_bytes || chains * sizeof(ChainHeader) > bytes) return std::nullopt;  // Y6
  // Unpacking looks beyond the end.
  std::byte* const copy = arrived_.reserve(parcel.size() + tcp::kLongestPackedPair);
  std::fill_n(std::ranges::copy(parcel, copy).out, tcp::kLongestPackedPair, std::byte{});
  const size_t words = tcp::words_in_columns(bytes, chains);
  const std::span<uint64_t> room = room_for(tcp::in_whole_pairs(words));
  const std::byte* const end = tcp::unpack_words(copy + sizeof label, copy + parcel.size(), room);
  if (end == nullptr || padded(end - copy) != parcel.size()) return std::nullopt;
  const std::span<std::byte> contents(opened_.reserve(bytes), bytes);
  if (!tcp::restore_from_columns(room.first(words), chains, contents)) return std::nullopt;
  return contents;
}

}  // namespace farlist::fabric::relay
