#include "list/walk/wholeness.h"

namespace farlist {
namespace {

Task<Result<void>> check_batch(Attempt attempt, Walker& walker, Cursor& cursor) {
  Memory& memory = attempt.memory();
  std::vector<Entry> entries;
  const Result<void> walked = co_await walker.advance(attempt, cursor, SIZE_MAX, entries);
  // What is out of reach interrupts the attempt, or uses up its time.
  const bool is_outrun =
      !walked && walked.error() == Error::kUnavailable && !memory.late(attempt.operation());
  if (!is_outrun || memory.homes().some_may_be_lost()) co_return walked;
  walker.forget(cursor);
  cursor.from.reset();
  co_return Result<void>();
}

}  // namespace

Task<Result<void>> check_whole(Memory& memory, Walker& walker, List list) {
  Cursor cursor{list};
  const auto body = [&](Attempt attempt) { return check_batch(attempt, walker, cursor); };
  Result<void> walked;
  while (walked && cursor.from) {
    Operation operation = memory.begin();
    operation.passes_doom = false;
    walked = co_await memory.retry(operation, body);
  }
  co_return walked;
}

}  // namespace farlist
