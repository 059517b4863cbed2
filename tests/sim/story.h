// A simulated cluster in which nothing goes wrong but what a test says, at the step that it says.
// Whatever else the test expects, every answer and all of memory are checked when the story ends.
#pragma once

#include <gmock/gmock.h>

#include <list>

#include "sim/audit.h"
#include "sim/caller.h"
#include "sim/monitor.h"

namespace farlist::sim {

using Prices = std::vector<int64_t>;
// Picks out the verbs of one step of the protocol.
using Cue = std::function<bool(const Access&)>;

constexpr Key at(int64_t price) { return {price, 0, 0}; }

template <typename T>
std::string_view answer(const Result<T>& result) {
  return result ? "ok" : code(result.error());
}

class Story {
 public:
  static constexpr Nanos kLatency = 20 * kMicrosecond;

  template <typename T>
  using Outcome = std::shared_ptr<std::optional<T>>;

  // One list with these entries, each with its price for a value. By default it has no index.
  explicit Story(const Prices& prices, const Shape& shape = {.pages_per_home = 0});
  ~Story();

  World& world() { return world_; }
  List list() const { return list_; }
  Caller& new_client(Temperament temperament = {.latency = kLatency});
  // A *puppet* is a client without the upkeep that every real one runs. It does nothing unless
  // told.
  Caller& new_puppet();

  template <typename T>
  Outcome<T> start(Caller& client, Task<T> task) {
    auto outcome = std::make_shared<std::optional<T>>();
    client.process().spawn(store(std::move(task), outcome));
    return outcome;
  }
  template <typename T>
  T finish(const Outcome<T>& outcome) {
    run_until([&] { return outcome->has_value(); });
    return **outcome;
  }
  template <typename T>
  T run(Caller& client, Task<T> task) {
    return finish(start(client, std::move(task)));
  }
  void run(Caller& client, Task<> task) { run(client, finishing(std::move(task))); }
  // Throws if that takes far too long.
  void run_until(const std::function<bool()>& done);

  // Whole calls, by their answers.
  std::string_view insert(Caller& client, int64_t price);
  std::string_view cancel(Caller& client, int64_t price);
  Prices walk(Caller& client);
  Prices walk() { return walk(new_client()); }

  // Each acts once, on the client's next message that has a verb of `cue`, before it leaves.
  void before(Caller& client, Cue cue, std::function<Fate()> act);
  void crash_before(Caller& client, Cue cue);
  void pause_before(Caller& client, Cue cue);
  void befall(Caller& client, Cue cue, Fate fate);
  // The same, and the client is paused once its turn is over, so that it cannot send that again.
  void pause_after(Caller& client, Cue cue, Fate fate);
  // Until all of those have acted.
  void await_cues();

  // The call's first CAS of a link reaches only one copy, and the client then crashes.
  enum Side : uint8_t { kMirror, kPrimary };
  template <typename T>
  void leave_half_done(Side reached, Caller& client, Task<T> call) {
    befall(client, reached == kMirror ? link_on_primary() : link_on_mirror(), Fate::kLost);
    start(client, std::move(call));
    await_cues();
    client.process().crash();
  }

  // The two halves of a link's change.
  Cue link_on_mirror() const;
  Cue link_on_primary() const;
  Cue slot_write() const;
  static Cue read_of(Pointer slot);
  static Cue rekeying_to(FenceKey::State state);

  // By a puppet.
  Caller& janitor() { return *janitor_; }
  void pass_eras(Era count);
  void sweep();
  // Sweeps, and lets all that was retired come free.
  void reclaim();
  // A client claims a slot in each home, and dies.
  void abandon_slots();
  // Lets a real janitor work until nothing is left to put right.
  void await_tidiness();

  // Where the first entries are.
  Pointer slot_of(int64_t price) const { return slots_.at(price); }
  Root root();
  Placement placement(Pointer slot) { return world_.route(slot.home()).at; }
  Slot on_primary(Pointer slot) { return world_.slot(placement(slot).primary, slot); }
  void forge(Address address, uint64_t word) { world_.forge(address, word); }
  // As if the write of its linked bit had been lost.
  void clear_linked_bit(Address owner_word);
  // Gives every spare region the key that `key` returns.
  void take_spares(const std::function<FenceKey()>& key);

  // Moves a copy of a sound home, as a janitor would.
  Task<bool> move(Caller& mover, HomeId home, Site from, Copy to);

  size_t machine(Site site) { return world_.node(site).machine; }
  void kill(Site site) { world_.set_state(machine(site), Node::kDead); }
  // Kills the site's machine, starts it again empty, and waits for every home to have two copies.
  void lose_and_mend(Site site);

 private:
  struct Trap {
    const Process* process;
    Cue cue;
    std::function<Fate()> act;
  };

  template <typename T>
  static Task<> store(Task<T> task, Outcome<T> outcome) {
    *outcome = co_await task;
  }
  static Task<bool> finishing(Task<> task);
  Fate meddle(Process& process, std::span<const std::byte> message);

  World world_;
  Monitor monitor_{world_};
  std::deque<Caller> callers_;
  std::list<Trap> traps_;
  Caller* janitor_ = nullptr;
  List list_;
  std::map<int64_t, Pointer> slots_;
};

inline Pointer slot_of(const Handle& handle) {
  return Pointer::to_block(handle.slot, Claim(handle.claim).generation());
}
inline const Stats& stats(const Caller& client) { return client.process().stats(); }

}  // namespace farlist::sim
