// One try at a batch, which is one attempt of its call. Without rivals it takes five round trips:
//
//   1, 2  `look` at every key
//   3     write the slips (slip.h), and a member for each key
//   4     link the members: each replaces its key's entry, or is inserted. One that is to follow
//         such an entry takes one more, and dozens in one gap take several.
//   5     `commit`, by one CAS of the status, and stamp the lists (stamps.h)
//
// With a post it takes one more before the commit, in which the sentries confirm what they saw.
//
// A step that cannot go on interrupts the attempt. However it ends, it must be handed to
// `end`, which finishes the members and retires the slips in the background.
#pragma once

#include <deque>
#include <list>

#include "list/members/sentry.h"
#include "list/members/vigil.h"

namespace farlist {

class BatchTry {
 public:
  enum class Outcome : uint8_t {
    kCommitted,
    kInDoubt,  // The call's caller has a Doubt, if it has asked for one.
    kCrossed,  // Nothing has changed: see `first_crossed`.
    // Nothing has changed, and another try may succeed:
    kAborted,  // By another writer.
    kOvertaken,
    kLackedASlot,
  };

  // `keys` are all different, and must outlive `commit`.
  BatchTry(const BatchTools& tools, Attempt attempt, std::span<const BatchKey> keys,
           std::span<const Ban> bans, Contender writer);
  BatchTry(const BatchTry&) = delete;

  // Gives the entry of each key, as it was at some moment of this step. The `vigil` of a reader
  // whose batch this is shares its round trips.
  Task<std::vector<std::optional<Entry>>> look(Vigil* vigil = nullptr);
  // The first ban under which it has found an entry with none of its keys.
  std::optional<size_t> first_crossed() const;
  // Makes `after` of all those at one moment, at which each is still as it was. A key that is
  // present both times must keep its account.
  Task<Outcome> commit(std::span<const std::optional<Entry>> after);

  // The steps of `commit`, for a batch that may do without some of its keys. Those whose members
  // are never linked stay as they are. Keys are given by their places. The first two give whether
  // all went well.
  Task<bool> write(std::span<const std::optional<Entry>> after);
  // A key that has no member yet may get another `after`. Its link then takes a round trip more.
  void revise(size_t place, const std::optional<Entry>& after);
  Task<bool> link(std::span<const size_t> places);
  Task<Outcome> conclude();
  bool is_linked(size_t place) const { return stakes_[place].state() == Stake::State::kLinked; }
  // Whether its member was not linked because the key had become absent.
  bool has_lost_its_entry(size_t place) { return stakes_[place].has_lost_its_entry(); }

  static void end(std::unique_ptr<BatchTry> batch);

 private:
  template <typename Body>
  Task<Step<void>> run_stakes(std::span<Stake* const> stakes, const Body& body);
  template <typename Part, typename Body>
  Task<> run_part(Part& part, const Body& body, Step<void>& outcome);
  Task<Step<void>> look_at_all(Vigil* vigil);
  Task<> read_notes(Vigil* vigil);
  Task<> heed_hushes(std::span<const std::optional<Entry>> after);
  Task<Step<void>> confirm_all();
  std::vector<uint32_t> footprints() const;
  Task<> check(Task<Step<void>> step);
  bool all_are(Stake::State state) const;
  bool any_is(Stake::State state) const;
  size_t slots_lacking() const;
  Task<> take_slots();
  void retire_all_if_one_is_old();
  void plan(std::span<const std::optional<Entry>> after);
  Task<Step<void>> write_all();
  Task<> write_slips();
  static void gather_trains(std::span<Stake* const> stakes);
  Task<bool> link_all(std::span<Stake* const> stakes);
  Task<Change> settle_commit(Attempt attempt);
  Task<> stamp_lists();
  Task<bool> link_wave(std::vector<Stake*> wave);
  Task<> await_hints(std::span<Stake* const> linked);
  static Task<> tidy(std::unique_ptr<BatchTry> batch);
  Task<bool> finish_members();
  Task<> unlink_remains();
  Task<> unlink_front(std::vector<Unlinker::Victim> victims);

  const BatchTools& tools_;
  Memory& memory_;
  Attempt attempt_;  // Of the call, and so only until `end`.
  Era era_;          // Of all that it writes (Z1).
  Contender writer_;
  std::list<Sentry> sentries_;
  std::deque<Stake> stakes_;
  std::vector<Stake*> all_;   // Of those.
  std::vector<Held> blocks_;  // That have been taken, and have no use yet.
  std::vector<Slot> slips_;   // The status first.
  size_t first_ = 0;          // The place of the status's key.
  Hushes hushes_;
  uint64_t own_hush_ = 0;
  std::vector<Address> stamps_;  // That it writes.
  Group stamping_;
  bool has_stamped_ = false;
  bool is_in_doubt_ = false;
};

}  // namespace farlist
