// What became of the updates that are in doubt (rules K1 to K6). One that has time left finds that
// out by itself. Otherwise it ends `unknown`, and its caller may ask later.
//
// Such an update has sent one CAS whose fate it does not know. Once that CAS has been shut out, one
// slot tells: the new entry's if it was to link one, and otherwise the entry's that it was to mark.
//
//   the slot                   an insert was done if             a mark was set if
//   is still in the same use   it is in the list, or marked      its link is that very mark
//   has been reused            always: a rival cancelled it      never: a rival's mark won
//
// I1: A client that is in doubt retires neither slot.
// I2: Whoever retires a slot for another *keeps* it (slots/slot.h). So the second row holds unless
//     the time for that is over, or a shortage has cut it short, and the home shows both.
#pragma once

#include <map>

#include "list/core/harris.h"

namespace farlist {

class Outcomes {
 public:
  struct Question {
    List list;
    Key key;
    Era era = 0;                  // Of the CAS.
    bool may_land = true;         // Or may be half done.
    std::optional<Held> entry;    // The new entry to which it was to lead.
    std::optional<Held> victim;   // If it was a mark.
    Link mark;                    // The victim's link, if it won.
    Resolution::Answer answer;    // What the call would then have said.
    std::optional<bool> is_done;  // Once that is known.
  };

  Outcomes(Memory& memory, HarrisList& list) : memory_(memory), list_(list) {}

  // These two follow a CAS in doubt. They give kDone, or interrupt the attempt if it was not done
  // and never will be. After kUnknown the operation's caller has a Doubt, if it has asked for one.
  Task<Change> settle_link(Attempt attempt, const Slot& entry, Change change);
  // `victim` has the link that the CAS expected, and after kDone the mark.
  Task<Change> settle_mark(Attempt attempt, Slot& victim, Link::Mark mark,
                           const NewEntry* successor);
  // Gives the operation's caller a Doubt, if it has asked for one.
  void add(Operation& operation, const Question& question);
  // What to tell of that Doubt if it was done.
  void set_answer(const Operation& operation, const Resolution::Answer& answer);

  Task<Result<Resolution>> resolve(Attempt attempt, Doubt doubt);
  // Nothing if it is too old.
  std::optional<Question> question(Doubt doubt) const;

  // Afterwards every CAS that was sent earlier to update the key has taken effect, or never will.
  Task<> shut_out_late_changes(Attempt attempt, List list, const Key& key);

 private:
  enum class Use : uint8_t { kSame, kReusedAfterARival, kForgotten };

  Task<Change> settle(Attempt attempt, Question question);
  // Whether the CAS won, or kUnknown if the memory no longer tells.
  Task<Result<bool>> decide(Attempt attempt, Question question);
  Task<Result<bool>> shut_out_and_find_out(Attempt attempt, Question question);
  // Requires that the CAS can land no more, and is not half done.
  Task<std::optional<bool>> find_out(Attempt attempt, Question question);
  static Task<Use> look_at(Attempt attempt, Held block, Era era, Slot& slot);

  Memory& memory_;
  HarrisList& list_;
  std::map<uint64_t, Question> questions_;  // By their Doubts' ids, and so the oldest first.
  uint64_t first_id_ = 0;
  uint64_t next_id_ = 0;
};

}  // namespace farlist
