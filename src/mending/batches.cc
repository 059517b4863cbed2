#include "mending/batches.h"

#include "list/members/slip.h"

namespace farlist {
namespace {

// A mark that one copy has may have been seen, so it stands.
Link verdict_of(const Slot& status) {
  const Link on_primary(status.witness.word);
  if (status.link.marked()) return status.link;
  return on_primary.marked() ? on_primary : status.link.pointing_to(next_of(status), kAbortMark);
}

}  // namespace

const Slot* StillBatches::find(Pointer slip) const {
  const auto found = slips_.find(slip.bits());
  return found != slips_.end() ? &found->second : nullptr;
}

StillBatches::Chain StillBatches::chain_of(const Slot& member) const {
  const Slot* slip = find(member.condition().slip());
  if (slip == nullptr) return Chain::kBroken;
  Chain chain = Chain::kSound;
  Pointer next = status_of(*slip);
  for (size_t steps = 0; next; ++steps, next = next_of(*slip)) {
    slip = find(next);
    if (slip == nullptr || steps > slips_.size()) return Chain::kBroken;
    if (pieces_.standing(next) != Standing::kSound) chain = Chain::kDoubtful;
  }
  return chain;
}

// A batch whose status is gone has usually committed, long ago.
void StillBatches::finish(Piece& member, std::vector<Edit>& edits) {
  const Slot& slot = member.slot;
  const Slot* const slip = find(slot.condition().slip());
  const Pointer place = slip != nullptr ? status_of(*slip) : slot.condition().slip();
  if (pieces_.standing(place) == Standing::kLost) return;  // The list must go on answering `lost`.
  const Slot* const status = find(place);
  if (status != nullptr && decided_.insert(place.bits()).second) {
    const std::array before{status->link.word(), status->witness.word};
    edits.push_back({link_of(place), before, verdict_of(*status).word()});
  }
  const bool commits = status == nullptr || verdict_of(*status).mark() == kCommitMark;
  const std::optional<uint64_t> value = slot.value_if(commits, slip != nullptr ? slip->value : 0);
  member.is_present = value.has_value();
  // Only the sweep can bring an old value back. An edit of it could hit a later use of the slot.
  if (!value || (*value != slot.value && chain_of(slot) != Chain::kBroken)) return;
  edits.push_back(
      {slot_word(slot.self, Slot::kExtraWord), {slot.extra, slot.extra}, slot.lifted_extra()});
}

}  // namespace farlist
