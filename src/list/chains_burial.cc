// Unlinking and retiring what this client has marked. Nobody waits for it, and the sweep does
// whatever is left undone.
#include <algorithm>

#include "list/chains.h"

namespace farlist {
namespace {

constexpr size_t kBurialsSideBySide = 2;

}  // namespace

// In a mass cancel, each of many burials would read the whole run of marked entries.
void Chains::bury(const Slot& victim, Era era) {
  if (burying_ < kBurialsSideBySide || !hints_.in_run(victim.owner.list())) {
    memory_.scheduler().chore(bury_run({victim, era}, nullptr));
    return;
  }
  run_.push_back({victim, era});
  if (!std::exchange(clearing_, true)) memory_.scheduler().chore(clear_runs());
}

// Also unlinks the marked entries just before the victim, and can tell the key that they followed.
Task<> Chains::bury_run(Burial burial, std::optional<Key>* after) {
  const Slot& victim = burial.victim;
  Op op = memory_.begin(Urgency::kSoon);
  op.era = burial.era;
  Search search(memory_, hints_, op, victim.owner.list(), victim.key);
  search.stop_after(victim);
  ++burying_;
  Result<void> ready;
  while (ready) {
    if (co_await unlink(search)) break;
    search.reset();
    ready = co_await memory_.recover(op);
  }
  --burying_;
  if (!ready) co_return;
  slots_.retire(victim.held());  // I4
  if (after == nullptr) co_return;
  *after = search.pred().owner.kind() == Owner::kEntry ? search.pred().key : Key::min();
}

// An entry that was marked before a search began, and whose key lies between that search's `pred`
// and its victim, is no longer linked once the victim is not (I4).
Task<> Chains::clear_runs() {
  const auto place = [](const Burial& b) {
    return std::pair(b.victim.owner.list().id, b.victim.key);
  };
  while (!run_.empty()) {
    std::vector<Burial> burials = std::exchange(run_, {});
    std::ranges::sort(burials, {}, place);
    while (!burials.empty()) {
      const auto last = place(burials.back());
      std::optional<Key> after;
      co_await bury_run(burials.back(), &after);
      burials.pop_back();
      for (; after && !burials.empty(); burials.pop_back()) {
        const auto next = place(burials.back());
        if (next <= std::pair(last.first, *after) || next == last) break;
        slots_.retire(burials.back().victim.held());
      }
    }
  }
  clearing_ = false;
}

// Marking is quicker than unlinking, so a mass cancel is held back until its unlinks catch up.
Task<> Chains::brake() {
  Scheduler& scheduler = memory_.scheduler();
  const Nanos until = scheduler.now() + memory_.pace().patience();
  while (run_.size() >= kLongestRun && scheduler.now() < until) {
    co_await scheduler.sleep(memory_.pace().round_trip());
  }
}

}  // namespace farlist
