#include "list/clearer.h"

#include <algorithm>

#include "list/tuning.h"

namespace farlist {

Clearer::Clearer(Memory& memory, Index& index, Unlinker& unlinker)
    : memory_(memory), index_(index), unlinker_(unlinker) {
  index.on_passing_a_leaf(
      [this](Attempt attempt, const Query& query) { return pass_leaf(attempt, query); });
}

void Clearer::take_over(List list, std::vector<Unlinker::Victim> victims) {
  if (is_busy_with(list)) return;
  lists_.insert(list.id);
  memory_.scheduler().spawn(clear_from(list, std::move(victims)));
}

bool Clearer::is_busy_with(List list) const {
  return lists_.contains(list.id) || unlinker_.has_taken_over(list);
}

// A clearing may be held up itself, or be of another run. So a search waits for it only during the
// first half of its deadline. It then begins again, since what it has read is out of date.
Task<> Clearer::pass_leaf(Attempt attempt, const Query& query) {
  Operation& operation = attempt.operation();
  if (!is_held_up(operation, query)) co_return;
  // The index is not to blame for the attempts that have expired (Search::may_use_index).
  operation.expiries = std::min<uint8_t>(operation.expiries, 1);
  if (!is_busy_with(query.list)) {
    lists_.insert(query.list.id);
    memory_.scheduler().spawn_background(clear(query.list, query.key));
  }
  const auto may_wait = [&] {
    return is_busy_with(query.list) && memory_.time_left(operation) > memory_.deadline() / 2;
  };
  if (!may_wait() || !is_one_of_a_crowd()) co_return;
  while (may_wait()) co_await memory_.pause(operation, memory_.rtt().round_trip());
  co_await attempt.interrupt();
}

// An operation that limits its round trips is the unlinker's or the sweep's, and they have their
// own way with runs.
bool Clearer::is_held_up(const Operation& operation, const Query& query) const {
  if (operation.cost.round_trips < tuning::kRoundTripsBeforeClearing) return false;
  if (operation.most_round_trips != UINT32_MAX) return false;
  const auto can_be_retired = [&](const Slot& slot) {
    return slot.link.marked() && memory_.homes().writable(slot.self.home());
  };
  return std::ranges::count_if(query.seen, can_be_retired) >= tuning::kMarkedWorthClearing;
}

// Counts a search that is held up. Gives whether many have come before it within a round trip.
bool Clearer::is_one_of_a_crowd() {
  const Nanos now = memory_.scheduler().now();
  if (now - counted_since_ >= memory_.rtt().round_trip()) {
    counted_since_ = now;
    held_up_ = 0;
  }
  return ++held_up_ > tuning::kSearchesBesideAClearing;
}

Task<> Clearer::clear(List list, Key key) {
  Clearing clearing{.list = list, .key = key};
  const bool has_found_start = co_await gather_by_hints(clearing);
  if (has_found_start) {
    co_await gather_by_links(clearing);
    unlinker_.take_over(list, std::vector(clearing.victims.begin(), clearing.victims.end()));
  }
  lists_.erase(list.id);
}

Task<> Clearer::clear_from(List list, std::vector<Unlinker::Victim> victims) {
  Clearing clearing{.list = list, .key = Key::max()};
  for (const Unlinker::Victim& victim : std::exchange(victims, {})) {
    clearing.victims.push_back(victim);
    clearing.known.insert(victim.slot.self.bits());
  }
  co_await gather_by_links(clearing);
  unlinker_.take_over(list, std::vector(clearing.victims.begin(), clearing.victims.end()));
  lists_.erase(list.id);
}

// Each step is an operation of its own, so neither an era nor a deadline limits how far it gets.
// Of a very long run only the lowest part is kept, and a later clearing takes the next.
Task<bool> Clearer::gather_by_hints(Clearing& clearing) {
  for (std::optional<Key> from = clearing.key; from && !clearing.start;) {
    std::vector<Pointer> slots;
    const auto list_hints = [&](Attempt attempt) {
      return read_hints(attempt, clearing.list, *from, slots);
    };
    const Result<std::optional<Key>> low = co_await memory_.retry(memory_.begin(), list_hints);
    if (!low) co_return false;
    const bool has_read = co_await gather(clearing, std::move(slots));
    if (!has_read) co_return false;
    while (clearing.victims.size() > tuning::kMostCleared) clearing.victims.pop_front();
    from = *low;
  }
  std::erase_if(clearing.victims,
                [&](const Unlinker::Victim& victim) { return victim.slot.key < clearing.start; });
  co_return true;
}

// As Index::read_leaves, but gives the slots to which their hints lead.
Task<Result<std::optional<Key>>> Clearer::read_hints(Attempt attempt, List list, Key key,
                                                     std::vector<Pointer>& slots) {
  std::vector<Page> leaves;
  const std::optional<Key> low = co_await index_.read_leaves(attempt, list, key, leaves);
  for (const Page& leaf : leaves) {
    for_each_bit(leaf.occupied(), [&](uint32_t i) { slots.push_back(leaf.hint(i).slot()); });
  }
  co_return low;
}

// An entry without a hint would part the run, and each part costs a search. So the links that lead
// out of the victims are followed, all side by side.
Task<> Clearer::gather_by_links(Clearing& clearing) {
  size_t followed = 0;
  for (uint32_t hops = 0; hops < tuning::kHopsOfAClearing; ++hops) {
    std::vector<Pointer> slots;
    for (; followed < clearing.victims.size(); ++followed) {
      slots.push_back(clearing.victims[followed].slot.link.target());
    }
    const bool has_read = co_await gather(clearing, std::move(slots));
    if (!has_read || clearing.victims.size() > 2 * tuning::kMostCleared) co_return;
  }
}

// Reads those of the slots that are new. Gives false if some were out of reach.
Task<bool> Clearer::gather(Clearing& clearing, std::vector<Pointer> slots) {
  std::erase_if(slots, [&](Pointer slot) { return !clearing.known.insert(slot.bits()).second; });
  std::ranges::stable_sort(slots, {}, &Pointer::home);  // So that they share chains.
  for (std::span<const Pointer> rest = slots; !rest.empty();) {
    const auto some = rest.first(std::min(rest.size(), tuning::kReadAtOnceInAClearing));
    rest = rest.subspan(some.size());
    const auto body = [&](Attempt attempt) { return read(attempt, clearing, some); };
    const Result<void> done = co_await memory_.retry(memory_.begin(), body);
    if (!done) co_return false;
  }
  co_return true;
}

Task<Result<void>> Clearer::read(Attempt attempt, Clearing& clearing,
                                 std::span<const Pointer> pointers) {
  std::vector<Slot> slots;
  for (const Pointer pointer : pointers) slots.push_back({.self = pointer});
  Round round(attempt);
  read_hinted(round, slots);
  co_await round.run();
  for (const Slot& slot : slots) {
    if (!slot.is_entry_of(clearing.list) || slot.key > clearing.key) continue;  // H1, V6
    if (slot.link.marked()) {
      if (slot.claim.held() && slot.is_known_to_be_removed())
        clearing.victims.push_back({slot, attempt.era()});
    } else if (slot.owner.linked() && slot.key < clearing.key && clearing.start < slot.key) {
      clearing.start = slot.key;
    }
  }
  co_return Result<void>();
}

}  // namespace farlist
