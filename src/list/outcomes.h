// What became of the updates that ended `unknown` (rules K1 to K6).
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

#include "list/harris.h"

namespace farlist {

class Outcomes {
 public:
  struct Question {
    List list;
    Key key;
    Era era = 0;                  // Of the CAS.
    std::optional<Held> entry;    // The new entry or the receipt to which it was to lead.
    std::optional<Held> victim;   // If it was a mark.
    Link mark;                    // The victim's link, if it won.
    Resolution::Answer answer;    // What the call would then have said.
    std::optional<bool> is_done;  // Once that is known.
  };

  Outcomes(Memory& memory, HarrisList& list) : memory_(memory), list_(list) {}

  // These three do nothing unless the operation's caller has asked for a Doubt.
  void doubt_link(Attempt attempt, const Slot& entry);
  // `victim` has the link that the CAS expected.
  void doubt_mark(Attempt attempt, const Slot& victim, Link::Mark mark, const NewEntry* successor);
  void set_answer(const Operation& operation, const Resolution::Answer& answer);

  bool has_given(Doubt doubt) const { return doubt.id >= first_id_ && doubt.id < next_id_; }
  // Nothing if it is too old.
  std::optional<Question> question(Doubt doubt) const;
  void note(Doubt doubt, bool is_done);

  // Whether the CAS won, or nothing if the memory no longer tells. Requires that it can land no
  // more, and is not half done.
  Task<std::optional<bool>> find_out(Attempt attempt, Question question);
  static Question about_link(Era era, const Slot& entry);

 private:
  enum class Use : uint8_t { kSame, kReusedAfterARival, kForgotten };

  void add(Operation& operation, const Question& question);
  static Task<Use> look_at(Attempt attempt, Held block, Era era, Slot& slot);

  Memory& memory_;
  HarrisList& list_;
  std::map<uint64_t, Question> questions_;  // By their Doubts' ids, and so the oldest first.
  uint64_t first_id_ = 0;
  uint64_t next_id_ = 0;
};

}  // namespace farlist
