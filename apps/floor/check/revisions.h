// Which revisions of one order a reader may see at what time, by the answers about its replaces.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "floor/check/presence.h"

namespace farlist::floor {

// Only an order's own gateway replaces it, one revision after another. Each answer therefore bounds
// the time at which one revision was written.
class Revisions {
 public:
  void note_replace(const Operation& replace) {
    const bool ok = replace.outcome == Operation::Outcome::kOk;
    if (!ok && replace.outcome != Operation::Outcome::kInDoubt) return;
    if (writes_.size() < replace.revision) writes_.resize(replace.revision);
    Write& write = writes_[replace.revision - 1];
    write.not_before = std::min(write.not_before, replace.began);
    if (ok) write.done_by = std::min(write.done_by, replace.ended);
  }

  // The order had this revision at some moment of the span. Call it after every `note_replace`, and
  // in the order of `began`.
  std::optional<Presence::Contradiction> note_sighting(Revision revision, Nanos began,
                                                       Nanos ended) {
    if (revision > 0) {
      if (revision > writes_.size() || ended < writes_[revision - 1].not_before) {
        return {{Violation::kGarbage, "was shown with a value that nobody had written yet"}};
      }
      writes_[revision - 1].done_by = std::min(writes_[revision - 1].done_by, ended);
    }
    // The gateway knew that the next revision was written before it sent any later one.
    if (revision < writes_.size() && writes_[revision].done_by < began) {
      return {{Violation::kLost, "was shown with a value that had been replaced"}};
    }
    return std::nullopt;
  }

 private:
  struct Write {
    Nanos not_before = kNever;
    Nanos done_by = kNever;
  };

  std::vector<Write> writes_;  // From revision 1 on.
};

}  // namespace farlist::floor
