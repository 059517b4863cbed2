#include "list/names/catalogue.h"

#include <algorithm>

namespace farlist {
namespace {

constexpr size_t kNamesInADeadline = 1000;
constexpr Nanos kRoundTripsOfLeisure = 32;  // A create takes about a dozen.
constexpr size_t kHomesSearchedAtOnce = 8;

Task<Result<void>> add_heads(Attempt attempt, HomeId home, std::vector<List>& lists) {
  const BlockScan scan = co_await BlockScan::take(
      attempt, home, attempt.memory().geometry().slots(), BlockScan::kStates);
  std::vector<Slot> heads;
  for (size_t i = 0; i < scan.size(); ++i) {
    const Held block = scan.block(i);
    if (block.claim.held() && scan.owner(i).kind() == Owner::kHead)
      heads.push_back({.self = block.pointer});
  }
  Round round(attempt);
  read_hinted(round, heads);
  co_await round.run();
  for (const Slot& head : heads) {
    if (head.heads(head.headed_list())) lists.push_back(head.headed_list());
  }
  co_return Result<void>();
}

// One of several workers, which look for heads in the homes from `next` on. They follow no link, so
// they need no era. Each gives up at a home that is out of reach.
Task<> search_homes(Memory& memory, size_t& next, std::vector<List>& lists) {
  while (next < memory.homes().count()) {
    const auto home = static_cast<HomeId>(next++);
    const auto body = [&](Attempt attempt) { return add_heads(attempt.timeless(), home, lists); };
    const Result<void> read = co_await memory.retry(memory.begin(), body);
    if (!read && read.error() != Error::kLost) co_return;
  }
}

}  // namespace

Task<Result<List>> Catalogue::open(Attempt attempt, Name name) {
  Position at(name.catalogue(), name.key, Position::Goal::kEntry);
  const bool is_present = co_await list_.find_settled(attempt, at);
  search_.end(attempt, at);
  if (!is_present || at.found()->account() != name.overflow) {
    co_return tl::unexpected(Error::kNoSuchList);
  }
  co_return List::of(at.found()->value);
}

Task<Result<List>> Catalogue::create(Attempt attempt, Name name) {
  // A client whose deadline holds few round trips claims both slots while it looks the name up.
  const bool hurries = kRoundTripsOfLeisure * memory_.rtt().distance() > memory_.deadline();
  if (hurries) slots_.keep_stock();
  const Result<List> before = co_await open(attempt, name);
  if (before) co_await dropper_.help_if_dropped(attempt, *before);
  if (before) co_return tl::unexpected(Error::kExists);
  // The slots of the head and of the name are taken together. Creates that each held one and waited
  // for the other would share out the last slots, and all fail.
  Slots slots;
  const Result<Held> taken = co_await slots_.take(attempt.operation(), &slots.name);
  if (!taken) co_return tl::unexpected(taken.error());
  slots.head = *taken;
  const Step<Result<List>> list = co_await attempt.run(create_in(attempt, name, slots, hurries));
  if (slots.name) slots_.put_back(*slots.name);
  if (!list || (!*list && list->error() != Error::kUnknown)) slots_.retire(slots.head);
  if (!list) co_await attempt.interrupt(list.error());
  co_return *list;
}

// A small list lives in the home of its head. The stock's slots are all in a few homes, so heads
// take the homes in turn, and come from the stock only if their home is nearly full.
Task<> Catalogue::move_head(Attempt attempt, Name name, Held& head) {
  last_home_ = last_home_ ? (*last_home_ + 1) % memory_.homes().count() : first_home_for(name);
  const HomeId home = *last_home_;
  // The first try may lose its slot to another claim, even to a refill of this client's own stock.
  for (int tries = 0; tries < 2; ++tries) {
    const std::optional<Held> block =
        co_await slots_.take_in(attempt, home, Allocator::Need::kOptional);
    if (!block) continue;
    slots_.put_back(std::exchange(head, *block));
    break;
  }
}

// Lists that are made by a process each cannot take turns. Their names are often numbered, so those
// take the nodes in turn.
HomeId Catalogue::first_home_for(Name name) {
  const Homes& homes = memory_.homes();
  const NodeId node = homes.nodes()[name.low_bits() % homes.nodes().size()].id;
  const size_t start = memory_.random().below(homes.count());
  for (size_t i = 0; i < homes.count(); ++i) {
    const auto home = static_cast<HomeId>((start + i) % homes.count());
    if (homes.route(home).at.primary.node == node) return home;
  }
  return start;
}

// The catalogue entry is to the head what a link is to an entry, so the same rules apply to it.
Task<Result<List>> Catalogue::create_in(Attempt attempt, Name name, Slots& slots, bool hurries) {
  // It may have waited long for the slots, and needs nothing that it read before.
  attempt = attempt.in_era(memory_.homes().era());
  if (!hurries) co_await move_head(attempt, name, slots.head);
  const Held block = slots.head;
  attempt = attempt.in_era(block.claim.era());  // E3
  Slot head = name.head({block.pointer.block()}, block.claim, salt_);
  head.self = block.pointer;
  const List list = head.headed_list();
  Round round(attempt);
  round.write_block(head.address(), user_words(head));
  co_await round.run();

  const Entry entry = name.entry_for(list);
  const Result<Handle> entered =
      co_await calls_.insert(attempt, name.catalogue(), entry, &slots.name);
  if (!entered && entered.error() == Error::kUnknown) {
    calls_.outcomes().set_answer(attempt.operation(), list);
  }
  if (!entered) co_return tl::unexpected(entered.error());
  set_linked_bit_of_head(memory_, attempt.era(), head);
  co_return list;
}

Task<Result<std::vector<std::string>>> Catalogue::names(Nanos deadline) {
  const Listing all = co_await read_all(deadline);
  if (!all.outcome) co_return tl::unexpected(all.outcome.error());
  std::vector<std::string> names;
  for (const auto& [name, list] : all.names) names.push_back(name.text());
  std::ranges::sort(names);
  co_return names;
}

Task<Result<void>> Catalogue::lists(Nanos deadline, std::vector<List>& lists) {
  const Listing all = co_await read_all(deadline);
  for (const auto& [name, list] : all.names) lists.push_back(list);
  if (all.outcome || all.outcome.error() != Error::kLost) co_return all.outcome;
  // Whoever holds a list goes on trading in it without its name.
  size_t next = 0;
  Group group(memory_.scheduler());
  for (size_t i = 0; i < kHomesSearchedAtOnce; ++i) group.spawn(search_homes(memory_, next, lists));
  co_await group.join();
  std::ranges::sort(lists, {}, &List::number);
  lists.erase(std::ranges::unique(lists, {}, &List::number).begin(), lists.end());
  co_return all.outcome;
}

// The parts are read side by side, so that together they take no longer than one.
Task<Catalogue::Listing> Catalogue::read_all(Nanos deadline) {
  Listing listing;
  Group group(memory_.scheduler());
  for (uint32_t part = 0; part < Name::kParts; ++part)
    group.spawn(add_names(part, deadline, listing));
  co_await group.join();
  co_return listing;
}

// No one deadline would suit catalogues of every size, so it grows with what has been read.
Task<> Catalogue::add_names(uint32_t part, Nanos deadline, Listing& listing) {
  std::vector<Entry> entries;
  for (Cursor cursor{Name{.part = part}.catalogue()}; cursor.from; entries.clear()) {
    const auto earned = static_cast<Nanos>(listing.names.size() / kNamesInADeadline);
    const Nanos more = std::min(earned, INT64_MAX / 2 / memory_.deadline()) * memory_.deadline();
    const auto scan = [&](Attempt attempt) {
      return walker_.advance(attempt, cursor, SIZE_MAX, entries);
    };
    const Operation operation(memory_, deadline + more, Urgency::kNow);
    const Result<void> outcome = co_await memory_.retry(operation, scan);
    for (const Entry& entry : entries) {
      listing.names.emplace_back(Name{entry.key, part, entry.account}, List::of(entry.value));
    }
    if (listing.outcome) listing.outcome = outcome;
    if (!outcome) co_return;
  }
}

}  // namespace farlist
