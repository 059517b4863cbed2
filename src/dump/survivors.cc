#include "dump/survivors.h"

#include "cluster/observer.h"

namespace farlist {
namespace {

// A client that lost a race to create a list leaves a head too, but that gets neither its linked
// bit nor an entry.
bool is_head_in_use(const Slot& slot) {
  return slot.owner.kind() == Owner::kHead && (slot.owner.linked() || slot.link.target());
}

Task<bool> find_in(Observer& observer, HomeId home, std::map<std::string, List>& lists) {
  const Copies copies = observer.copies(home);
  const Copy copy = copies.mirror ? *copies.mirror : *copies.primary;
  const std::optional<SlotSample> slots = co_await observer.read(copy, observer.range().first, 1);
  if (!slots) co_return false;
  for (const Slot& slot : slots->held) {
    if (is_catalogue_head(slot.self) || !slot.intact()) continue;
    const List owner = slot.owner.list();
    if (is_head_in_use(slot)) {
      lists[Name::of_head(slot).text()] = owner;
    } else if (is_catalogue(owner) && slot.is_linked_in(owner) && !slot.link.marked()) {
      lists[Name::of_entry(slot).text()] = {static_cast<uint32_t>(slot.value)};
    }
  }
  co_return true;
}

}  // namespace

Answer<std::map<std::string, List>> find_surviving_lists(const std::string& cluster,
                                                         const std::string& secret_file) {
  Answer<Observer> observer = Observer::connect(cluster, secret_file);
  FARLIST_TRY(observer);
  std::map<std::string, List> lists;
  FARLIST_TRY(observer->for_each_home([&](HomeId id) { return find_in(*observer, id, lists); }));
  return lists;
}

}  // namespace farlist
