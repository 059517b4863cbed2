// Cancels that need no search. Each is the same mark and the same unlink as in chains.cc, made with
// links that are known already. When one does not apply or loses, the search takes over.
#include "list/harris.h"

namespace farlist {

// Requires that `search` has just linked `entry`.
void HarrisList::remember(const Search& search, const Slot& entry) {
  if (is_catalogue(search.list())) return;
  RecentInsert& placing = recent_.note(search.list(), entry.key, memory_.homes().era());
  placing = {entry, search.op().era, search.pred().self,
             search.pred().link.pointing_to(entry.self)};
  const std::optional<Spot>& spot = search.leaf().vacant;
  if (spot && search.op().cost.failed_cas == 0) {
    placing.leaf = spot->page;
    placing.cell = spot->index;
  }
}

// Two round trips for an entry that this client has just put, if its link has not changed. Else
// three, with a handle. kRefused: the key must be searched for.
Task<HarrisList::Try> HarrisList::mark_without_search(Op& op, Handle& handle) {
  std::optional<RecentInsert> placing = recent_.take(handle.list, handle.key);
  if (placing) handle = placing->entry.handle();
  if (placing && leaves_time(placing->era, op.era)) {
    const Era era = std::exchange(op.era, placing->era);
    const Try marked = co_await mark_at(op, placing->entry, nullptr, OnLoss::kLook);
    op.era = era;
    if (marked != Try::kDone) co_return marked;
    if (placing->leaf) {
      memory_.scheduler().spawn_background(bury_as_placed(*placing));
    } else {
      bury({placing->entry, placing->era});
    }
    co_return marked;
  }

  Slot victim{.self = Pointer::to_block(handle.slot, Claim(handle.claim).generation())};
  Round round(memory_, op);
  read_hinted(memory_, round, victim);
  if (!co_await round.run()) co_return Try::kInterrupted;
  // A handle exists only once its entry is linked, so it stands in for the flag.
  const bool same = victim.claim.held() && victim.claim == Claim(handle.claim) &&
                    victim.key == handle.key && victim.owner.list() == handle.list;
  if (!same) co_return Try::kRefused;
  const Try marked = co_await mark_at(op, victim, nullptr);
  if (marked == Try::kDone) bury({victim, op.era});
  co_return marked;
}

Task<> HarrisList::bury_as_placed(RecentInsert placing) {
  const Slot& victim = placing.entry;
  Op op = memory_.begin(Urgency::kSoon);
  op.era = placing.era;
  const Spot hint{.page = placing.leaf, .index = placing.cell, .cell = Cell::of(victim)};
  std::array<uint64_t, 2> in_cell{};
  const auto withdraw = [&](Round* round, uint64_t /*on_mirror*/) {
    index_.withdraw(*round, hint, in_cell);
  };
  const Link bypass = placing.pred_link.pointing_to(victim.link.target());
  const Swap swap = co_await memory_.swap(op, link_of(placing.pred), placing.pred_link.word(),
                                          bypass.word(), Memory::Rider(withdraw), OnLoss::kLeave);
  if (swap.outcome == Swap::kWon && in_cell[0] == hint.cell.words[0]) {
    slots_.retire(victim.held());  // I4
  } else {
    bury({victim, placing.era});
  }
}

}  // namespace farlist
