// whereabouts CLUSTER prints where the homes, names and entries of a quiet cluster are, so that a
// test can choose which nodes to lose (tests/system/whereabouts.py). Each line is one of:
//
//   home HOME NODE...         with the nodes of its copies
//   name NAME PART HOME LIST  in the order of the catalogue
//   slot LIST HOME            for a head or an entry
#include <algorithm>
#include <map>

#include "inspect/observer.h"

namespace farlist {
namespace {

Task<bool> read_home(Observer& observer, HomeId home, std::map<HomeId, SlotSample>& homes) {
  const std::optional<Copy> copy = observer.copies(home).primary;
  if (!copy) co_return false;
  std::optional<SlotSample> slots = co_await observer.read(*copy, 0, 1);
  if (slots) homes[home] = std::move(*slots);
  co_return slots.has_value();
}

Answer<void> print_whereabouts(const std::string& cluster) {
  Answer<Observer> observer = Observer::connect(cluster, "");
  FARLIST_TRY(observer);
  std::map<HomeId, SlotSample> homes;
  const auto unread =
      observer->for_each_home([&](HomeId home) { return read_home(*observer, home, homes); });
  FARLIST_TRY(unread);
  if (!unread->empty()) return failure("some homes are out of reach");

  std::vector<Slot> names;
  for (const auto& [home, slots] : homes) {
    const Placement at = observer->homes().route(home).at;
    fmt::print("home {} {} {}\n", home, at.primary.node, at.mirror.node);
    for (const Slot& slot : slots.held) {
      if (is_catalogue_head(slot.self) || !slot.intact()) continue;
      if (!is_catalogue_head(head_of(slot.owner.list()))) {
        fmt::print("slot {} {}\n", slot.owner.list().id, home);
      } else if (!slot.link.marked()) {
        names.push_back(slot);
      }
    }
  }
  std::ranges::sort(names, {}, &Slot::key);
  for (const Slot& slot : names) {
    const Name name = Name::of_entry(slot);
    fmt::print("name {} {} {} {}\n", name.text(), name.part, slot.self.home(),
               List::of(slot.value).id);
  }
  return {};
}

}  // namespace
}  // namespace farlist

int main(int argc, char** argv) {
  const farlist::Answer<void> done = farlist::print_whereabouts(argc == 2 ? argv[1] : "");
  if (!done) fmt::print(stderr, "{}\n", done.error());
  return done ? 0 : 1;
}
