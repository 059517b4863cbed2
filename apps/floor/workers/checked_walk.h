// One walk, checked for what needs no history: strict order, and no garbage.
#pragma once

#include <span>
#include <vector>

#include "floor/workers/shared_state.h"

namespace farlist::floor {

class CheckedWalk {
 public:
  CheckedWalk(const SharedState& shared, WorkerState& worker, AsyncClient& client, BookId book,
              std::vector<Entry>& buffer)
      : worker_(worker), client_(client), cursor_{shared.list(book)}, book_(book), batch_(buffer) {}

  bool at_end() const { return !cursor_.from; }
  bool is_correct() const { return correct_; }
  size_t delivered() const { return delivered_; }

  // Reads the next batch, but no more than `depth` entries in the whole walk.
  Task<Result<void>> advance(size_t depth, Cost* cost);
  std::span<const Entry> batch() const { return batch_; }

 private:
  void check_batch();

  WorkerState& worker_;
  AsyncClient& client_;
  Cursor cursor_;
  BookId book_;
  std::vector<Entry>& batch_;
  Key last_ = Key::min();  // No order of the floor has this key.
  size_t delivered_ = 0;
  bool correct_ = true;
};

}  // namespace farlist::floor
