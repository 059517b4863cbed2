// Makes the frames of a connection between two machines nearly three times smaller. It lies under
// the cipher, and nothing above it sees a difference. journal/packing.md has the measurements.
//
//   stream  | block | block | ...
//   block   | its length, 4 bytes | frame | frame | ...
//   frame   | label, 5 bytes | its columns (columns.h) as packed words (packed_words.h) |
//   label   high to low: | chains 12 | route 11 | the frame's length before packing 17 |
//
// Of a frame whose body is packed already (session.h), only the header is packed here. The body
// follows as it is, and the label's chains are then all ones.
//
// Frames of one client and target begin much alike. So both ends keep the first words of the latest
// frame of each *route*, and those are the history from which the next one is predicted.
//
// X1: Whatever arrives, it unpacks to whole frames of at most kMaxReplyFrameBytes, and to at most
//     kMostExpansion times its size. Beyond those, an Unpacker holds less than 512 KiB.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "fabric/frames.h"
#include "fabric/tcp/packed_words.h"

namespace farlist::fabric::tcp {

constexpr size_t kMostExpansion = 20;  // A byte stands for two words, and those for a chain.

// What each end of a stream remembers, and its room for the frame in hand.
class RouteHistories {
 public:
  // Room for so many words, behind the route's history. Valid until the next call.
  std::span<uint64_t> begin_frame(size_t route, size_t words);
  // Remembers how those words begin, of which so many were used.
  void end_frame(size_t route, size_t words);

 private:
  std::vector<std::array<uint64_t, kHistoryWords>> histories_;
  std::vector<uint64_t> words_;
};

class Packer {
 public:
  // Takes frames from `plain` for one block, which is valid until the next call. Requires that it
  // holds whole frames, at least one.
  std::span<const std::byte> pack_block(FrameQueue& plain);

 private:
  void pack_frame(std::span<const std::byte> frame);
  void pack_header(std::span<const std::byte> frame);

  RouteHistories histories_;
  FrameQueue block_;
};

class Unpacker {
 public:
  // Where the stream goes as it arrives, in pieces of any size.
  FrameQueue& arrived() { return arrived_; }
  // Takes every whole block from there. False if one is malformed: close the connection.
  [[nodiscard]] bool unpack(FrameQueue& plain);

 private:
  bool unpack_block(std::span<const std::byte> block, FrameQueue& plain);
  // Each gives the end of what it has taken from `rest`, or null if that is malformed.
  const std::byte* unpack_frame(uint64_t label, std::span<const std::byte> rest, std::byte* to);
  const std::byte* unpack_header(uint64_t label, std::span<const std::byte> rest, std::byte* to);

  RouteHistories histories_;
  FrameQueue arrived_;
};

}  // namespace farlist::fabric::tcp
