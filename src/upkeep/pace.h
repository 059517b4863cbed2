// Moves the duty off a slow machine. A janitor there would make the eras long for everybody, and
// could not tell that its own machine's node is slow, since to it they all are (relief.h).
//
// A janitor's *pace* is its usual round trip (mirror/laggards.h). The one that keeps the era posts
// its pace once a second, in a note beside the era's word. Another takes over if it is far quicker
// for some seconds in a row. This bears on time alone. journal/slow-nodes.md
//
// I1: Whoever takes over so posts nothing for a minute. The duty itself lengthens a janitor's round
//     trips, and it must not go round and round for that.
#pragma once

#include "mirror/memory.h"

namespace farlist {

class Pace {
 public:
  explicit Pace(Memory& memory) : memory_(memory) {}

  // Each may be called often. The first is for the janitor that keeps the era.
  void post_if_due();
  // Gives whether this janitor should take the era from that one.
  Task<bool> outpaces_keeper();
  void note_takeover();

 private:
  bool is_due();
  void post(Nanos pace);

  Memory& memory_;
  uint64_t periods_ = 0;  // Of the laggards, when it last posted or looked.
  uint64_t note_seen_ = 0;
  int slow_notes_ = 0;  // In a row.
  Nanos mute_until_ = 0;
};

}  // namespace farlist
