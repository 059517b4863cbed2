// One call of `batch`, `move` or `post`, through all its tries.
#pragma once

#include "batch/batch_plan.h"
#include "batch/tries.h"

namespace farlist {

class BatchJob {
 public:
  explicit BatchJob(BatchPlan plan) : plan_(std::move(plan)), tries_(plan_.is_a_move()) {}

  // One attempt, for Memory::retry to repeat.
  Task<Result<Batched>> attempt(Attempt attempt, Lists& lists);

  const BatchPlan& plan() const { return plan_; }
  // After kUnknown.
  const Batched& answer_if_done() const { return answer_; }

 private:
  Task<Result<Batched>> try_with(Attempt attempt, BatchTry& batch);

  BatchPlan plan_;
  Tries tries_;
  Batched answer_;
};

}  // namespace farlist
