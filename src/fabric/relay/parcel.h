// A *parcel* is a long message or reply that is packed from one end of its route to the other, so
// that the relays in between only copy it. Packing is the dearest thing that a link does to a byte
// (tcp/packing.h). journal/parcels.md has the measurements.
//
//   parcel  | label, 4 bytes | its columns as packed words | zeros, up to a multiple of 8 bytes |
//   label   high to low: | chains 12 | the length before packing 17 |
//
// An envelope may be lost, so a parcel has no history to be predicted from. That costs some 15
// bytes, and a short message is better left to the links.
//
// Y6: Whatever a parcel holds, it opens to at most the length that the caller allows, and to at
//     most tcp::kMostExpansion times its size.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "fabric/frames.h"

namespace farlist::fabric::relay {

// What each call returns is aligned for words, and valid until the next call of the same method.
class Parcels {
 public:
  // Nothing if `contents` are short, or would become no shorter.
  std::optional<std::span<const std::byte>> wrap(std::span<const std::byte> contents);
  // Nothing if it is malformed.
  std::optional<std::span<const std::byte>> open(std::span<const std::byte> parcel,
                                                 size_t most_bytes);

 private:
  std::span<uint64_t> room_for(size_t words);

  std::vector<uint64_t> words_;
  FrameQueue wrapped_;  // These three are only room.
  FrameQueue arrived_;
  FrameQueue opened_;
};

}  // namespace farlist::fabric::relay
