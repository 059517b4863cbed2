// Failover that trusts no clock. Whoever suspects a copy *seals* the other, by changing its fence
// key so that it refuses all chains of the epoch. It then copies the sealed one to a spare region
// on another machine, advances the directory, and opens both under the next epoch's fence keys.
//
// I1: Before the directory leaves an epoch, one of its copies is sealed, or both are gone. Every
//     write and every trusted read needs both, so none succeeds in that epoch from then on.
// I2: The next epoch's copies hold what a sealed copy held, and so all that was ever acknowledged.
// I3: Timeouts decide only when to try. A wrong suspicion costs a copy and nothing else.
// I4: A copy is dropped without a replacement only if its memory is gone, or its node is absent
//     from the roll call. A home is lost only if the memory of both copies is gone.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "mirror/regions.h"
#include "mirror/roll_call.h"

namespace farlist {

class Repair {
 public:
  Repair(Batcher& batcher, Homes& homes, Regions& regions)
      : batcher_(batcher),
        scheduler_(batcher.scheduler()),
        homes_(homes),
        regions_(regions),
        roll_call_(batcher, homes) {}

  // Starts finding out, in the background, why `home` did not serve, and putting it right.
  void start(HomeId home);
  bool is_running(HomeId home) const { return running_.contains(home); }

  // Whether a home needs repair, and this client cannot reach the directory to do it.
  bool needs_directory() const { return directory_failed_ && !running_.empty(); }

  // Moves the copy at `from` of a sound home to the spare region `to`. True if the home has left
  // its epoch, by this move or by a rival's repair.
  Task<bool> move(HomeId home, Site from, Copy to);

 private:
  // What one copy turned out to be.
  struct Finding {
    // kSilent: it did not answer, or awaits opening. kForeign: the region no longer holds the home.
    enum State : uint8_t { kSilent, kOpen, kSealed, kForeign };

    Copy copy;  // With the fence key that it has now, if it holds the home.
    State state = kSilent;
    uint64_t intent = 0;
    fabric::Incarnation asked = 0;  // The process of its node that was asked.

    bool holds() const { return state == kOpen || state == kSealed; }
  };
  struct Examination {
    Route route;
    Finding primary;
    Finding mirror;
    Nanos at = 0;

    bool sound() const { return primary.state == Finding::kOpen && mirror.state == Finding::kOpen; }
    // Either would do. The mirror is preferred, since it holds the winner of every change.
    const Finding& survivor() const { return mirror.holds() ? mirror : primary; }
    const Finding& other() const { return mirror.holds() ? primary : mirror; }
  };

  Task<> run(HomeId home);
  Task<bool> await_turn(Route route);
  Task<bool> take_intent(Route route, Finding survivor);
  Task<bool> asked_an_old_process(const Examination& found);
  Task<Examination> examine(Route route);
  Task<bool> repair(Route suspected);
  Task<bool> renew(const Examination& found);
  Task<bool> remirror(const Examination& found, Copy survivor, std::vector<Copy> spares);
  Task<bool> go_alone(const Examination& found);
  Task<> call_roll(NodeId node);
  Task<bool> declare_lost(const Examination& found);
  Task<bool> is_gone(const Finding& finding);
  Task<bool> seal(Route route, Copy copy);
  Task<bool> commit(const Examination& found, Route next);

  Batcher& batcher_;
  Scheduler& scheduler_;
  Homes& homes_;
  Regions& regions_;
  RollCall roll_call_;
  absl::flat_hash_set<HomeId> running_;
  size_t repairing_ = 0;
  bool directory_failed_ = false;
  Nanos next_reload_ = 0;
  // How much longer than usual this client watches another's intent before it takes over. It grows
  // with each failed repair. A client that is cut off would otherwise take the repair over again
  // and again, just ahead of a slower one that could finish it.
  Nanos backoff_ = 0;
};

}  // namespace farlist
