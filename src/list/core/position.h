#pragma once

#include <vector>

#include "index/index.h"
#include "list/core/outset.h"
#include "list/core/trawl.h"
#include "list/crowd/gap.h"
#include "list/tuning.h"
#include "slots/slot_access.h"

namespace farlist {

class Carrier;

// Where a key is in a list, as one attempt has found out: Harris's two neighbours, `pred` and
// `next`, and the copies of entries that led to them.
//
// I1: `pred` is the head, or was unmarked and in the list at some time during this attempt.
// I2: `pred` lies before the key and `next` does not, and only marked nodes lay between the two.
// I3: A marked link never changes. So while pred's link is the same, I2 still holds, and a CAS on
//     that one word validates the whole position.
class Position : public Query {
 public:
  // What the search is for, which decides where it may stop.
  enum class Goal : uint8_t {
    kGap,    // Both neighbours. `next` may be marked if its key is greater.
    kEntry,  // The entry with the key. If there is one, `pred` may be unknown.
  };

  Position(List list, const Key& key, Goal goal)
      : Query(list, key, goal != Goal::kEntry), goal(goal) {}

  Slot& pred() { return seen[pred_]; }
  const Slot& pred() const { return seen[pred_]; }
  // The least key stands for the head's.
  Key key_of_pred() const { return pred().self == head_of(list) ? Key::min() : pred().key; }
  Pointer next() const { return next_; }
  // The unmarked entry with the key, or null.
  Slot* found() { return found_ == kNone ? nullptr : &seen[found_]; }
  // The entry whose link says whether the key is present.
  Slot& deciding_entry() { return seen[found_ == kNone ? pred_ : found_]; }
  bool passed_victim() const { return passed_victim_; }
  bool passed_marked() { return pred().link.target() != next_; }

  // The gap between the two neighbours, unless `next` was not read.
  std::optional<Gap> gap() {
    Gap gap{.after = key_of_pred()};
    const Slot* const next = copy_of(next_);
    if (next != nullptr) gap.before = next->key;
    return next_ && next == nullptr ? std::nullopt : std::optional(gap);
  }

  // For the search itself.

  // It has come to a fan that covers the key.
  void enter(const Slices& slices) {
    if (slices.is_ladder) return;  // Its entries are as any others.
    in_fan = true;
    fan = slices;
    next_fan.reset();
  }

  // The search leaves `pred`. Gives the first node on its way.
  Pointer set_out() const { return pred().link.target(); }

  Slot* copy_of(Pointer slot) { return farlist::copy_of(seen, slot); }
  // The same, but quick in a long run, whose copies usually lie in its order.
  Slot* copy_after(size_t& last, Pointer slot) {
    if (++last < seen.size() && seen[last].self == slot) return &seen[last];
    Slot* const copy = copy_of(slot);
    last = copy != nullptr ? copy - seen.data() : 0;
    return copy;
  }
  bool has_trawled(Pointer slot) const { return trawl != nullptr && trawl->has(slot); }
  Key last_key_wanted() const { return passes_all_marked ? Key::max() : key; }
  // Drops the copies up to the key `passed`, on the way from `pred` to `wanted`. If that is a run,
  // its first node stays and stands for all of it (I3).
  void forget_passed(const Key& passed, Pointer wanted) {
    ReadSet kept{pred()};
    Slot* const first = copy_of(pred().link.target());
    if (first != nullptr && first->link.marked()) {
      kept.emplace_back(*first).set_link(first->link.pointing_to(wanted, first->link.mark()));
    }
    for (const Slot& slot : seen) {
      const bool is_ahead = slot.key > passed && slot.self != pred().self && &slot != first;
      if (is_ahead && kept.size() < tuning::kLargestReadSet / 2) kept.push_back(slot);
    }
    seen = std::move(kept);
    pred_ = 0;
  }
  // Makes `pred` the best start among the copies. False if there is none.
  bool choose_start() {
    const Slot* best = last_before(seen, key);
    if (best == nullptr) best = copy_of(head_of(list));
    if (best == nullptr || best->link.marked()) return false;  // The list may have ended (X4).
    set_pred(*best);
    just_begun = false;
    return true;
  }
  // Ends a search for an entry if the read set has that entry already, and returns whether it did.
  // Such a search needs no predecessor, and following links up to the entry could chase inserts for
  // a long time.
  bool has_entry() {
    if (goal != Goal::kEntry) return false;
    const auto slot = std::ranges::find_if(seen, [&](const Slot& slot) {
      return slot.key == key && !slot.link.marked() && slot.owner.kind() == Owner::kEntry;
    });
    return slot != seen.end() && stop_at(slot->self, slot);
  }
  // Whether a link behind `pred` cannot have led to a node with that key, as keys never fall (S1).
  bool is_out_of_order(const Key& met) { return met < pred().key && pred().self != head_of(list); }
  bool is_victim(const Slot& copy) const {
    if (copy.self == victim.pointer && copy.claim == victim.claim) return true;
    if (!copy.self.is_stone() || copy.key < victims_from || copy.key > key) return false;
    return std::ranges::count(victim_fans, copy.self.block()) != 0;
  }
  bool stop_past_victim() {
    stop_at(past_victim, nullptr);
    passed_victim_ = true;
    return false;
  }
  // An insert has lost its CAS, and goes on from the winner and not from the head. The hop to the
  // winner is no sign that hints would serve it better.
  void note_loss(Link found) {
    pred().set_link(found);
    hops_until_seek = std::max(hops_until_seek, hops + tuning::kHopsBeforeSeeking);
  }
  // Adds to a round a *glance*: a read of pred's link, which shows whether a CAS there would lose.
  void add_glance(Round& round) {
    glanced_at_ = pred().self;
    round.read_each(link_of(glanced_at_), 1, 0, &glanced_witness_.word, &glanced_link_);
  }
  // Whether a glance has shown that since the last call. If so, this notes the loss.
  bool is_overtaken() {
    if (!glanced_at_ || std::exchange(glanced_at_, {}) != pred().self) return false;
    const uint64_t word = glanced_link_.word();
    if (!glanced_witness_.decides(word) || !is_later(word, pred().link.word())) return false;  // M1
    note_loss(glanced_link_);
    return true;
  }
  void set_pred(const Slot& copy) { pred_ = &copy - seen.data(); }
  // Ends the search, and returns whether `copy` is the entry with the key.
  bool stop_at(Pointer next, const Slot* copy) {
    const bool present = copy != nullptr && copy->key == key && !copy->link.marked();
    next_ = next;
    passed_victim_ = false;
    found_ = present ? copy - seen.data() : kNone;
    return present;
  }

  const Goal goal;
  Outset* outset = nullptr;  // If it is for a call that only reads. I1 then speaks of that call.
  bool passes_all_marked = false;  // Then `next` is unmarked. Only for a reader.
  uint32_t marked_ahead = 0;       // So many marked entries the reader has met there already.
  bool just_begun = false;         // The index has been asked, and no start has been chosen since.
  uint32_t hops = 0;               // Links followed without a hint.
  uint32_t hops_until_seek = tuning::kHopsBeforeSeeking;  // When the index is asked again.
  // For an unlink: the marked entry that is to go. If the search comes to it, the search ends
  // there, with `past_victim` for `next`.
  Held victim;
  Pointer past_victim;
  // For a run of stones, any of which will do for the victim: its fans, and its first key. An
  // insert may have unlinked its first part, and a search would have to pass the rest fan by fan
  // (S6).
  std::span<const uint32_t> victim_fans;
  Key victims_from;

  Carrier* carrier = nullptr;      // If it is for an insert.
  uint32_t fans_entered = 0;       // That cover the key, and to which a link has led.
  std::optional<Slices> next_fan;  // Of the next fan that a link leads to, if it can be foreseen.
  Pointer misjudged_fan;           // A stone whose fan was otherwise.
  std::vector<Slot> unhinted;      // Passed by hops, and in need of hints.
  bool has_company = false;        // It began beside other inserts of its client into the list.
  bool in_a_rush = false;          // Its client has just linked a train into its gap.
  bool ends_a_train = false;
  Pointer queued;  // The last entry that it has read for a queued hint.
  // For waymarks (search.h).
  uint32_t waymark_at = 0;  // The operation's round trips when the next one is due.
  bool owes_hint = false;   // The next node that a search could start from gets one.
  Trawl* trawl = nullptr;   // While one `find` lasts. The operation owns it.

 private:
  static constexpr uint32_t kNone = ~uint32_t{0};

  uint32_t pred_ = 0;
  uint32_t found_ = kNone;
  Pointer next_;
  Pointer glanced_at_;
  Link glanced_link_;
  Witness glanced_witness_;
  bool passed_victim_ = false;
};

}  // namespace farlist
