#include "dump/survivors.h"

#include <algorithm>
#include <set>

#include "cluster/observer.h"

namespace farlist {
namespace {

// A pass waits a second for each silent node, so these outlast a hiccup.
constexpr int kFruitlessPasses = 5;
constexpr size_t kHomesReadAtOnce = 4;  // In the first pass. Later ones allow for a narrow link.

struct Scan {
  std::map<std::string, List> lists;
  std::set<HomeId> read;
  // Those that have failed a read in this pass. To ask them again at once would only queue more
  // replies behind the ones that are late.
  std::set<NodeId> failed;
};

// A client that lost a race to create a list leaves a head too, but that gets neither its linked
// bit nor an entry. Nor does a list count that is being dropped.
bool is_head_in_use(const Slot& slot) {
  return slot.owner.kind() == Owner::kHead && !slot.owner.doomed() && !slot.link.marked() &&
         (slot.owner.linked() || slot.link.target());
}

// It never asks to be retried, since the next pass does that.
Task<bool> find_in(Observer& observer, HomeId home, Scan& scan) {
  const Copies copies = observer.copies(home);
  const Copy copy = copies.mirror ? *copies.mirror : *copies.primary;
  if (scan.read.contains(home) || scan.failed.contains(copy.site.node)) co_return true;
  const std::optional<SlotSample> slots = co_await observer.read(copy, observer.range().first, 1);
  if (!slots) {
    scan.failed.insert(copy.site.node);
    co_return true;
  }
  for (const Slot& slot : slots->held) {
    if (is_catalogue_head(slot.self) || !slot.intact()) continue;
    const List owner = slot.owner.list();
    if (is_head_in_use(slot)) {
      scan.lists[Name::of_head(slot).text()] = slot.headed_list();
    } else if (is_catalogue(owner) && slot.is_linked_in(owner) && !slot.link.marked()) {
      scan.lists[Name::of_entry(slot).text()] = List::of(slot.value);
    }
  }
  scan.read.insert(home);
  co_return true;
}

}  // namespace

Answer<Survivors> find_surviving_lists(Observer& observer) {
  Scan scan;
  bool all_read = false;
  const auto visit = [&](HomeId home) { return find_in(observer, home, scan); };
  size_t at_once = kHomesReadAtOnce;
  for (int fruitless = 0; fruitless < kFruitlessPasses && !all_read; at_once = 1) {
    const size_t before = scan.read.size();
    scan.failed.clear();
    const Answer<std::set<HomeId>> unseen = observer.for_each_home(visit, at_once);
    FARLIST_TRY(unseen);
    all_read = scan.failed.empty() && std::ranges::includes(scan.read, *unseen);
    fruitless += scan.read.size() == before ? 1 : 0;
  }
  return Survivors{std::move(scan.lists), all_read};
}

}  // namespace farlist
