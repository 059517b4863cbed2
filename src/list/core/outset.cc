#include "list/core/outset.h"

namespace farlist {
namespace {

Task<Result<void>> read_era(Attempt attempt, Eras& eras, std::shared_ptr<Era> era) {
  co_await eras.read(attempt);
  *era = attempt.memory().homes().era();
  co_return Result<void>();
}

}  // namespace

void Outset::ask(Memory& memory, Eras& eras) {
  if (era_) return;
  era_ = std::make_shared<Era>(kTimeless);
  const auto read = [&eras, era = era_](Attempt own) { return read_era(own, eras, era); };
  memory.scheduler().spawn_background(memory.retry(memory.begin(), read));
}

bool is_newer_than_call(const Slot& entry, Era outset, Era era) {
  const Era claimed = entry.claim.least_era_of_claim();
  return claimed > outset && claimed >= era && FirstLink(entry.extra).is_one();
}

}  // namespace farlist
