// The order among the shell's commands. Each states its *uses*, and has its turn once no earlier
// command that is still open has a use that conflicts with one of them.
//
// Every subject has a lock, which is granted in the order of asking. A command asks for all its
// locks at once, so it only ever waits for earlier commands.
#pragma once

#include <absl/container/node_hash_map.h>

#include <array>
#include <functional>
#include <list>
#include <span>
#include <vector>

#include "base/time.h"

namespace farlist::cli {

struct Use {
  // Even reads conflict if they share an entry. Beside another client's update, the later one could
  // show the older state.
  enum Mode : uint8_t {
    kWhole,     // Shares its subject with nobody.
    kKey,       // The same, where that is one key.
    kParts,     // Only those that its other uses name: lists of the cluster, or keys of a list.
    kFind,      // The same, but it only reads, at the price `low`.
    kRange,     // Reads the prices from `low` to `high`.
    kGuard,     // The other list of a post.
    kEmptying,  // Of the cluster: it makes room in the memory that all lists share.
  };
  static constexpr size_t kModes = kEmptying + 1;

  // A hash of the cluster, a list or a key. Two that collide only wait for each other.
  uint64_t subject = 0;
  Mode mode = kWhole;
  int64_t low = 0;
  int64_t high = 0;
};

class Locks {
  struct Request;
  using Requests = std::list<Request>;
  struct Lock;

 public:
  // One command's place. It must stay where it is from `ask` until `release`.
  class Ticket {
   public:
    bool has_turn() const { return lacking_ == 0; }
    // When the last command before it on one of its keys ran out of time, or 0.
    Nanos key_failed_at() const;

    std::function<void()> on_turn;  // For a turn that does not come at once.

   private:
    friend Locks;

    std::vector<std::pair<Lock*, Requests::iterator>> requests_;
    size_t lacking_ = 0;
  };

  // Several uses of one subject count as one, which conflicts with all that any of them does.
  void ask(Ticket& ticket, std::vector<Use> uses);
  // Requires its turn. `failed_at` is when the command ran out of time, or 0.
  void release(Ticket& ticket, Nanos failed_at);

 private:
  struct Request {
    Use use;
    Ticket* ticket = nullptr;
  };
  struct Lock {
    std::array<Requests, Use::kModes> holders;
    Requests waiters;
    Nanos failed_at = 0;

    bool admits(const Use& use) const;
    // Gives the ticket of the first waiter, if that has become a holder.
    Ticket* grant_next();
  };

  absl::node_hash_map<uint64_t, Lock> locks_;
};

}  // namespace farlist::cli
