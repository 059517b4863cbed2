#include "inspect/survivors.h"

#include <algorithm>
#include <set>

#include "inspect/observer.h"

namespace farlist {
namespace {

// A pass waits a second for each silent node, so these outlast a hiccup.
constexpr int kFruitlessPasses = 5;
constexpr size_t kHomesReadAtOnce = 4;  // In the first pass. Later ones allow for a narrow link.

// A whole home can be too much for a narrow link. So a read that fails is split, twice at most.
constexpr uint32_t kPartsOfAStripe = 8;
constexpr uint32_t kWidestStep = kPartsOfAStripe * kPartsOfAStripe;

// Every `step`-th slot of a home.
struct Stripe {
  uint32_t first = 0;
  uint32_t step = 1;
};

struct Scan {
  bool has_read(HomeId home) const { return unread.contains(home) && unread.at(home).empty(); }

  std::map<std::string, List> lists;
  std::map<HomeId, std::vector<Stripe>> unread;  // Of the homes that have been tried.
  size_t progress = 0;                           // Counts the stripes that were read or split.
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

void note_lists(const SlotSample& slots, Scan& scan) {
  for (const Slot& slot : slots.held) {
    if (is_catalogue_head(slot.self) || !slot.intact()) continue;
    const List owner = slot.owner.list();
    if (is_head_in_use(slot)) {
      scan.lists[Name::of_head(slot).text()] = slot.headed_list();
    } else if (is_catalogue(owner) && slot.is_linked_in(owner) && !slot.link.marked()) {
      scan.lists[Name::of_entry(slot).text()] = List::of(slot.value);
    }
  }
}

void split_last(std::vector<Stripe>& stripes, uint32_t end) {
  const Stripe whole = stripes.back();
  stripes.pop_back();
  for (uint32_t i = 0; i < kPartsOfAStripe; ++i) {
    const uint32_t first = whole.first + i * whole.step;
    if (first < end) stripes.push_back({first, whole.step * kPartsOfAStripe});
  }
}

// It never asks to be retried, since the next pass does that.
Task<bool> find_in(Observer& observer, HomeId home, Scan& scan) {
  const Copies copies = observer.copies(home);
  const Copy copy = copies.mirror ? *copies.mirror : *copies.primary;
  if (!scan.unread.contains(home)) scan.unread[home].push_back({observer.range().first});
  std::vector<Stripe>& stripes = scan.unread[home];
  while (!stripes.empty() && !scan.failed.contains(copy.site.node)) {
    const Stripe next = stripes.back();
    const std::optional<SlotSample> slots = co_await observer.read(copy, next.first, next.step);
    if (slots) {
      note_lists(*slots, scan);
      stripes.pop_back();
    } else {
      scan.failed.insert(copy.site.node);
      if (next.step == kWidestStep) break;
      split_last(stripes, observer.range().end);
    }
    ++scan.progress;
  }
  co_return true;
}

}  // namespace

Answer<Survivors> find_surviving_lists(Observer& observer) {
  Scan scan;
  bool all_read = false;
  const auto visit = [&](HomeId home) { return find_in(observer, home, scan); };
  size_t at_once = kHomesReadAtOnce;
  for (int fruitless = 0; fruitless < kFruitlessPasses && !all_read; at_once = 1) {
    const size_t before = scan.progress;
    scan.failed.clear();
    const Answer<std::set<HomeId>> unseen = observer.for_each_home(visit, at_once);
    FARLIST_TRY(unseen);
    all_read = scan.failed.empty() &&
               std::ranges::all_of(*unseen, [&](HomeId home) { return scan.has_read(home); });
    fruitless += scan.progress == before ? 1 : 0;
  }
  return Survivors{std::move(scan.lists), all_read};
}

}  // namespace farlist
