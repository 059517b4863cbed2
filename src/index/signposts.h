// A crowd cuts its gap into a chain of small fans (slots/fan.h) and entries, which a later search
// would have to pass one by one. They are too many and too short-lived for the tree, whose leaves
// would keep splitting. So on a slow link a fan gets a few *signposts*: words in a hash table,
// which any later one may overwrite and nobody erases.
//
//   High to low: | check bits of its span 24 | the fan's first linked stone 40 |
//
// A signpost stands for a *span*, which is an aligned stretch of one price level that is a power of
// four wide. A fan has one for each span that it touches, of the size that it covers two to eight
// times. A *scout* reads those near one key, in all likely sizes, and then their fans' headers.
//
// It works beside the search, which never waits for it. What it finds is a hint, so the fan still
// has to validate itself (H1, S2).
#pragma once

#include <memory>
#include <vector>

#include "slots/fan.h"

namespace farlist {

class Signposts {
 public:
  struct Report {
    bool is_ready = false;  // It never is if the scout was interrupted.
    Pointer stone;          // The nearest before the key, if it has found any.
    Key key;                // Of that stone.
  };

  explicit Signposts(Memory& memory) : memory_(memory) {}

  // Keys advance so far in a round trip, which tells the likely sizes. With zero, as on a fast
  // link, no scouts are sent.
  void set_stride(Offset stride) { stride_ = stride; }
  bool has_scouts() const { return stride_ != 0 && has_table(); }
  // For a fan that has just been linked from the stone `first` on.
  void put_up(List list, Pointer first, const Slices& slices);
  // Requires `has_scouts`.
  std::shared_ptr<const Report> send_scout(List list, const Key& key);

 private:
  // The spans of one size in one price level.
  class Row;

  bool has_table() const { return memory_.geometry().signposts().size() != 0; }
  Task<> scout(Attempt attempt, List list, Key key, std::shared_ptr<Report> report);
  Task<std::vector<Pointer>> read_near(Attempt attempt, List list, Key key);

  Memory& memory_;
  Offset stride_ = 0;
};

}  // namespace farlist
