#include "sim/batch_monitor.h"

#include "sim/audit.h"

namespace farlist::sim {

BatchMonitor::BatchMonitor(World& world) : world_(world) {
  world.network().watchers.emplace_back([this](const Effect& effect) { on_effect(effect); });
}

void BatchMonitor::on_effect(const Effect& effect) {
  const Access& access = effect.access;
  if (access.fills() || !access.on_mirror()) return;
  const Geometry& geometry = world_.geometry();
  const Pointer block(access.key.home(), access.offset() / Geometry::kSlotBytes, 0);
  if (access.writes() && access.at_slot_word(geometry, Slot::kOwnerWord) &&
      Owner(access.desired).kind() == Owner::kStatus) {
    owners_[block.block()] = effect.process;
  }
  if (owners_.empty() || !access.is_cas() || !world_.is_current(effect)) return;
  const bool marks =
      access.at_slot_word(geometry, Slot::kLinkWord) && Link(access.desired).marked();
  const bool retires = access.at_slot_word(geometry, Slot::kClaimWord) &&
                       Claim(access.expected).held() && !Claim(access.desired).held();
  const std::optional<Slot> slot = marks || retires ? world_.on_mirror(block) : std::nullopt;
  if (!slot || !slot->owner.written_under(slot->claim)) return;
  if (marks) on_mark(effect, *slot);
  if (retires && is_status(*slot)) on_retirement(effect, *slot);
}

bool BatchMonitor::is_owner(const Effect& effect, const Slot& status) const {
  const auto owner = owners_.find(status.self.block());
  return owner != owners_.end() && owner->second == effect.process;
}

void BatchMonitor::on_mark(const Effect& effect, const Slot& slot) {
  if (is_status(slot)) {
    const bool commits = Link(effect.access.desired).mark() == kCommitMark;
    if (commits) ++world_.tally()[Rare::kBatchCommitted];
    if (!commits && !is_owner(effect, slot)) ++world_.tally()[Rare::kBatchAbortedByAnother];
    return;
  }
  if (slot.owner.kind() != Owner::kEntry || !slot.is_conditional()) return;
  std::optional<Slot> status = world_.on_mirror(slot.condition().slip());
  if (status && status->intact() && is_slip(*status)) status = world_.on_mirror(status_of(*status));
  if (status && status->intact() && is_status(*status) && !status->link.marked()) {
    world_.timeline().fail("p{} marked a member of an open batch", effect.process);  // Z3
  }
}

// Z4. The regular audits would often come only after a writer had removed the evidence.
void BatchMonitor::on_retirement(const Effect& effect, const Slot& status) {
  if (!is_owner(effect, status)) ++world_.tally()[Rare::kBatchSwept];
  const Audit found = audit(world_);
  if (found.damage) world_.timeline().fail("{}", *found.damage);
}

}  // namespace farlist::sim
