#include "sim/link_monitor.h"

#include "slots/fan.h"

namespace farlist::sim {
namespace {

constexpr size_t kMostLinksFollowed = 1024;

}  // namespace

LinkMonitor::LinkMonitor(World& world) : world_(world) {
  world.network().watchers.emplace_back([this](const Effect& effect) { on_effect(effect); });
}

// The current mirror picks the winner of every change.
void LinkMonitor::on_effect(const Effect& effect) {
  const Access& access = effect.access;
  if (!access.is_cas() || access.fills() || !access.on_mirror()) return;
  if (!access.at_link(world_.geometry()) || !world_.is_current(effect)) return;
  const Link before(access.expected);
  const Link after(access.desired);
  if (!after.target() || after.target() == before.target()) return;

  const Pointer slot(access.key.home(), access.offset() / Geometry::kSlotBytes, 0);
  const std::optional<Slot> pred =
      world_.on_mirror(access.at_stone(world_.geometry()) ? access.stone() : slot);
  const std::optional<Slot> next = world_.on_mirror(after.target());
  if (!pred || !next) return;

  // A head has no key, and a replace leads to an entry with the same one.
  const bool has_key = pred->self.is_stone() || pred->owner.kind() == Owner::kEntry;
  const bool rises = next->self.is_stone() ? pred->key < next->key : pred->before(next->key);
  if (has_key && !(after.marked() ? pred->key == next->key : rises)) {
    return world_.timeline().fail("p{} linked {} out of order", effect.process, next->self);  // S1
  }
  if (way(before.target(), after.target()) != Way::kDoesNot) return;  // It may be an unlink.
  check_newcomer(effect, *pred, *next);
  check_rest_is_kept(after.target(), before.target());
}

void LinkMonitor::check_newcomer(const Effect& effect, const Slot& pred, const Slot& newcomer) {
  const Pointer self = newcomer.self;
  const Slot twin = world_.slot(world_.route(self.home()).at.primary, self);
  const bool is_claimed = newcomer.claim.held() && (self.is_stone() || newcomer.intact());
  const bool is_written = newcomer.owner.written_under(newcomer.claim) &&
                          twin.owner.as_linked() == newcomer.owner.as_linked();
  const bool has_a_list = pred.owner.list().id != 0;  // The catalogue's heads are never written.
  if (!is_claimed || !is_written || (has_a_list && newcomer.owner.list() != pred.owner.list())) {
    world_.timeline().fail("p{} linked {}, which is not ready on both copies", effect.process,
                           self);
  } else if (effect.access.era > newcomer.claim.era()) {
    world_.timeline().fail("p{} linked {} in an era after its claim", effect.process, self);  // E3
  }
}

// One CAS may link several fans, each of whose last stones leads to the next (S2).
void LinkMonitor::check_rest_is_kept(Pointer newcomer, Pointer rest) {
  Pointer at = newcomer;
  for (size_t links = 0; links < kMostLinksFollowed; ++links) {
    const std::optional<Slot> last =
        world_.on_mirror(at.is_stone() ? Pointer::to_stone(at.fan(), Slices::kLast) : at);
    if (!last) return;
    at = last->link.target();
    if (way(rest, at) != Way::kDoesNot) return;
    if (!newcomer.is_stone() || !at.is_stone()) break;
  }
  world_.timeline().fail("{} was linked, and does not lead to what follows it", newcomer);
}

LinkMonitor::Way LinkMonitor::way(Pointer from, Pointer to) {
  for (size_t links = 0; from != to; ++links) {
    if (!from) return Way::kDoesNot;
    const std::optional<Slot> node = world_.on_mirror(from);
    if (!node || links == kMostLinksFollowed) return Way::kUnseen;
    if (!node->link.marked()) return Way::kDoesNot;
    from = node->link.target();
  }
  return Way::kLeadsThere;
}

}  // namespace farlist::sim
