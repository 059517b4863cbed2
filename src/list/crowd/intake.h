// Lets a rush of inserts into a list only as fast as the list's index grows.
//
// Inserts that outrun the index follow ever more links. Their messages then lengthen every round
// trip, those of the splits that they need too. So a client has a *window* for each list into which
// it is rushing. Its searching inserts fill that, and so do its queued hints. The window begins
// small in a short list, widens with each insert that the index has served, and narrows with each
// other. The inserts beyond it wait, and cost nothing. Other lists and other calls are not held up.
//
// I1: An insert that is still waiting with a quarter of its deadline left fails.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <queue>

#include "index/index.h"
#include "list/tuning.h"

namespace farlist {

class Intake {
 public:
  // A list with few inserts open has no window, which would cost each of them a lookup.
  enum class Ticket : uint8_t { kOfNoList, kOfItsList };

  Intake(Memory& memory, Index& index) : memory_(memory), index_(index) {}

  bool must_wait(List list) const { return !windows_.empty() && is_shut(list); }
  // Requires `must_wait`.
  Task<Result<void>> wait(const Operation& operation, List list);

  // These two go around one attempt's search and CAS.
  Ticket enter(List list) {
    if (++open_near(list) <= tuning::kInsertsOfNoRush) [[likely]]
      return Ticket::kOfNoList;
    count_in(list);
    return Ticket::kOfItsList;
  }
  // After `enter`: whether the list may have enough inserts open for a train.
  bool has_company(List list) { return open_near(list) >= tuning::kShortestTrain; }
  void leave(List list, Ticket ticket, uint32_t hops) {
    --open_near(list);
    if (ticket == Ticket::kOfItsList) count_out(list, hops);
  }

 private:
  struct Waiter {
    Nanos deadline;
    Signal* turn;
    bool operator<(const Waiter& other) const { return deadline > other.deadline; }
  };
  // It exists while it has inserts. While some wait, `let_in` is running.
  struct Window {
    size_t size = 0;
    size_t searching = 0;
    std::priority_queue<Waiter> waiters;
  };

  uint32_t& open_near(List list) { return open_[list.id * 0x9e3779b1U >> 24]; }
  bool is_shut(List list) const;
  size_t room(List list, const Window& window) const;
  bool is_too_late(Nanos deadline) const;
  void count_in(List list);
  void count_out(List list, uint32_t hops);
  Task<> let_in(List list);

  Memory& memory_;
  Index& index_;
  std::array<uint32_t, 256> open_{};               // Inserts, by a hash of their list.
  absl::flat_hash_map<uint32_t, Window> windows_;  // By list.
};

}  // namespace farlist
