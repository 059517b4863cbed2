#include "sim/link_monitor.h"

#include <map>
#include <set>

#include "slots/fan.h"

namespace farlist::sim {
namespace {

constexpr size_t kMostLinksFollowed = 1024;

// H8. A list that is being closed cannot be followed to its end. Or else it could not a moment ago,
// and an unlink has since taken it past all that was lost, which no closer can foresee.
class ClosingWatcher {
 public:
  explicit ClosingWatcher(World& world) : world_(world) {}

  void operator()(const Effect& effect) {
    const Access& access = effect.access;
    if (access.fills() || !(access.on_mirror() || access.on_primary())) return;
    const Geometry& geometry = world_.geometry();
    const Pointer slot(access.key.home(), access.offset() / Geometry::kSlotBytes, 0);
    if (access.is_cas() && access.at_link(geometry) && world_.anything_lost() &&
        passes_the_unseen(Link(access.expected).target(), Link(access.desired).target())) {
      const Pointer node = access.at_stone(geometry) ? access.stone() : slot;
      mended_.insert(world_.slot({effect.node, access.region}, node).owner.list().id);
    }
    const bool may_close = access.writes() && (access.desired & Slot::kClosed) != 0 &&
                           access.at_slot_word(geometry, Slot::kValueWord);
    if (may_close && access.on_mirror() && world_.is_current(effect)) check(effect.process, slot);
  }

 private:
  // Whether the marked nodes between the two go through a home that is not sound.
  bool passes_the_unseen(Pointer from, Pointer to) {
    for (size_t links = 0; from && from != to && links < kMostLinksFollowed; ++links) {
      const std::optional<Slot> node = world_.on_mirror(from);
      if (!node) return true;
      if (!node->link.marked()) break;
      from = node->link.target();
    }
    return false;
  }

  void check(ProcessId closer, Pointer head) {
    std::optional<Slot> node = world_.on_mirror(head);
    if (!node || !node->is_closed() || !node->owner.written_under(node->claim)) return;
    if (mended_.contains(node->owner.list().id)) return;
    for (size_t links = 0; node && links < kMostLinksFollowed; ++links) {
      const Pointer next = node->link.target();
      if (!next) return world_.timeline().fail("p{} closed a list that is whole", closer);
      node = world_.on_mirror(next);
    }
  }

  World& world_;
  std::set<uint32_t> mended_;  // Lists.
};

// K2. A win on a mirror that is being replaced counts if the primary has it too.
class ReservationWatcher {
 public:
  explicit ReservationWatcher(World& world) : world_(world) {}

  void operator()(const Effect& effect) {
    const Access& access = effect.access;
    if (!access.is_cas() || access.fills() || !access.on_mirror()) return;
    if (!access.at_slot_word(world_.geometry(), Slot::kLinkWord)) return;
    const HomeId home = access.key.home();
    writers_[{home, access.offset(), access.desired}][world_.is_current(effect) ? 0 : 1] =
        effect.process;
    if (Link(access.desired).mark() != Link::kReserved) return;
    if (std::ranges::count(writers_[{home, access.offset(), access.expected}], effect.process) ==
        0) {
      world_.timeline().fail("p{} marked a link that it had not reserved", effect.process);
    }
  }

 private:
  World& world_;
  // Who last gave each link each value, on the current mirror and on another. After a failover a
  // CAS may win once more.
  std::map<std::tuple<HomeId, uint32_t, uint64_t>, std::array<std::optional<ProcessId>, 2>>
      writers_;
};

}  // namespace

LinkMonitor::LinkMonitor(World& world) : world_(world) {
  world.network().watchers.emplace_back([this](const Effect& effect) { on_effect(effect); });
  world.network().watchers.emplace_back(ClosingWatcher(world));
  const auto reservations = std::make_shared<ReservationWatcher>(world);
  for (auto* watchers : {&world.network().watchers, &world.network().watchers_of_superseded}) {
    watchers->emplace_back([reservations](const Effect& effect) { (*reservations)(effect); });
  }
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
  check_rest_is_kept(check_train(effect, *next, before.target()), before.target());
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

// One CAS may link several entries, each of which is new and ready (T1). Gives the last. If that is
// not followed by `rest`, it is `check_rest_is_kept` that fails.
Pointer LinkMonitor::check_train(const Effect& effect, Slot last, Pointer rest) {
  while (!last.self.is_stone() && way(rest, last.link.target()) == Way::kDoesNot) {
    const Pointer to = last.link.target();
    const std::optional<Slot> next = to && !to.is_stone() ? world_.on_mirror(to) : std::nullopt;
    if (to && !to.is_stone() && !next) return to;  // Its home is not sound, so nothing can be said.
    if (!next || next->key <= last.key || next->owner.linked()) break;
    if (next->link != Link(next->link.target())) break;  // It has changed, so it was linked before.
    check_newcomer(effect, last, *next);
    last = *next;
  }
  return last.self;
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
