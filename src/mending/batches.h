// The batches that are under way in a Still, and what becomes of their members (AC7).
#pragma once

#include "mending/chain.h"

namespace farlist {

class StillBatches {
 public:
  explicit StillBatches(const Pieces& pieces) : pieces_(pieces) {}

  void add(const Slot& slip) { slips_.emplace(slip.self.bits(), slip); }

  // Whether the sweep could not be trusted to finish that member by its batch's true verdict.
  bool is_in_doubt(const Slot& member) const { return chain_of(member) != Chain::kSound; }
  // Makes the member plain, or else absent. An open batch is aborted.
  void finish(Piece& member, std::vector<Edit>& edits);

 private:
  enum class Chain : uint8_t { kSound, kDoubtful, kBroken };  // Of slips.

  const Slot* find(Pointer slip) const;
  Chain chain_of(const Slot& member) const;

  const Pieces& pieces_;
  absl::flat_hash_map<uint64_t, Slot> slips_;
  std::set<uint64_t> decided_;  // Statuses.
};

}  // namespace farlist
