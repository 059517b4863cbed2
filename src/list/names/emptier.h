// Cancels all the entries of a list, or all of one account: AsyncClient::clear.
//
// A cancel by key searches twice, for its mark and for its unlink. So most entries go in *rounds*
// instead: some hundreds of hinted slots, and those to which their links lead, are read together,
// marked together, and unlinked as runs. The rounds go from the list's end to its front, so that an
// unmarked entry lies just before each run. A walk then cancels by key whatever they have missed.
//
// I1: The walk alone sees to it that no entry stays which was present all along. It is
//     made again until it has missed no order that was moved (Z15).
// I2: An entry is marked only as a slot whose own account was read. Its key alone may have passed
// to
//     another account's order since the walk saw it.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "list/core/unlinker.h"
#include "list/members/vigil.h"
#include "list/walk/wholeness.h"

namespace farlist {

class Emptier {
 public:
  // One call, which may be on many lists.
  struct Job {
    std::optional<uint32_t> account;
    bool is_of_a_drop = false;
    uint64_t cancelled = 0;
    bool is_in_doubt = false;               // Some entry is gone, and perhaps by this call.
    std::vector<Entry>* listing = nullptr;  // Gets those that are counted.
    uint64_t* passed = nullptr;  // Grows by those that it comes to, whoever cancels them.

    void count(const Slot& marked) {
      ++cancelled;
      if (listing != nullptr) listing->push_back(marked.entry());
    }
    void pass(size_t entries) const {
      if (passed != nullptr) *passed += entries;
    }
    bool takes(uint32_t owner) const { return account.value_or(owner) == owner; }
    // What the call answers. Any error but `unknown` means that nothing has changed.
    Result<uint64_t> answer(const Result<void>& outcome) const;
  };
  using Condition = std::function<bool(const Slot&)>;

  Emptier(Memory& memory, Index& index, Search& search, HarrisList& list, Unlinker& unlinker,
          Walker& walker)
      : memory_(memory),
        index_(index),
        search_(search),
        list_(list),
        unlinker_(unlinker),
        walker_(walker) {}

  // Each step has a deadline of its own.
  Task<Result<void>> clear(List list, Job& job);
  // Goes on past lists that fail, and passes over those that have been dropped.
  Task<Result<void>> clear_all(std::vector<List> lists, Job& job);
  Task<Result<void>> check_whole(List list) { return farlist::check_whole(memory_, walker_, list); }
  // One attempt, after which the key has no entry that met the condition when it began.
  Task<Result<void>> cancel_if(Attempt attempt, List list, Key key, Condition condition, Job& job);

 private:
  using Victims = std::vector<Unlinker::Victim>;

  // What one round is about.
  struct Stretch {
    List list;
    std::span<const Pointer> hinted{};
    bool is_at_front = false;
    std::optional<Key> end{};  // The least key that an earlier round has read.
  };
  struct Progress {
    std::vector<List> left;
    size_t ended = 0;  // Other than for want of time.
    Result<void> outcome;
  };

  Operation begin(const Job& job);
  Task<> clear_some(Progress& progress, Job& job);
  Task<Result<void>> cancel_hinted(List list, Job& job);
  Task<Result<std::optional<Key>>> read_hints(Attempt attempt, List list, Key key,
                                              std::vector<Pointer>& slots);
  Task<Result<void>> run_round(Attempt attempt, Stretch& stretch, Job& job);
  Task<> read_hinted_nodes(Attempt attempt, const Stretch& stretch, std::vector<Slot>& nodes);
  Task<> follow_links(Attempt attempt, const Stretch& stretch, std::vector<Slot>& nodes);
  Task<> mark(Era era, Slot& entry, bool hinted, Victims& victims, Job& job);
  Task<Result<void>> advance(Cursor& cursor, std::vector<Entry>& entries, Vigil& vigil,
                             const Job& job);
  Task<Result<void>> cancel_walked(List list, Vigil& vigil, Job& job);
  Task<> cancel_all(List list, std::vector<Entry>& entries, Job& job, Result<void>& outcome);

  Memory& memory_;
  Index& index_;
  Search& search_;
  HarrisList& list_;
  Unlinker& unlinker_;
  Walker& walker_;
};

}  // namespace farlist
