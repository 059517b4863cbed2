// The descriptor on which a caller's own event loop sleeps. journal/event-loops.md has the reasons.
//
// It is an epoll instance that watches three things: the transport's descriptor, if that has one, a
// timer, and a bell for work that is due now.
//
// I1: Each `set` leads to a new event, so an edge-triggered watch works like a level-triggered one.
#pragma once

#include <memory>

#include "base/answer.h"
#include "base/descriptor.h"
#include "base/time.h"

namespace farlist {

class Alarm {
 public:
  // `source` is watched too, unless it is negative. The alarm begins by ringing.
  static Answer<std::unique_ptr<Alarm>> create(int source);

  int descriptor() const { return epoll_.get(); }

  // Makes the descriptor readable until the next `set`.
  void ring();
  // Makes it readable after `span` at the latest, and usually no sooner.
  void set(Nanos span);

 private:
  Answer<void> watch(int source);

  Descriptor epoll_;
  Descriptor timer_;
  Descriptor bell_;
  bool ringing_ = false;
  Nanos timer_due_ = 0;
};

}  // namespace farlist
