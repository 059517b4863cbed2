#include "list/members/sentry.h"

namespace farlist {
namespace {

// Marked nodes in a row, beyond which a search is quicker than a round trip for each.
constexpr uint32_t kMostMarkedFetched = 6;

}  // namespace

Task<> Sentry::look(Attempt attempt, Contender writer) {
  for (bool is_through = false; !is_through;) is_through = co_await pass(attempt, writer);
}

// The links before the last were read before it, so if they are the same afterwards, the whole
// trail was there as that was read. A member's link is no such last one: it was read before its
// batch was decided, and the order may have moved behind it meanwhile.
Task<> Sentry::confirm(Attempt attempt, Contender writer) {
  FARLIST_CHECK(!has_found_an_entry_ && !trail_.empty());
  for (;;) {
    const bool is_unchanged = co_await trail_is_unchanged(attempt);  // Z10
    if (is_unchanged) co_return;
    co_await look(attempt, writer);
    if (has_found_an_entry_) co_return;
    if (!trail_.back().is_of_a_member) trail_.pop_back();
  }
}

// Goes as far as the limit or an entry. Gives false if it has unlinked a run instead.
Task<bool> Sentry::pass(Attempt attempt, Contender writer) {
  const Slot head = co_await tools_.search.sight(attempt, ban_.list);
  trail_.assign(1, {head.self, head.link});
  std::optional<Fan> fan;
  Key reached = Key::min();
  Key run_from = reached;
  for (uint32_t marked = 0; const Pointer next = trail_.back().link.target();) {
    const bool is_at_hand = next.is_stone() && fan && fan->has(next) && next.stone() >= fan->first;
    Slot node;
    if (is_at_hand) {
      node = fan->stone(next.stone());
      fan->first = next.stone() + 1;  // So a circle costs round trips, and ends at the deadline.
    } else {
      node = co_await fetch(attempt, next, fan);
    }
    if (node.key < reached) co_await tools_.search.fail_as_damaged(attempt, ban_.list, next);  // H5
    reached = node.key;
    if (!ban_.covers(ban_.list, node.key)) break;
    trail_.push_back({next, node.link, !next.is_stone() && node.is_conditional()});

    if (node.link.marked()) {
      if (marked == 0) run_from = node.key;
      if (is_at_hand || ++marked <= kMostMarkedFetched) continue;
      co_await unlink_run(attempt, run_from);
      co_return false;
    }
    marked = 0;
    if (next.is_stone() || is_own(node.key)) continue;
    std::optional<uint64_t> value = node.value;
    if (node.is_conditional()) {
      value = co_await members::decide(attempt, tools_.list, node, writer);  // Z9
    }
    has_found_an_entry_ = value.has_value();
    if (has_found_an_entry_) break;
  }
  co_return true;
}

// A stone brings the rest of its fan along.
Task<Slot> Sentry::fetch(Attempt attempt, Pointer node, std::optional<Fan>& fan) {
  Search& search = tools_.search;
  if (!is_place_of_a_node(attempt.memory().geometry(), node)) {
    co_await search.fail_as_damaged(attempt, ban_.list, node);
  }
  Round round(attempt);
  if (node.is_stone()) {
    round.read_array(fan.emplace(node, node.stone()));
    co_await round.run();
    if (!fan->is_fan_of(ban_.list)) co_await search.fail_as_damaged(attempt, ban_.list, node);
    if (!fan->decided()) co_await finish_links(round, *fan);
    co_return fan->stone(node.stone());
  }
  fan.reset();  // Links must be read in their order (Z10).
  Slot entry{.self = node};
  read_slot(round, entry);
  co_await round.run();
  if (!entry.is_entry_of(ban_.list)) co_await search.fail_as_damaged(attempt, ban_.list, node);
  if (!entry.decided()) co_await finish_link(round, entry);
  co_return entry;
}

bool Sentry::is_own(const Key& key) const {
  return std::ranges::any_of(
      own_keys_, [&](const BatchKey& own) { return own.key == key && own.list == ban_.list; });
}

Task<> Sentry::unlink_run(Attempt attempt, Key from) {
  Position at(ban_.list, from, Position::Goal::kGap);
  at.passes_all_marked = true;
  co_await tools_.list.unlink(attempt, at);
  tools_.search.end(attempt, at);
}

// A change that only the mirror has is not decided yet. So whoever makes it looks out later.
Task<bool> Sentry::trail_is_unchanged(Attempt attempt) {
  std::vector<Link> now(trail_.size());
  Round round(attempt);
  for (size_t first = 0, count = 0; first < trail_.size(); first += count) {
    const Address address = link_of(trail_[first].node);
    for (count = 1; first + count < trail_.size(); ++count) {  // The stones of a fan are adjacent.
      const Address next = link_of(trail_[first + count].node);
      if (next.home != address.home || next.offset != address.word(count).offset) break;
    }
    round.read(address, count, &now[first]);
  }
  co_await round.run();
  co_return std::ranges::equal(now, trail_, {}, {}, &Passed::link);
}

}  // namespace farlist
