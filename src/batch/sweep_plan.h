// Which entries one batch takes from, how much, and for whom. The entries are its *makers*. Its
// *takers* are one sweep, or several takes. With `into`, each fill also adds a *record* to that
// list.
//
// Makers may be gone by the time that their members are linked. So a sweep's plan has *spares*
// behind them, and its fills are fixed one *wave* of links at a time: first those of the makers
// that it uses up, again for any shortfall, and last that of a maker that keeps a part.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "farlist/batch.h"
#include "list/list.h"

namespace farlist {

// The slots of two makers whose fills would have the same record.
using Clash = std::pair<Pointer, Pointer>;

struct Demand {
  SweepTerms terms;              // With the quantity that it still lacks.
  bool is_a_take = false;        // And so content with one fill.
  std::set<Key> records{};       // That it has found to be there already.
  std::optional<Clash> clash{};  // That its last walk has shown.
};

class SweepPlan {
 public:
  // Why a taker gets no more.
  enum class End : uint8_t {
    kNotYet,  // Another batch must go on.
    kSatisfied,
    kNoMore,  // The list has no more entries up to its limit.
    kSelf,    // The next has its own account.
    kRecordExists,
  };
  struct Taker {
    const Demand* demand = nullptr;
    uint64_t lacking = 0;
    End end = End::kNotYet;
    Taken self{};
    std::optional<size_t>
        self_as_maker{};  // Its place in `makers()`, if others take from it first.
  };
  struct Fill {
    size_t taker = 0;
    Taken taken;
  };
  struct Maker {
    Entry entry;
    std::vector<Fill> fills;
    size_t place = 0;  // Among `keys()`. Those of its fills' records follow.
    bool is_gone = false;
  };

  // The demands must have the same list for their records, if any, and outlive the plan.
  SweepPlan(List list, std::span<const Demand* const> demands, size_t most_fills, size_t spares);

  bool wants_more() const { return (open_ != 0 || spares_ != 0) && fills_ < most_fills_; }
  // Shares out the list's next entry. Requires `wants_more`.
  void offer(const Entry& entry, Pointer slot);
  // The list has no further entry up to `limit_price`.
  void end_of_list();
  int64_t limit_price() const;
  // By the sizes of the entries so far, or else by `usual_size`, unless that is zero.
  size_t makers_likely_lacking(uint64_t usual_size) const;

  // These are for afterwards.
  // What the keys have by now. Gives false if that needs another plan.
  bool update(std::span<const std::optional<Entry>> found);
  // The makers to link next, whose fills are now fixed. None if the takers can get no more.
  std::vector<const Maker*> next_wave();
  // One of the last wave was gone.
  void lose(const Maker& maker);
  // Whether a sweep has all that it asked for.
  bool is_satisfied() const { return unplaced_ == 0; }

  const std::optional<Clash>& clash() const { return clash_; }
  const std::vector<Taker>& takers() const { return takers_; }
  const std::vector<Maker>& makers() const { return makers_; }
  const std::vector<BatchKey>& keys() const { return keys_; }
  // What each of those has if all fills are made.
  const std::vector<std::optional<Entry>>& after() const { return after_; }

 private:
  bool is_a_sweep() const { return !takers_.front().demand->is_a_take; }
  End fill(size_t number, Maker& maker, Pointer slot, uint64_t& left);
  void offer_spare(const Entry& entry, Pointer slot);
  void add(Maker maker, Pointer slot);
  void set_after(const Maker& maker);

  List list_;
  size_t most_fills_;
  std::vector<Taker> takers_;
  size_t open_ = 0;  // Takers that have not ended.
  size_t spares_;    // That it still wants.
  size_t fills_ = 0;
  size_t decided_ = 0;  // Makers, by the waves so far,
  uint64_t unplaced_;   // and what those leave of a sweep's quantity.
  std::vector<Maker> makers_;
  std::vector<BatchKey> keys_;
  std::vector<std::optional<Entry>> after_;
  std::map<Key, Pointer> records_;  // With the slots of their makers.
  std::optional<Clash> clash_;
};

}  // namespace farlist
