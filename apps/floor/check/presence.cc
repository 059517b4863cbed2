#include "floor/check/presence.h"

#include <algorithm>

namespace farlist::floor {

void Presence::note_update(const Operation& operation) {
  const bool ok = operation.outcome == Operation::Outcome::kOk;
  const bool in_doubt = operation.outcome == Operation::Outcome::kInDoubt;
  if (operation.kind == Operation::Kind::kInsert) {
    told_exists_ |= operation.outcome == Operation::Outcome::kExists;
    ever_in_doubt_ |= in_doubt;
    if (ok || operation.outcome == Operation::Outcome::kExists) {
      must_from_ = std::min(must_from_, operation.ended);
    }
    if (!ok && !in_doubt) return;
    ++lives_;
    may_from_ = std::min(may_from_, operation.began);
    inserts_ended_ = std::max(inserts_ended_, operation.ended);
    return;
  }
  if (ok || in_doubt) first_cancel_began_ = std::min(first_cancel_began_, operation.began);
  if (!ok) return;
  ++cancels_;
  must_from_ = std::min(must_from_, operation.ended);
  seen_until_ = std::max(seen_until_, operation.began);
  may_until_ = std::min(may_until_, operation.ended);
}

std::optional<Presence::Contradiction> Presence::contradiction() const {
  if (told_exists_ && !ever_in_doubt_) {
    return Contradiction{Violation::kWrongAnswer, "was new, but its insert said `exists`"};
  }
  if (cancels_ > (may_live_twice() ? lives_ : std::min<uint16_t>(lives_, 1))) {
    return Contradiction{Violation::kGhost, "was cancelled more often than it was inserted"};
  }
  if (may_until_ < may_from_)
    return Contradiction{Violation::kGhost, "was cancelled before its insert"};
  return std::nullopt;
}

void Presence::note_sighting(Nanos began, Nanos ended) {
  if (!may_overlap(began, ended)) return;  // The check of walks reports this.
  must_from_ = std::min(must_from_, ended);
  seen_until_ = std::max(seen_until_, began);
}

std::optional<Presence::Contradiction> Presence::note_absence(Nanos began, Nanos ended) {
  if (began <= must_from()) return std::nullopt;
  if (ended < must_until()) {
    return Contradiction{Violation::kLost, "was in its list, but an update said `absent`"};
  }
  may_until_ = std::min(may_until_, ended);
  return std::nullopt;
}

}  // namespace farlist::floor
