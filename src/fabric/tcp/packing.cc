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
              kMaxRequestFrameBytes / sizeof(ChainHeader) < LabelChains::kMax);

constexpr size_t kOnlyTheHeader = LabelChains::kMax;
constexpr size_t kHeaderWords = kExtensionHeaderBytes / sizeof(uint64_t);

constexpr size_t longest_frame(size_t frame_bytes) {
  return kLabelBytes + longest_packed(words_in_columns(frame_bytes, 0));
}

using BlockLength = uint32_t;
// A block takes no more frames once it has this many bytes. None of it is of use before all of it
// has arrived, and the same is so of a TLS record, which it then usually fits.
constexpr size_t kFullBlockBytes = 12'000;
constexpr size_t kLongestBlock = kFullBlockBytes + longest_frame(kMaxReplyFrameBytes);

// Any number would be right. It is good if frames with the same extension header share it.
size_t route_of(std::span<const std::byte> frame) {
  if (!is_extension_frame(frame)) return 0;
  std::array<uint64_t, kHeaderWords> header{};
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
    has_packed_body(*frame) ? pack_header(*frame) : pack_frame(*frame);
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
  std::byte* const to = block_.reserve(longest_frame(frame.size()));
  std::memcpy(to, &label, kLabelBytes);
  block_.commit(pack_words(room.first(in_whole_pairs(words)), to + kLabelBytes) - to);
  histories_.end_frame(route, words);
}

void Packer::pack_header(std::span<const std::byte> frame) {
  const size_t route = route_of(frame);
  const auto header = histories_.begin_frame(route, kHeaderWords);
  std::memcpy(header.data(), frame.data(), kExtensionHeaderBytes);
  const uint64_t label =
      LabelLength::put(frame.size()) | LabelRoute::put(route) | LabelChains::put(kOnlyTheHeader);
  std::byte* const to = block_.reserve(longest_frame(frame.size()));
  std::memcpy(to, &label, kLabelBytes);
  std::byte* const body = pack_words(header, to + kLabelBytes);
  block_.commit(std::ranges::copy(frame.subspan(kExtensionHeaderBytes), body).out - to);
  histories_.end_frame(route, kHeaderWords);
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
    if (bytes > kMaxReplyFrameBytes) return false;  // X1
    const std::span<const std::byte> rest(from + kLabelBytes, end);
    std::byte* const to = plain.reserve_frame(bytes);
    from = LabelChains::of(label) == kOnlyTheHeader ? unpack_header(label, rest, to)
                                                    : unpack_frame(label, rest, to);
    if (from == nullptr) return false;
    plain.commit_frame(bytes);
  }
  return true;
}

const std::byte* Unpacker::unpack_frame(uint64_t label, std::span<const std::byte> rest,
                                        std::byte* to) {
  const size_t bytes = LabelLength::of(label);
  const size_t chains = LabelChains::of(label);
  if (chains * sizeof(ChainHeader) > bytes) return nullptr;
  const size_t words = words_in_columns(bytes, chains);
  const auto room = histories_.begin_frame(LabelRoute::of(label), in_whole_pairs(words));
  const std::byte* const next = unpack_words(rest.data(), std::to_address(rest.end()), room);
  if (next == nullptr || !restore_from_columns(room.first(words), chains, {to, bytes})) {
    return nullptr;
  }
  histories_.end_frame(LabelRoute::of(label), words);
  return next;
}

const std::byte* Unpacker::unpack_header(uint64_t label, std::span<const std::byte> rest,
                                         std::byte* to) {
  if (LabelLength::of(label) < kExtensionHeaderBytes) return nullptr;
  const size_t body_bytes = LabelLength::of(label) - kExtensionHeaderBytes;
  const std::byte* const end = std::to_address(rest.end());
  const auto header = histories_.begin_frame(LabelRoute::of(label), kHeaderWords);
  const std::byte* const body = unpack_words(rest.data(), end, header);
  if (body == nullptr || static_cast<size_t>(end - body) < body_bytes) return nullptr;
  std::memcpy(to, header.data(), kExtensionHeaderBytes);
  std::copy_n(body, body_bytes, to + kExtensionHeaderBytes);
  histories_.end_frame(LabelRoute::of(label), kHeaderWords);
  return body + body_bytes;
}

}  // namespace farlist::fabric::tcp
