// One try at a *leg*, which is one batch of fills for one sweep or for several takes:
//
//   walk the front of the list, for as many makers as are wanted (sweep_plan.h)
//   look at those, and at the keys of their records
//   link the members of the makers, in waves. It goes on without any that is gone (Z12).
//   link those of the records
//   commit
//
// The walk is a pass (Z15), and so is every finding that a maker is gone: it may only have moved.
#pragma once

#include "batch/sweep_plan.h"
#include "batch/tries.h"

namespace farlist {

class Leg {
 public:
  // What the client's last legs in the list have met. No answer depends on it.
  struct Memo {
    std::vector<Pointer> makers;  // Their slots.
    double gone = 0;              // Makers that a leg has had to do without, lately.
    uint64_t size = 0;            // The mean of the makers'.
  };

  // `demands` is as for SweepPlan, and only a lone one may want `all`.
  Leg(List list, std::span<Demand* const> demands, size_t most_fills, const Memo& memo,
      Vigil& vigil);

  // It ends once the batch is committed or in doubt, or needs none, and else interrupts the
  // attempt.
  Task<> run(Attempt attempt, Lists& lists, Tries& tries);

  // These are for afterwards.
  bool is_in_doubt() const { return is_in_doubt_; }
  const SweepPlan::Taker& taker(size_t number) const { return plan_.takers()[number]; }
  // Why the taker gets no more, by the fills that were made.
  SweepPlan::End end_of(size_t taker) const;
  std::vector<Taken> fills_of(size_t taker) const;
  Memo memo() const;

 private:
  Task<> read_front(Attempt attempt, Lists& lists);
  Task<BatchTry::Outcome> try_with(Attempt attempt, BatchTry& batch);
  Task<> begin_again_unless_it_counts(Attempt attempt);
  bool has_a_record(std::span<const std::optional<Entry>> found);
  Task<bool> link(BatchTry& batch, std::vector<const SweepPlan::Maker*> wave);
  void add_records(const SweepPlan::Maker& maker, std::vector<size_t>& places) const;
  Task<bool> link_places(BatchTry& batch, std::span<const size_t> places);

  const List list_;
  const std::span<Demand* const> demands_;
  const bool needs_all_;
  const Memo memo_;
  Vigil& vigil_;
  SweepPlan plan_;
  std::vector<const SweepPlan::Maker*> linked_;
  bool is_in_doubt_ = false;
};

}  // namespace farlist
