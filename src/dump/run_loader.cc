#include "dump/run_loader.h"

#include <algorithm>

#include "client/resolved.h"
#include "index/tuning.h"

namespace farlist {
namespace {

// Without that room, the first insert into each leaf would split it. With more, the pages would run
// out before the slots.
constexpr uint32_t kRoomInALoadedLeaf = 6;
constexpr size_t kHintsOfALoadedLeaf = tuning::kHintsOfANewLeaf - kRoomInALoadedLeaf;
// As many as one split of a leaf has hints for.
constexpr size_t kLongestRun = kHintsOfALoadedLeaf * tuning::kMostNewLeaves;
constexpr size_t kEntriesOnTheirWay = 16 * kLongestRun;
constexpr uint32_t kRunsThatMakeUpForASetback = 64;

// An insert looks for a free slot among a few adjacent ones. So runs fill a home evenly: it is laid
// out in rows of so many slots, which they take column by column. They leave the last one.
constexpr uint32_t kColumns = 8;

}  // namespace

RunLoader::RunLoader(AsyncClient& client)
    : client_(client), engine_(client.engine()), memory_(engine_.memory()) {
  engine_.tree().leave_room(kRoomInALoadedLeaf);
}

size_t RunLoader::good_length(size_t runs_at_once) const {
  const size_t share =
      kEntriesOnTheirWay / runs_at_once >> (setbacks_ / kRunsThatMakeUpForASetback);
  return std::clamp<size_t>(share / kHintsOfALoadedLeaf, 1, tuning::kMostNewLeaves) *
         kHintsOfALoadedLeaf;
}

Task<Result<size_t>> RunLoader::load(List list, std::span<const Entry> entries, bool beside_head) {
  FARLIST_CHECK(!entries.empty() && entries.size() <= kLongestRun);
  Run run{list, entries, beside_head, {}};
  const auto link_run = [&](Attempt attempt) { return try_to_load(attempt, run); };
  Doubt doubt;
  Operation operation = memory_.begin();
  operation.doubt = &doubt;
  Result<void> linked = co_await memory_.retry<Operation&>(operation, link_run);
  linked = co_await resolved(client_, linked, doubt);
  if (!linked) co_return tl::unexpected(linked.error());

  // Walks and searches restore whatever hints this does not come to.
  std::span<const Slot> unhinted = run.slots;
  const auto hint_run = [&](Attempt attempt) { return store_hints(attempt, unhinted); };
  std::ignore = co_await memory_.retry(memory_.begin(), hint_run);
  co_return run.slots.size();
}

Task<Result<void>> RunLoader::try_to_load(Attempt attempt, Run& run) {
  Step<Change> outcome = co_await attempt.run(link(attempt, run));
  if (outcome == Change::kUnknown) {  // One CAS links them all, so the first entry tells (I1).
    Outcomes& outcomes = engine_.calls().outcomes();
    outcome = co_await attempt.run(outcomes.settle_link(attempt, run.slots.front(), *outcome));
  }
  if (outcome == Change::kDone) {
    set_linked_bits(attempt.era(), run.slots);
    if (setbacks_ != 0) --setbacks_;
    co_return Result<void>();
  }
  if (outcome == Change::kUnknown) co_return tl::unexpected(Error::kUnknown);
  for (const Slot& slot : run.slots) engine_.slots().retire(slot.held());  // M4
  run.slots.clear();
  if (!outcome) {
    setbacks_ = std::min(setbacks_ + kRunsThatMakeUpForASetback, 8 * kRunsThatMakeUpForASetback);
    co_await attempt.interrupt(outcome.error());
  }
  co_return Result<void>();
}

// Gives kRefused if the CAS has lost, or if it has not come to that.
Task<Change> RunLoader::link(Attempt attempt, Run& run) {
  attempt.operation().passes_doom = false;
  Closer& closer = engine_.calls().closer();
  if (closer.may_be_closed(run.list)) co_await closer.fail_if_closed(attempt, run.list);  // H8
  Position at(run.list, run.entries.front().key, Position::Goal::kGap);
  const bool present = co_await engine_.list().find(attempt, at);
  const bool takes_entries =  // X3
      engine_.search().sightings().vouch_for(run.list, attempt);
  if (present || !takes_entries) co_return Change::kRefused;
  const std::optional<Gap> gap = at.gap();
  const std::optional<HomeId> home = choose_home(run);
  if (!gap || !home) co_return Change::kRefused;
  const auto fits = [&](const Entry& entry) { return !gap->before || entry.key < *gap->before; };
  const size_t wanted = std::ranges::partition_point(run.entries, fits) - run.entries.begin();
  co_await claim(attempt, *home, wanted, run);
  if (run.slots.empty()) co_return Change::kRefused;

  Round round(attempt);
  for (size_t i = 0; i < run.slots.size(); ++i) {
    Slot& slot = run.slots[i];
    const Pointer next = i + 1 < run.slots.size() ? run.slots[i + 1].self : at.next();
    slot.link = Link(next);
    slot.extra = FirstLink(next, slot.account()).word();  // I2
    round.write_block(slot.address(), user_words(slot));
  }
  co_await round.run();
  // The linearization point of the whole run, if it wins (I1).
  const Link desired = at.pred().link.pointing_to(run.slots.front().self);
  const CasResult cas = co_await engine_.list().cas_link(round, at.pred(), desired);
  if (cas.outcome == CasResult::kWon) co_return Change::kDone;
  co_return cas.outcome == CasResult::kLost ? Change::kRefused : Change::kUnknown;
}

std::optional<HomeId> RunLoader::choose_home(const Run& run) {
  constexpr int kDraws = 4;
  Homes& homes = memory_.homes();
  const uint32_t usable = memory_.geometry().open_slots().size() / kColumns * (kColumns - 1);
  const auto has_room = [&](HomeId one) { return homes.writable(one) && looked_at_[one] < usable; };
  const HomeId own = head_of(run.list).home();
  if (run.beside_head && has_room(own)) return own;
  std::optional<HomeId> emptiest;
  for (int i = 0; i < kDraws; ++i) {
    const HomeId drawn = homes.draw_writable();
    if (has_room(drawn) && (!emptiest || looked_at_[drawn] < looked_at_[*emptiest]))
      emptiest = drawn;
  }
  return emptiest;
}

// Three round trips. It may get fewer slots than are wanted.
Task<> RunLoader::claim(Attempt attempt, HomeId home, size_t wanted, Run& run) {
  constexpr size_t kSpare = 2;  // For the heads and names among them.
  const BlockRange range = memory_.geometry().open_slots();
  const uint32_t rows = range.size() / kColumns;
  const uint32_t first = looked_at_[home];
  const auto end = static_cast<uint32_t>(
      std::min<size_t>(first + wanted + kSpare, size_t{rows} * (kColumns - 1)));
  looked_at_[home] = end;
  const auto claim_at = [&](uint32_t place) {
    const Pointer slot(home, range.first + place % rows * kColumns + place / rows, 0);
    return slot_word(slot, Slot::kClaimWord);
  };
  std::vector<Claim> claims(end - first);
  Round round(attempt);
  for (uint32_t place = first; place < end;) {
    const uint32_t count = std::min(end - place, rows - place % rows);
    round.read_each(claim_at(place), count, kColumns * range.stride, &claims[place - first]);
    place += count;
  }
  co_await round.run();

  std::vector<CasRequest> requests;
  for (uint32_t i = 0; i < claims.size() && requests.size() < wanted; ++i) {
    if (!claims[i].free(round.min_era())) continue;
    requests.push_back(
        {claim_at(first + i), claims[i].word(), claims[i].taken_in(attempt.era()).word()});
  }
  const Step<void> claimed = co_await memory_.cas_all(attempt, requests);
  for (const CasRequest& request : requests) {
    if (!request.won) continue;  // If it was won after all, the sweep finds it.
    Slot slot = Slot::of(run.list, run.entries[run.slots.size()]);
    slot.claim = Claim(request.desired);
    slot.owner = Owner(run.list, Owner::kEntry, slot.claim, slot.owner.detail());
    slot.self = Pointer(home, request.address.offset / range.stride, slot.claim.generation());
    run.slots.push_back(slot);
  }
  if (!claimed) co_await attempt.interrupt(claimed.error());
}

void RunLoader::set_linked_bits(Era era, std::span<const Slot> slots) {
  static_assert(kLongestRun <= Batcher::kMaxReads / 2);
  memory_.post_hints(era, Urgency::kNow, slots.front().self.home(), [&](Chain&& chain) {
    for (const Slot& slot : slots)
      chain.write(slot.address().offset, slot.owner.as_linked().word());
  });
}

Task<Result<void>> RunLoader::store_hints(Attempt attempt, std::span<const Slot>& slots) {
  co_await engine_.tree().put_all(attempt, slots);
  co_return Result<void>();
}

}  // namespace farlist
