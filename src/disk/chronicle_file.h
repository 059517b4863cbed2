// The file in which a durable node keeps what it remembers of the directory, as text
// (recovery/chronicle.h). It is replaced as a whole, so a power cut leaves this one or the last.
//
//   | "farlistC" | XXH3 of what follows, up to the text's end | kFormat | incarnation | bytes |
//   | text | zeros, up to a whole block |
#pragma once

#include <string_view>

#include "disk/format.h"

namespace farlist::disk {

constexpr const char* kChronicleName = "chronicle";

struct ChronicleFile {
  uint64_t incarnation = 0;  // That of the log beside which it belongs.
  std::string text;

  // Nothing unless the bytes are sound, and of this format.
  static std::optional<ChronicleFile> decode(std::string_view bytes);
  Answer<void> save(Drive& drive) const;
};

}  // namespace farlist::disk
