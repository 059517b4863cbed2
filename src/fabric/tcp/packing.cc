#include "fabric/tcp/packing.h"

#include <algorithm>
#include <cstring>

#include "base/bits.h"
#include "base/check.h"
#include "fabric/tcp/columns.h"
#include "fabric/tcp/session.h"

namespace farlist::fabric::tcp {
namespace {

using LabelLength = Field<0, 17>;
using LabelRoute = Field<17, 11>;
using LabelChains = Field<28, 12>;
constexpr size_t kLabelBytes = 5;
static_assert(kMaxReplyFrameBytes <= LabelLength::kMax &&
              kMaxRequestFrameBytes / sizeof(ChainHeader) <= LabelChains::kMax);

constexpr size_t in_whole_pairs(size_t words) { return words + words % 2; }
constexpr size_t longest_packed(size_t frame_bytes) {
  return kLabelBytes + in_whole_pairs(words_in_columns(frame_bytes, 0)) / 2 * kLongestPackedPair;
}

using BlockLength = uint32_t;
// A block takes no more frames once it has this many bytes. None of it is of use before all of it
// has arrived, and the same is so of a TLS record, which it then usually fits.
constexpr size_t kFullBlockBytes = 12'000;
constexpr size_t kLongestBlock = kFullBlockBytes + longest_packed(kMaxReplyFrameBytes);

// Any number would be right. It is good if frames with the same extension header share it.
size_t route_of(std::span<const std::byte> frame) {
  if (!is_extension_frame(frame)) return 0;
  std::array<uint64_t, kExtensionHeaderBytes / sizeof(uint64_t)> header{};
  std::memcpy(header.data(), frame.data(), sizeof header);
  uint64_t hash = 0;
  for (const uint64_t word : header) hash = (hash ^ word) * 0x9e37'79b9'7f4a'7c15;
  return hash / (UINT64_MAX / (LabelRoute::kMax + 1) + 1);
}

}  // namespace

std::span<uint64_t> RouteHistories::begin_frame(size_t route, size_t words) {
  if (histories_.size() <= route) histories_.resize(route + 1);
  if (words_.size() < kHistoryWords + words) words_.resize(kHistoryWords + words);
  std::ranges::copy(histories_[route], words_.begin());
  return std::span(words_).subspan(kHistoryWords, words);
}

void RouteHistories::end_frame(size_t route, size_t words) {
  std::copy_n(words_.begin() + kHistoryWords, std::min(words, kHistoryWords),
              histories_[route].begin());
}

std::span<const std::byte> Packer::pack_block(FrameQueue& plain) {
  block_.consume(block_.bytes().size());
  block_.reserve(sizeof(BlockLength));
  block_.commit(sizeof(BlockLength));
  for (; !plain.empty() && block_.bytes().size() < kFullBlockBytes; plain.pop()) {
    const auto frame = plain.front();
    FARLIST_CHECK(frame && frame->size() <= kMaxReplyFrameBytes);
    pack_frame(*frame);
  }
  const BlockLength length = block_.bytes().size() - sizeof length;
  std::memcpy(block_.reserve(0) - block_.bytes().size(), &length, sizeof length);
  return block_.bytes();
}

void Packer::pack_frame(std::span<const std::byte> frame) {
  const size_t route = route_of(frame);
  const auto room = histories_.begin_frame(route, words_in_columns(frame.size(), 0) + 1);
  const size_t chains = sort_into_columns(frame, room.data());
  const size_t words = words_in_columns(frame.size(), chains);
  room[words] = 0;  // It may complete the last pair.
  const uint64_t label =
      LabelLength::put(frame.size()) | LabelRoute::put(route) | LabelChains::put(chains);
  std::byte* const to = block_.reserve(longest_packed(frame.size()));
  std::memcpy(to, &label, kLabelBytes);
  block_.commit(pack_words(room.first(in_whole_pairs(words)), to + kLabelBytes) - to);
  histories_.end_frame(route, words);
}

bool Unpacker::unpack(FrameQueue& plain) {
  std::fill_n(arrived_.reserve(kLongestPackedPair), kLongestPackedPair,
              std::byte{});  // To look at.
  for (BlockLength length = 0; arrived_.bytes().size() >= sizeof length;) {
    std::memcpy(&length, arrived_.bytes().data(), sizeof length);
    if (length > kLongestBlock) return false;
    if (arrived_.bytes().size() < sizeof length + length) break;
    if (!unpack_block(arrived_.bytes().subspan(sizeof length, length), plain)) return false;
    arrived_.consume(sizeof length + length);
  }
  return true;
}

bool Unpacker::unpack_block(std::span<const std::byte> block, FrameQueue& plain) {
  const std::byte* const end = block.data() + block.size();
  for (const std::byte* from = block.data(); from != end;) {
    uint64_t label = 0;
    if (static_cast<size_t>(end - from) < kLabelBytes) return false;
    std::memcpy(&label, from, sizeof label);  // Its fields leave out the bytes that follow it.
    const size_t bytes = LabelLength::of(label);
    const size_t chains = LabelChains::of(label);
    if (bytes > kMaxReplyFrameBytes || chains * sizeof(ChainHeader) > bytes) return false;  // X1
    const size_t words = words_in_columns(bytes, chains);
    const auto room = histories_.begin_frame(LabelRoute::of(label), in_whole_pairs(words));
    from = unpack_words(from + kLabelBytes, end, room);
    if (from == nullptr ||
        !restore_from_columns(room.first(words), chains, {plain.reserve_frame(bytes), bytes})) {
      return false;
    }
    plain.commit_frame(bytes);
    histories_.end_frame(LabelRoute::of(label), words);
  }
  return true;
}

}  // namespace farlist::fabric::tcp
