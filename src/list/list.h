// The lists, as the calls above them see them. Nothing here tells of links, stones or hints, so
// what lies behind can change without its callers.
//
// A function that takes an Attempt is one attempt, for Memory::retry to repeat. The others have
// deadlines of their own. Each only forwards, and is no coroutine, so it costs no frame.
#pragma once

#include "list/changes/tracker.h"
#include "list/core/taker.h"
#include "list/members/batch_try.h"
#include "list/members/stamps.h"
#include "list/names/catalogue.h"

namespace farlist {

class Lists {
 public:
  using ClearJob = Emptier::Job;

  Lists(Calls& calls, Taker& taker, Walker& walker, Emptier& emptier, Dropper& dropper,
        Catalogue& catalogue, Tracker& tracker, const BatchTools& tools)
      : calls_(calls),
        taker_(taker),
        walker_(walker),
        emptier_(emptier),
        dropper_(dropper),
        catalogue_(catalogue),
        tracker_(tracker),
        tools_(tools) {}

  // One key.

  void prefetch(List list, const Key& key) { calls_.prefetch(list, key); }
  Task<Result<Handle>> insert(Attempt attempt, List list, const Entry& entry) {
    return calls_.insert(attempt, list, entry);
  }
  Task<Result<void>> cancel(Attempt attempt, const Handle& handle) {
    return calls_.cancel(attempt, handle);
  }
  Task<Result<Removed>> remove(Attempt attempt, List list, const Key& key,
                               std::optional<uint64_t> expected) {
    return calls_.remove(attempt, list, key, expected);
  }
  Task<Result<Replaced>> replace(Attempt attempt, List list, const Entry& entry,
                                 uint64_t expected) {
    return calls_.replace(attempt, list, entry, expected);
  }
  Task<Result<uint64_t>> find(Attempt attempt, List list, const Key& key, Outset* outset) {
    return calls_.find(attempt, list, key, outset);
  }

  // The first entry. After its last attempt, a take must `end_take`.

  // The short way to it, if that is worth trying. It gives nothing if a walk has to tell.
  bool may_peek(List list) { return calls_.peeker().is_worth_trying(list); }
  Task<std::optional<Result<Entry>>> peek(Attempt attempt, List list, Vigil& vigil) {
    return calls_.peeker().peek(attempt, list, vigil);
  }
  Task<Result<Taken>> take(Attempt attempt, List list, const TakeTerms& terms) {
    return taker_.take(attempt, list, terms);
  }
  void end_take(List list, Operation& operation) { taker_.lines().leave(list, operation); }

  // Many keys at one moment: see members/batch_try.h.

  std::unique_ptr<BatchTry> try_batch(Attempt attempt, std::span<const BatchKey> keys,
                                      std::span<const Ban> bans, Contender writer) {
    return std::make_unique<BatchTry>(tools_, attempt, keys, bans, writer);
  }

  // Updates in doubt.

  // What `resolve` is to tell of the operation's doubt, if its update was done.
  void set_answer(const Operation& operation, const Resolution::Answer& answer) {
    calls_.outcomes().set_answer(operation, answer);
  }
  // These two let the calls that share a batch each have a doubt about it.
  using Question = Outcomes::Question;
  std::optional<Question> question(Doubt doubt) const { return calls_.outcomes().question(doubt); }
  void add_doubt(Operation& operation, const Question& question) {
    calls_.outcomes().add(operation, question);
  }
  Task<Result<Resolution>> resolve(Attempt attempt, Doubt doubt) {
    return calls_.outcomes().resolve(attempt, doubt);
  }

  // Walks.

  // What tells whether some walks have shown a part of a batch.
  using Watch = stamps::Watch;
  // For walks whose reader must miss no order that is moved: see members/vigil.h.
  void begin_pass(Memory& memory, Vigil& vigil) {
    vigil.begin_pass(memory, tools_.search.known_stamps());
  }
  Task<Result<void>> advance(Attempt attempt, Cursor& cursor, size_t limit, std::vector<Entry>& out,
                             WalkExtras extras = {}) {
    return walker_.advance(attempt, cursor, limit, out, extras);
  }
  void forget(const Cursor& cursor) { walker_.forget(cursor); }

  // Whole lists.

  Task<Result<List>> create(Attempt attempt, Name name) { return catalogue_.create(attempt, name); }
  Task<Result<List>> open(Attempt attempt, Name name) { return catalogue_.open(attempt, name); }
  Task<Result<std::vector<std::string>>> names(Nanos deadline) {
    return catalogue_.names(deadline);
  }
  Task<Result<Changes>> changed(uint64_t token, Nanos deadline) {
    return tracker_.changed(token, deadline);
  }
  // If it fails, `found` has those whose names could be read.
  Task<Result<void>> all(Nanos deadline, std::vector<List>& found) {
    return catalogue_.lists(deadline, found);
  }
  Task<Result<void>> clear(List list, ClearJob& job) { return emptier_.clear(list, job); }
  Task<Result<void>> clear_all(std::vector<List> lists, ClearJob& job) {
    return emptier_.clear_all(std::move(lists), job);
  }
  Task<Result<void>> drop(List list) { return dropper_.drop(list); }

 private:
  Calls& calls_;
  Taker& taker_;
  Walker& walker_;
  Emptier& emptier_;
  Dropper& dropper_;
  Catalogue& catalogue_;
  Tracker& tracker_;
  BatchTools tools_;
};

}  // namespace farlist
