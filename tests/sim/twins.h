// Two lists beside the market's, in which each entry has a *twin* with the same id and value in the
// other. Batches add, move, change and remove twins together, and plain calls change no sum. So a
// `look` that finds two different sums has shown a part of a batch.
#pragma once

#include "sim/plan.h"

namespace farlist::sim {

class Twins {
 public:
  static constexpr std::array<std::string_view, 2> kNames{"castor", "pollux"};

  explicit Twins(World& world) : world_(world), dice_(world.timeline().dice()) {}

  // Makes one call.
  Task<> call(AsyncClient& client);

 private:
  // As the last batch that was answered has left them. It is only a guess.
  struct Pair {
    std::array<Key, 2> keys;
    uint64_t value = 0;
  };

  Task<> open(AsyncClient& client, size_t side);
  Task<> change(AsyncClient& client);
  Task<> touch(AsyncClient& client);
  Task<> look(AsyncClient& client);
  Key draw_key(uint64_t id);

  World& world_;
  Dice& dice_;
  std::array<List, 2> lists_;
  std::array<Pair, 4> pairs_;
  uint64_t ids_ = 0;
};

}  // namespace farlist::sim
