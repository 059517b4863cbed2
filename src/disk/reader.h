// Reads a log (format.h) back into memory. It changes no byte of the file, and trusts none.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "disk/format.h"

namespace farlist::disk {

// Nothing if neither is sound. Fails if a read does, or if the file is of a later format.
Answer<std::optional<Anchor>> read_anchor(File& file);

// How far a log has come.
struct Progress {
  Joint head;
  Group stamp = 0;
  uint64_t beat = 0;
  std::deque<Joint> milestones;  // After the anchor's `first`. Later anchors may point there.

  // Moves the head past a group that is on the disk.
  void pass(const GroupHeader& group, const Anchor& anchor);
};

struct Replay {
  Progress progress;
  // The group after the head was begun, and is not sound. A power cut leaves that. So does damage
  // to the last group, which only the witnesses can tell apart (membership/resumption.h).
  bool has_torn_tail = false;
};

// Why a log could not be replayed.
struct Unreadable {
  std::string text;
  // Its bytes are not as they were written. Otherwise a read has failed, and the next may not.
  bool is_damaged = false;
};

// Requires an image of zeros, of the anchor's shape. After a failure the image is of no use.
tl::expected<Replay, Unreadable> replay(File& file, const Anchor& anchor, Image image);

}  // namespace farlist::disk
