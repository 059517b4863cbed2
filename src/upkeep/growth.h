// Makes new homes. placement/capacity.h says when.
#pragma once

#include "mirror/memory.h"
#include "upkeep/survey.h"

namespace farlist {

// How an attempt to make homes has ended.
enum class Grown : uint8_t {
  kFully,
  kNoDirectory,
  kHomeIsLost,
  kNodeIsSilent,
  kHomeNeedsRepair,
  kHomeWasNotMade,  // Its regions could not be prepared, or the directory has not accepted it.
};

// As part of a sentence.
std::string_view describe(Grown grown);

class Growth {
 public:
  explicit Growth(Memory& memory) : memory_(memory), homes_(memory.homes()) {}

  // Makes all the homes that fit. With `needs_every_node`, it makes none unless they all answer.
  // Without `with_standbys`, the balancer gives them theirs.
  Task<Grown> grow(bool needs_every_node, bool with_standbys = false);
  // The same on an operator's word, in a cluster that is founded.
  Task<Grown> fill_the_room();
  // Makes more if those that there are have filled up, or if somebody has begun to.
  Task<> grow_if_needed(Survey& survey);
  // Frees regions that were reserved for a new home which was never entered in the directory, on
  // nodes that have no spare region. That is for while some copy waits for a place.
  Task<> free_uncommitted(Survey& survey);
  void forget_uncommitted() { uncommitted_.clear(); }

 private:
  bool is_for_a_new_home(FenceKey key) const {
    return !key.spare() && key.epoch() == 1 && key.home() >= homes_.count();
  }
  Task<double> share_of_slots_in_use();
  size_t homes_in_a_bundle(Survey& survey, size_t wanted) const;
  Task<Grown> make_homes(Survey& survey, size_t count, bool with_standbys);

  Memory& memory_;
  Homes& homes_;
  // The fence keys of regions that were reserved for homes that did not exist, at the last look.
  std::vector<FenceKey> uncommitted_;
  std::vector<Copy> kept_;  // Such regions that the directory does not let it take back.
};

}  // namespace farlist
