// How long an era lasts while memory is not short. That bears on time alone.
//
// Short eras free memory soon. But an attempt must end within kLag of them, and each costs some
// bytes for every home. So an era lasts as long as the keeper's round trips and the budget of bytes
// need, and as long as the most distant client that is making calls needs.
//
// I1: A distant client *asks for time* in a word beside the era's, again and again while it makes
//     calls. A request is granted for two seconds, so one that has stopped slows nobody's reuse
//     (U3).
#pragma once

#include "slots/eras.h"

namespace farlist {

class EraLength {
 public:
  static constexpr Nanos kShortest = 50 * kMillisecond;
  // Others take an era of a second for one that stands still.
  static constexpr Nanos kLongest = 800 * kMillisecond;

  EraLength(Memory& memory, Eras& eras) : memory_(memory), eras_(eras) {}

  // A cluster is `idle` if nothing in it has changed for a while.
  Nanos get(bool idle) const;
  // What a distant client has asked for, or zero. Not even a shortage makes an era shorter.
  Nanos granted() const { return is_granted() ? std::min(granted_, kLongest) : 0; }
  // Eras::read, which also hears the requests.
  Task<EraWord> read(Attempt attempt);
  // To be called often. Asks for time if this client needs it.
  void ask_if_distant();

 private:
  bool is_granted() const { return memory_.scheduler().now() < granted_until_; }
  Task<> ask(Attempt attempt, Nanos length);

  Memory& memory_;
  Eras& eras_;
  uint64_t request_seen_ = 0;
  Nanos granted_ = 0;
  Nanos granted_until_ = 0;
  uint64_t attempts_when_asked_ = 0;
  Nanos next_request_ = 0;
  Nanos counted_since_ = 0;
  Era counted_from_ = 0;  // The era at that time.
};

}  // namespace farlist
