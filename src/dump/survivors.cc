#include "dump/survivors.h"

#include <algorithm>
#include <set>

#include "cluster/observer.h"

namespace farlist {
namespace {

// A pass waits a second for each silent node, so these outlast a hiccup.
constexpr int kPasses = 5;

// A client that lost a race to create a list leaves a head too, but that gets neither its linked
// bit nor an entry. Nor does a list count that is being dropped.
bool is_head_in_use(const Slot& slot) {
  return slot.owner.kind() == Owner::kHead && !slot.owner.doomed() && !slot.link.marked() &&
         (slot.owner.linked() || slot.link.target());
}

Task<bool> find_in(Observer& observer, HomeId home, std::map<std::string, List>& lists,
                   std::set<HomeId>& read) {
  if (read.contains(home)) co_return true;
  const Copies copies = observer.copies(home);
  const Copy copy = copies.mirror ? *copies.mirror : *copies.primary;
  const std::optional<SlotSample> slots = co_await observer.read(copy, observer.range().first, 1);
  if (!slots) co_return false;
  for (const Slot& slot : slots->held) {
    if (is_catalogue_head(slot.self) || !slot.intact()) continue;
    const List owner = slot.owner.list();
    if (is_head_in_use(slot)) {
      lists[Name::of_head(slot).text()] = slot.headed_list();
    } else if (is_catalogue(owner) && slot.is_linked_in(owner) && !slot.link.marked()) {
      lists[Name::of_entry(slot).text()] = List::of(slot.value);
    }
  }
  read.insert(home);
  co_return true;
}

}  // namespace

Answer<Survivors> find_surviving_lists(Observer& observer) {
  Survivors found;
  std::set<HomeId> read;
  const auto visit = [&](HomeId home) { return find_in(observer, home, found.lists, read); };
  for (int pass = 0; pass < kPasses && !found.all_read; ++pass) {
    const Answer<std::set<HomeId>> unread = observer.for_each_home(visit);
    FARLIST_TRY(unread);
    found.all_read = std::ranges::includes(read, *unread);
  }
  return found;
}

}  // namespace farlist
