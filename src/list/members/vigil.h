// Keeps whoever reads a stretch of a list, and then acts on it, from missing an order that is
// moved.
//
// A reader sees each key at a moment of its own. So it may come to an order's new key before the
// move and to the old one after it, and find neither, or the other way round, and find both. Hence
// a *pass* over the stretch counts only if no move has committed during it (Z15). Two things show
// that:
//
//   the stamp of the list's moves, read after the pass, is as the client knew it before
//   or the reader *vouches* that all the links which it has followed were there at one moment
//
// The stamp's read can share any later round trip. After a pass that does not count, the reader
// makes another. If that fails too, it hushes the movers (hush.h).
#pragma once

#include "list/members/hush.h"
#include "list/members/stamps.h"

namespace farlist {

class Vigil {
 public:
  // With an `account`, only the moves of that one's orders count.
  explicit Vigil(List list, std::optional<uint32_t> account = std::nullopt)
      : list_(list), account_(account) {}

  // Before the first read of a pass, which may last for many attempts.
  void begin_pass(Memory& memory, stamps::Known& known);
  // The pass goes on with another client.
  void leave_client() { known_ = nullptr; }
  // Where its walks must put every status that they read.
  std::vector<Slot>& statuses() { return statuses_.met(); }
  // The pass has relied on more reads since the last verdict.
  void extend() { verdict_.reset(); }
  void vouch() { verdict_ = true; }

  bool has_verdict() const { return verdict_.has_value(); }
  bool has_failed() const { return verdict_ == false; }
  // These two get a verdict by the round trip of something else, if there is none.
  void add_to(Round& round);
  void absorb(const Round& round);
  // Whether the pass counts so far. It takes a round trip if there is no verdict.
  Task<bool> counts(Attempt attempt);
  // The same as an operation of its own.
  Task<Result<bool>> counts(Operation operation);
  // One round trip before a long pass, which may save the next. It makes one attempt.
  Task<> prepare(Memory& memory);

  // The pass did not count, and another will follow.
  void note_failure(Memory& memory);
  uint32_t failures() const { return failures_; }
  const Hush& hush() const { return hush_; }
  // The reader has its answer, or gives up.
  void end(Memory& memory) { hush_.take_down(memory); }

 private:
  Task<> read_stamp(Attempt attempt);
  Task<Result<bool>> try_to_tell(Attempt attempt);
  Address address(Memory& memory) const {
    return stamps::address_of_moves(list_, account_, memory.geometry());
  }

  List list_;
  std::optional<uint32_t> account_;
  stamps::Known* known_ = nullptr;         // Of the client that makes the pass.
  stamps::Reading before_;                 // The pass.
  stamps::Reading reading_;                // That is on its way.
  std::optional<stamps::Reading> latest_;  // That has come since the pass began.
  stamps::Statuses statuses_;
  std::optional<bool> verdict_;
  bool is_reading_ = false;
  uint32_t failures_ = 0;
  Nanos began_ = 0;  // The pass, in Scheduler::active_time.
  Hush hush_;
};

}  // namespace farlist
