// The files in which a durable node keeps what it remembers of the directory, as text
// (recovery/chronicle.h). There are two with the same bytes. They have room to spare from the
// start, and are overwritten in turn. So a full disk does not stop them, and a power cut leaves one
// with this text or the last.
//
//   | "farlistC" | XXH3 of what follows, up to the text's end | kFormat | incarnation | bytes |
//   | text | anything |
#pragma once

#include <string_view>

#include "disk/format.h"

namespace farlist::disk {

// A reader takes the first that is sound.
constexpr std::array kChronicleNames{"chronicle", "chronicle.2"};

struct ChronicleFile {
  uint64_t incarnation = 0;  // That of the log beside which it belongs.
  std::string text;

  // Nothing unless the bytes are sound, and of this format.
  static std::optional<ChronicleFile> decode(std::string_view bytes);
  Answer<void> save(Drive& drive) const;
  static Answer<void> remove(Drive& drive);
};

}  // namespace farlist::disk
