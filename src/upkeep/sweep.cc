#include "upkeep/sweep.h"

#include <algorithm>

namespace farlist {
namespace {

constexpr size_t kHomesForAWorker = 64;
constexpr size_t kMostWorkers = 32;
constexpr size_t kJudgedAtOnce = 32;
constexpr Era kErasUntilQuiet = 2;
constexpr int kExtraPausesWhenBusy = 3;

uint64_t fingerprint(const Held& block) { return mix(block.claim.word()) ^ block.pointer.bits(); }

}  // namespace

Task<> Sweep::pass(Nanos duration) {
  homes_.resize(memory_.homes().count());
  std::vector<HomeId> due;
  for (size_t home = 0; home < homes_.size(); ++home) {
    if (memory_.homes().writable(home) && eras_.touched(home) >= homes_[home].tidy_below) {
      due.push_back(home);
    }
  }
  if (due.empty()) co_return;
  const size_t workers = std::min(kMostWorkers, 1 + due.size() / kHomesForAWorker);
  const auto pause = static_cast<Nanos>(duration * workers / due.size());
  Group group(memory_.scheduler());
  for (size_t i = 0; i < workers; ++i) group.spawn(work_on(due, pause));
  co_await group.join();
}

Task<> Sweep::work_on(std::vector<HomeId>& due, Nanos pause) {
  Scheduler& scheduler = memory_.scheduler();
  while (!due.empty()) {
    const HomeId home = due.back();
    due.pop_back();
    const Nanos began = scheduler.now();
    co_await visit(home);
    co_await scheduler.sleep(began + pause - scheduler.now());
    // A sweep reads all memory, which costs a busy cluster's clients time. What a crashed client
    // left is little, and can wait.
    for (int i = 0; i < kExtraPausesWhenBusy; ++i) {
      if (eras_.last_touched() + kErasUntilQuiet < memory_.homes().era()) break;
      co_await scheduler.sleep(pause);
    }
  }
}

// Most loose slots are in the hands of a live client, so only those that stay loose from one visit
// to the next are worth a search.
Task<> Sweep::visit(HomeId home) {
  const Era horizon = eras_.horizon();
  const BlockRange& range = slots_.range();
  // About as many slots as a node reads in one round trip's time, so that nobody queues for long.
  const auto step = static_cast<uint32_t>(std::max<Nanos>(256, memory_.rtt().round_trip() / 100));
  std::vector<Held> loose;
  for (uint32_t first = range.first; first < range.end; first += step) {
    const BlockRange run{range.stride, first, std::min(range.end, first + step)};
    if (!co_await inspect(home, run, loose)) co_return;
  }
  const size_t loose_slots = loose.size();
  if (!co_await inspect_pages(home, loose)) co_return;

  HomeState& state = homes_[home];
  if (loose.empty()) state.tidy_below = horizon;
  const std::vector<uint64_t> suspects = std::exchange(state.suspects, {});
  Group group(memory_.scheduler());
  for (size_t i = 0; i < loose.size(); ++i) {
    const Held& block = loose[i];
    const bool is_page = i >= loose_slots;
    state.suspects.push_back(fingerprint(block));
    if (block.claim.era() < horizon && std::ranges::binary_search(suspects, fingerprint(block))) {
      group.spawn(is_page ? tree_.judge(block) : judge(block));
      if (group.size() >= kJudgedAtOnce) co_await group.join();
    }
  }
  std::ranges::sort(state.suspects);
  co_await group.join();
}

Task<bool> Sweep::inspect(HomeId home, BlockRange run, std::vector<Held>& loose) {
  Op op = memory_.begin();
  const auto scan = co_await BlockScan::take(memory_, op, home, run, BlockScan::kBothLinks);
  if (!scan) co_return false;
  for (size_t i = 0; i < scan->size(); ++i) {
    const BlockScan::State state = scan->state(i);
    if (state == BlockScan::kUnaccounted) loose.push_back(scan->block(i));
    // A change that its author left on the mirror would otherwise surface at some later failover.
    if (state == BlockScan::kLive && scan->copies_differ(i)) {
      const Address link = link_of(scan->block(i).pointer);
      const auto confirmed = co_await memory_.confirm(op, link, scan->link(i).word());
      if (!confirmed) co_return false;
      if (Link(*confirmed).marked()) loose.push_back(scan->block(i));
    }
  }
  co_return true;
}

// A page that a broken index no longer leads to looks like any other, so one is checked at random.
Task<bool> Sweep::inspect_pages(HomeId home, std::vector<Held>& loose) {
  Op op = memory_.begin();
  const auto scan =
      co_await BlockScan::take(memory_, op, home, memory_.geometry().pages(), BlockScan::kStates);
  if (!scan) co_return false;
  const size_t audited = memory_.random().below(scan->size());
  for (size_t i = 0; i < scan->size(); ++i) {
    if (scan->state(i) == BlockScan::kUnaccounted) loose.push_back(scan->block(i));
    if (scan->state(i) == BlockScan::kLive && i == audited) co_await tree_.judge(scan->block(i));
  }
  co_return true;
}

// Whatever interrupts this, the slot is still loose at the next visit.
Task<> Sweep::judge(Held block) {
  Op op = memory_.begin();
  Slot slot{.self = block.pointer};
  Round round(memory_, op);
  read_slot(round, slot);
  const bool served = co_await round.run();
  if (!served || slot.claim != block.claim) co_return;

  std::optional<bool> linked = false;  // What was never written was never linked.
  if (slot.intact()) linked = co_await is_linked(op, slot);
  if (!linked) co_return;
  if (*linked && slot.owner.kind() == Owner::kEntry) {
    index_.publish(op, slot, Leaf());
  } else if (*linked) {
    flag(memory_, op, slot_word(slot.self, Slot::kOwnerWord), slot.owner);
  } else {
    slots_.retire(block);
    ++memory_.stats().slots_swept;
  }
}

Task<std::optional<bool>> Sweep::is_linked(Op& op, const Slot& slot) {
  if (slot.owner.kind() == Owner::kHead) co_return co_await is_named(op, slot);
  // A long list without an index takes more than one era to search.
  for (Search search(memory_, index_, op, slot.owner.list(), slot.key);; search.reset()) {
    const std::optional<bool> linked = co_await leads_to(search, slot);
    if (linked || !op.troubled.empty()) co_return linked;
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return std::nullopt;
    if (!co_await keeps_its_claim(op, slot)) co_return std::nullopt;
  }
}

// Takes a copy of the operation, which may go on in a later era than the one in which to flag.
Task<std::optional<bool>> Sweep::is_named(Op op, const Slot& head) {
  const Name name = Name::of_head(head);
  const Result<uint64_t> named = co_await chains_.find(op, name.catalogue(), name.key);
  if (!named && named.error() != Error::kAbsent) co_return std::nullopt;
  if (!named || named.value() != head.self.block()) co_return false;
  // The catalogue names no generation, and a slot that nothing leads to is not protected by the
  // era: it may have been retired on the mirror already, and now be a new head of the same name.
  if (!co_await keeps_its_claim(op, head)) co_return std::nullopt;
  co_return true;
}

Task<std::optional<bool>> Sweep::leads_to(Search& search, const Slot& entry) {
  if (entry.link.marked()) {
    search.stop_after(entry);  // What comes after it may be lost.
    if (!co_await chains_.unlink(search)) co_return std::nullopt;
    co_return false;
  }
  for (bool clear = false; !clear;) {
    bool searched = co_await chains_.unlink(search);
    if (searched) searched = co_await chains_.settle(search);
    if (!searched && search.op().hopeless == Error::kNoSuchList) co_return false;
    if (!searched) co_return std::nullopt;
    clear = !search.passed_marked();
  }
  co_return search.next() == entry.self;
}

Task<bool> Sweep::keeps_its_claim(Op& op, const Slot& slot) {
  const auto claim = co_await memory_.read(op, slot_word(slot.self, Slot::kClaimWord));
  co_return claim == slot.claim.word();
}

}  // namespace farlist
