// An insert that has counted a crowd offers a fan (slots/fan.h) in place of its entry, cut to its
// gap. So do its rivals, and whichever of them wins has parted them all. If a slice is still too
// coarse, the same happens within it.
//
// An offer is only one among the racers, and an entry that won would cut the gap in two. So nobody
// waits for a loss: the crowd is counted with the search's first reads (crowd.h). Losses decide
// only where that count has failed.
//
// The fan and the entry are linked by different CASes, so the fan has no bearing on the answer
// (S5).
#pragma once

#include "list/crowd/paver.h"

namespace farlist {

// One attempt at an insert has one.
class Carrier {
 public:
  explicit Carrier(Paver& paver)
      : paver_(paver), draft_(paver.stock(), paver.list()), is_slow_(paver.paces().is_slow()) {
    if (is_slow_) paver.stock().blocks().keep_stock();  // A crowd grows while blocks are fetched.
  }
  // One without an entry, which goes ahead of a crowd (paver.h).
  Carrier(Paver& paver, const Crowd& crowd) : Carrier(paver) { crowd_ = crowd; }

  // Whether round trips are dearer than cycles.
  bool is_slow() const { return is_slow_; }
  // The insert has lost a race, and the link of its `pred` is the winner's.
  void note_loss(Attempt attempt, Position& at);
  // It has linked its entry.
  void note_win(Attempt attempt, Position& at) {
    const Slot& pred = at.pred();
    const bool appends = pred.key.price == at.key.price && pred.claim.era() >= attempt.era();
    if (at.in_fan || rivals_ != 0 || (appends && paver_.paces().note_append(at))) {
      leave_crowd(attempt, at);
    }
  }
  // Whether the next step at the position should be `offer`, and not the entry's CAS.
  bool should_offer(Attempt attempt, Position& at) {
    return (has_signs_of_a_crowd(at) || paver_.may_need_ladders()) && !has_laid_ &&
           prepare(attempt, at);
  }
  // One try to link the fan, or else a look for a rival's. Afterwards the position has to be found
  // again.
  Task<> offer(Attempt attempt, Position& at);
  // Gives up a fan that was not linked. `served` is whether the attempt's last round was.
  void end(bool served) { draft_.end(served); }

  // For the search, which shares its round trips with the fan.

  Attempt under(Attempt attempt) const { return draft_.under(attempt); }
  bool is_in_a_crowd(const Position& at) const { return is_slow_ && (at.in_fan || rivals_ != 0); }
  // Whether it has met rivals, and has counted none or few. Its crowd may only just have begun.
  bool needs_a_count() const {
    return rivals_ >= tuning::rivals_worth_a_count(is_slow_) &&
           (!crowd_ || crowd_->inserts < tuning::kInsertsOfAFairCount);
  }
  // Whether `node` has just beaten the insert, and probably has the greater key.
  bool expects_behind(Pointer node) const { return node == winner_ && expects_later_winner_; }
  // Adds the writing of the fan, if that is due, to the round that reads the winner. Otherwise a
  // carrier would always come a round trip after those who carry nothing.
  void add_step(Round& round, List list) { draft_.add_step(round, list); }

 private:
  bool has_signs_of_a_crowd(const Position& at) const {
    return at.notice != nullptr || at.in_fan || rivals_ != 0;
  }
  bool prepare(Attempt attempt, Position& at);
  void count(Attempt attempt, const Position& at);
  std::optional<Cut> plan_ladder(Position& at, const Gap& gap) const;
  std::optional<Cut> plan_by_count(const Position& at, const Gap& gap) const;
  std::optional<Cut> plan_by_losses(Position& at, const Gap& gap) const;
  Thrift thrift() const;
  uint32_t losses_here(const Position& at) const {
    return fans_at_loss_ == at.fans_entered ? losses_here_ : 0;
  }
  Task<> wait_for_a_fan(Attempt attempt, Position& at);
  void watch(const Position& at);
  void leave_crowd(Attempt attempt, const Position& at);

  Paver& paver_;
  FanDraft draft_;
  const bool is_slow_;
  bool has_laid_ = false;  // It has linked a fine fan since its last loss: it is the entry's turn.
  bool may_lay_ = false;   // It has been asked whether it would.
  bool expects_later_winner_ = false;
  uint8_t waits_ = 0;
  uint32_t rivals_ = 0;  // CASes that it has lost to other inserts,
  // and those of them since the search had entered so many fans. After another, it is in a new gap.
  uint32_t losses_here_ = 0;
  uint32_t fans_at_loss_ = 0;
  Pointer winner_;
  std::optional<Crowd> crowd_;
  std::optional<Cut> cut_;  // Of the draft.
};

}  // namespace farlist
