// One walk, checked for what needs no history: strict order, and no garbage.
#pragma once

#include <span>
#include <vector>

#include "floor/workers/stage.h"

namespace farlist::floor {

class Walker {
 public:
  Walker(const Stage& stage, Seat& seat, AsyncClient& client, BookId book,
         std::vector<Entry>& buffer)
      : seat_(seat), walk_(client, stage.lanes(book)), book_(book), batch_(buffer) {}

  bool at_end() const { return walk_.at_end(); }
  bool is_sound() const { return sound_; }
  size_t delivered() const { return delivered_; }

  // Reads on, but not beyond `depth` entries in all. Even after an error there may be a batch.
  Task<Result<void>> advance(size_t depth, Cost* cost);
  std::span<const Entry> batch() const { return batch_; }

 private:
  void check_batch();

  Seat& seat_;
  MergedWalk walk_;
  BookId book_;
  std::vector<Entry>& batch_;
  Key last_ = Key::min();  // No order of the floor has this key.
  size_t delivered_ = 0;
  bool sound_ = true;
};

}  // namespace farlist::floor
