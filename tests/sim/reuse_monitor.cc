#include "sim/reuse_monitor.h"

#include "slots/fan.h"

namespace farlist::sim {
namespace {

// Following a whole list at every reuse would take too long in larger homes than this.
constexpr uint32_t kMostSlotsToFollowLists = 64;
constexpr size_t kMostHops = 1024;  // The audit reports a cycle.
// Pages and slots share their indexes, so a pointer to a page is given this for its generation.
constexpr uint32_t kPageMark = 1;

bool is_page(Pointer block) { return !block.is_stone() && block.generation() == kPageMark; }
uint64_t name_of(Address link) { return uint64_t{link.home} << 32 | link.offset; }

}  // namespace

ReuseMonitor::ReuseMonitor(World& world) : world_(world) {
  world.network().watchers.emplace_back([this](const Effect& effect) { on_effect(effect); });
  world.network().watchers_of_superseded.emplace_back(
      [this](const Effect& effect) { note_claimant(effect); });
}

// What lands on a deposed copy has no effect.
void ReuseMonitor::on_effect(const Effect& effect) {
  const Access& access = effect.access;
  if (access.is_cas() && access.offset() == header::kEra &&
      access.key == world_.record(access.key.home()).unproven_copy().key) {
    return on_era(access);
  }
  if (access.fills() || !(access.on_mirror() || access.on_primary())) return;
  note_claimant(effect);
  if (!world_.is_current(effect)) return;
  if (access.writes() && access.offset() == header::kSafeEra) return on_safe_era(access.desired);
  if (access.writes() && access.on_primary()) check_writer(effect);
  if (!access.is_cas()) return;
  if (access.offset() == header::kEra && access.on_primary()) on_era(access);
  if (access.offset() == header::kMinEra) note_if_safe(without_closure(access.desired));
  if (access.at_link(world_.geometry()) && !is_at_a_status(effect)) on_link(access);

  const std::optional<Pointer> block = claimed_block(access);
  const Claim before(access.expected);
  const Claim after(access.desired);
  if (!block || before == after) return;
  // The mirror picks the winner of a claim, but others see a retirement once the primary has it.
  if (!before.held() && access.on_mirror()) on_claim(*block, before, after);
  if (!after.held() && access.on_primary()) on_retirement(*block, after);
  if (before.held() && access.on_mirror()) check_retirer(effect.process, *block, before);
}

// A failover can undo a claim, after which another client may make the very same one.
void ReuseMonitor::note_claimant(const Effect& effect) {
  const Access& access = effect.access;
  if (!access.is_cas() || access.fills() || !access.on_mirror()) return;
  const std::optional<Pointer> block = claimed_block(access);
  if (!block || !Claim(access.desired).held()) return;
  claimants_.insert({block->block(), access.desired, effect.process});
  used_homes_.insert(block->home());
}

// E4. A block without a mark may yet be linked, for as long as any home serves its claimant.
void ReuseMonitor::check_retirer(ProcessId retirer, Pointer block, Claim held) {
  if (is_page(block) || claimants_.contains({block.block(), held.word(), retirer})) return;
  const std::optional<Slot> last =
      world_.on_mirror(block.is_stone() ? Pointer::to_stone(block, Slices::kLast) : block);
  if (last && !last->link.marked() && any_home_serves(held.era())) {
    world_.timeline().fail("{} was swept while some home serves its claimant", block);
  }
}

// Clients believe this word without looking at any other home (I4 of slots/eras.h).
void ReuseMonitor::on_safe_era(Era safe) {
  note_if_safe(safe);
  if (safe > safe_era_) world_.timeline().fail("some home has not reached the safe era");
}

void ReuseMonitor::note_if_safe(Era era) {
  if (era > safe_era_ && !any_home_serves(era - 1)) safe_era_ = era;
}

// E3, for all blocks: an owner word is written only under the claim that the block has.
void ReuseMonitor::check_writer(const Effect& effect) {
  const Access& access = effect.access;
  if (world_.geometry().is_note(access.offset())) return;
  const bool is_slot = access.offset() / Geometry::kSlotBytes < world_.geometry().slots().end;
  if (access.offset() % (is_slot ? Geometry::kSlotBytes : Geometry::kPageBytes) != 0) return;
  if ((Owner(access.desired).kind() == Owner::kFan) != access.in_fan(world_.geometry())) {
    return world_.timeline().fail("p{} wrote a fan's block as another kind, or the reverse",
                                  effect.process);  // S4
  }
  const std::span<const uint64_t> words = world_.words({effect.node, access.region});
  const Claim claim(words[access.offset() / kWordBytes + Slot::kClaimWord]);
  if (claim.word() != kBlank && !Owner(access.desired).written_under(claim)) {
    world_.timeline().fail("p{} wrote to a block that has been reused", effect.process);
  }
}

void ReuseMonitor::on_era(const Access& access) {
  const Era era = EraWord{access.key.home(), access.desired}.era();
  world_.tally()[Rare::kEraCarry] += static_cast<uint64_t>(EraWord{0, access.desired}.used_up());
  if (era < std::exchange(era_, era)) world_.timeline().fail("the era went back");  // E7
}

// Its link leads to the batch's next slip, and no reader follows that.
bool ReuseMonitor::is_at_a_status(const Effect& effect) {
  const Access& access = effect.access;
  if (access.at_stone(world_.geometry())) return false;
  const Pointer slot(access.key.home(), access.offset() / Geometry::kSlotBytes, 0);
  return world_.slot({effect.node, access.region}, slot).owner.kind() == Owner::kStatus;
}

// Readers follow the mirror's link, which may change before or after the primary's. A loser's value
// on the primary, which the winner's replaces, never led anywhere.
void ReuseMonitor::on_link(const Access& access) {
  if (!is_later(access.desired, access.expected)) return;
  const Link before(access.expected);
  const Link after(access.desired);
  reachable_in_[before.target().block()] = era_;
  if (!access.on_mirror()) return;
  note_unlinked(before, after);
  if (Eras::begins_segment(after)) on_new_segment(access);
}

// One CAS can unlink a whole run of marked nodes. Whatever else this passes is still in the list.
void ReuseMonitor::note_unlinked(Link before, Link after) {
  Pointer at = before.target();
  for (size_t links = 0; at && at != after.target() && links < kMostHops; ++links) {
    reachable_in_[at.block()] = era_;
    const std::optional<Slot> node = world_.on_mirror(at);
    if (!node || !node->link.marked()) return;
    at = node->link.target();
  }
}

// E5. The guard notes an era before its CAS is sent, so it is sure only of the segment before last.
// A failover that keeps the primary can make a link enter one segment twice.
void ReuseMonitor::on_new_segment(const Access& access) {
  const HomeId home = access.key.home();
  Crossings& crossings = crossings_[name_of({home, access.offset()})];
  const uint64_t version = Version::of(access.desired);
  if (std::exchange(crossings.version, version) == version) return;
  if (crossings.before_last != 0 && serves(home, crossings.before_last)) {
    world_.timeline().fail("a link passed two segments under an attempt that is still served");
  }
  crossings.before_last = std::exchange(crossings.last, era_);
}

void ReuseMonitor::on_retirement(Pointer block, Claim claim) {
  if (is_page(block)) return;
  if (claim.era() < reachable_in_[block.block()]) {
    world_.timeline().fail("{} was retired with an era before its unlink", block);  // E1
  }
  check_out_of_list(block, "retired");  // E4
}

void ReuseMonitor::on_claim(Pointer block, Claim before, Claim after) {
  Timeline& timeline = world_.timeline();
  if (before.era() == 0) return;  // It has never been used.
  // The mirror's retirement may have been all that a failover kept, so this is checked here too.
  if (!is_page(block) && before.era() < reachable_in_[block.block()]) {
    return timeline.fail("{} was reused though a link led to it after its retirement", block);
  }
  if (serves(block.home(), before.era())) {
    return timeline.fail("{} was reused while its home serves the era of its retirement", block);
  }
  if (before.parked() && after.held()) return timeline.fail("{} was claimed while parked", block);
  if (before.parked() && any_home_serves(before.era())) {
    return timeline.fail("{} was unparked while some home serves its old uses", block);  // E6
  }
  if (is_page(block)) return;
  uint64_t& while_lagging = world_.tally()[Rare::kReuseWhileLagging];
  if (while_lagging == 0 && any_home_serves(before.era())) ++while_lagging;
  const Era reachable_in = reachable_in_[block.block()];
  if (block.is_stone() && reachable_in != 0 && any_home_serves(reachable_in)) {
    return timeline.fail("{} was reused while some home serves its last use", block);  // S3
  }
  check_out_of_list(block, "reused");
  for (uint32_t i = 0; i < (block.is_stone() ? Slices::kCount : 1); ++i) {
    crossings_.erase(name_of(link_of(block.is_stone() ? Pointer::to_stone(block, i) : block)));
  }
}

void ReuseMonitor::check_out_of_list(Pointer block, std::string_view deed) {
  if (world_.geometry().slots().size() > kMostSlotsToFollowLists) return;
  const std::optional<Slot> last_use = world_.on_mirror(block);
  if (!last_use || last_use->owner.list().id == 0) return;
  const List list = last_use->owner.list();
  std::optional<Slot> node = world_.on_mirror(head_of(list));
  if (!node || !(is_catalogue(list) || (node->is_head_of(list) && node->claim.held()))) return;
  for (size_t links = 0; node && node->link.target() && links < kMostHops; ++links) {
    if (node->link.target().block() == block.block()) {
      return world_.timeline().fail("{} was {} while its list leads to it", block, deed);
    }
    node = world_.on_mirror(node->link.target());
  }
}

std::optional<Pointer> ReuseMonitor::claimed_block(const Access& access) const {
  const Geometry& geometry = world_.geometry();
  const HomeId home = access.key.home();
  if (access.at_slot_word(geometry, Slot::kClaimWord)) {
    return Pointer(home, access.offset() / Geometry::kSlotBytes, 0);
  }
  if (access.fan_word() != Slot::kClaimWord) return std::nullopt;
  if (access.in_fan(geometry)) return access.stone();
  const uint32_t page = access.offset() / Geometry::kPageBytes;
  if (!geometry.pages().has(page)) return std::nullopt;
  return Pointer(home, page, kPageMark);
}

// Either copy may be the one that a failover keeps (E2), and a sealed one will serve again with the
// minimum era that it has. A home that is not counted yet has none, and holds nothing.
bool ReuseMonitor::serves(HomeId home, Era era) {
  const Route route = world_.route(home);
  if (route.at.unproven && world_.is_stale(home)) return false;  // It will never serve again.
  return std::ranges::any_of(std::array{route.at.primary, route.at.mirror}, [&](Site site) {
    if (!site.exists()) return false;
    const FenceKey key = world_.node(site).key(site.region);
    if (key.state() < FenceKey::kPrimary || key.home() != home) return false;
    const Era min_era = without_closure(world_.words(site)[header::kMinEra / kWordBytes]);
    return min_era <= era && (min_era != 0 || used_homes_.contains(home));
  });
}

bool ReuseMonitor::any_home_serves(Era era) {
  for (HomeId home = 0; home < world_.homes(); ++home) {
    if (serves(home, era)) return true;
  }
  return false;
}

}  // namespace farlist::sim
