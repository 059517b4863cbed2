#include "batch/batch_job.h"

namespace farlist {

Task<Result<Batched>> BatchJob::attempt(Attempt attempt, Lists& lists) {
  return tries_.make<Result<Batched>>(
      attempt, lists, plan_.keys(), plan_.bans(),
      [this, attempt](BatchTry& batch) { return try_with(attempt, batch); });
}

Task<Result<Batched>> BatchJob::try_with(Attempt attempt, BatchTry& batch) {
  std::vector<std::optional<Entry>> before = co_await batch.look();
  std::vector<std::optional<Entry>> entries = before;
  const Result<Batched> answer = plan_.apply(entries, batch.first_crossed());
  if (!answer || !answer->done()) co_return answer;
  answer_ = *answer;
  const BatchTry::Outcome outcome = co_await batch.commit(entries);
  if (outcome == BatchTry::Outcome::kCommitted) co_return answer;
  if (outcome == BatchTry::Outcome::kInDoubt) co_return tl::unexpected(Error::kUnknown);
  if (outcome == BatchTry::Outcome::kCrossed) co_return plan_.apply(before, batch.first_crossed());
  co_await tries_.begin_again(attempt, outcome);
  co_return answer;
}

}  // namespace farlist
