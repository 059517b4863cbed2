#include "list/crowd/lifter.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "list/tuning.h"

namespace farlist {
namespace {

Key last_key_of(const Fan& fan) { return fan.slices().key_of(Slices::kLast); }

}  // namespace

Task<Result<void>> Lifter::lift(std::vector<Held> blocks, std::vector<Pointer>* others,
                                Held around) {
  bool hints_are_due = true;
  const auto body = [&](Attempt attempt) {
    return try_lift(attempt, blocks, hints_are_due, others, around);
  };
  const Result<void> lifted = co_await memory_.retry(memory_.begin(), body);
  if (lifted || lifted.error() != Error::kNoSuchList) co_return lifted;
  for (const Held& block : blocks) fans_.retire(block);  // A list ends only once it is empty (X4).
  co_return Result<void>();
}

Task<Result<void>> Lifter::try_lift(Attempt attempt, std::span<const Held> blocks,
                                    bool& hints_are_due, std::vector<Pointer>* others,
                                    Held around) {
  Fans fans = co_await read_linked(attempt, blocks);
  const std::vector<Slot> entries = co_await read_entries(attempt, fans);
  // The entries of a spine got their hints when they were linked, or when their ribs were lifted.
  const auto hides_entries = [](const Linked& fan) { return !fan.copy.slices().is_spine; };
  if (std::exchange(hints_are_due, false) && std::ranges::any_of(fans, hides_entries)) {
    co_await put_hints(entries);
    if (!leaves_time(attempt.era(), memory_.homes().era())) co_await attempt.interrupt();
  }
  std::vector<Slot> starts = entries;
  if (!fans.empty() && fans.front().safe) {
    // A list may end while a stone that it never had is still unmarked (S3).
    const Step<void> step =
        co_await attempt.run(add_starts(attempt, fans.front().copy, around, starts));
    if (!step && step.error().fatal != Error::kNoSuchList) co_await attempt.interrupt(step.error());
  }
  co_await mark_stones(attempt, fans);
  // Until now the fans' hints were the quickest way to the entries among them.
  std::vector<Slot> firsts;
  for (const Linked& fan : fans) {
    // A waymark may have given one to any that is aligned.
    if (fan.copy.slices().scale != 1) continue;
    firsts.push_back(fan.copy.stone(fan.copy.owner().first_stone()));
  }
  index_.remove_all(firsts);

  // The node before a run has usually just been read, and its unlink is then one round trip.
  std::ranges::sort(starts, {}, &Slot::key);
  const std::vector<Run> runs = runs_of(fans);
  if (others != nullptr) add_others(runs, entries, blocks, *others);
  Result<void> unlinked;
  Group group(memory_.scheduler());
  for (const Run& run : runs) {
    const auto beyond = std::ranges::lower_bound(starts, run.first.key, {}, &Slot::key);
    const Slot* const start = beyond != starts.begin() ? &beyond[-1] : nullptr;
    group.spawn(unlink(attempt.era(), run, start, unlinked));
  }
  co_await group.join();
  if (!unlinked) co_return unlinked;

  for (const Linked& fan : fans) fans_.retire(fan.block);  // S3
  memory_.stats().fans_lifted += fans.size();
  co_return Result<void>();
}

void Lifter::add_others(std::span<const Run> runs, std::span<const Slot> entries,
                        std::span<const Held> blocks, std::vector<Pointer>& others) {
  absl::flat_hash_set<uint32_t> known;
  for (const Held& block : blocks) known.insert(Pointer::to_stone(block.pointer, 0).block());
  const auto add = [&](Pointer node) {
    if (node.is_stone() && known.insert(node.block()).second) others.push_back(node);
  };
  for (const Run& run : runs) add(run.last.link.target());
  for (const Slot& entry : entries) add(entry.link.target());
}

// Searches pass marked fans one by one, so none must stay marked for long. This finds beforehand
// the nodes that lie before them: the stones of the fan around them, or else the one before
// `first`.
Task<> Lifter::add_starts(Attempt attempt, const Fan& first, Held around,
                          std::vector<Slot>& starts) {
  const List list = first.owner().list();
  if (around.pointer) {
    const auto outer = std::make_unique<Fan>(Pointer::to_stone(around.pointer, 0));
    Round round(attempt);
    round.read_array(*outer);
    co_await round.run();
    if (outer->claim() == around.claim && outer->is_linked_in(list)) {  // S2
      for (uint32_t i = outer->owner().first_stone(); i < Slices::kCount; ++i) {
        if (outer->decided(i) && !outer->link(i).marked()) starts.push_back(outer->stone(i));
      }
      co_return;
    }
  }
  const Key key = first.slices().key_of(first.owner().first_stone());
  if (offset_of(key) == 0) co_return;
  Position at(list, key_at(key.price, offset_of(key) - 1), Position::Goal::kGap);
  co_await list_.find(attempt, at);
  starts.push_back(at.pred());
  if (at.pred().self == head_of(list)) starts.back().key = Key::min();
}

// Reads the fans, and retires those that need no lifting.
Task<Lifter::Fans> Lifter::read_linked(Attempt attempt, std::span<const Held> blocks) {
  Fans all;
  Round round(attempt);
  for (const Held& block : blocks) {
    all.push_back({block, Fan(Pointer::to_stone(block.pointer, 0))});
    round.read_array(all.back().copy);
  }
  co_await round.run();

  Fans linked;
  for (Linked& fan : all) {
    // If somebody has retired it already, this completes that, in case it is half done. What was
    // not written on both copies was never linked.
    bool needs_lifting = fan.copy.claim() == fan.block.claim && fan.copy.intact();
    if (needs_lifting && !fan.copy.owner().linked()) {
      needs_lifting = co_await was_linked(attempt, fan.copy);
    }
    if (!needs_lifting) {
      fans_.retire(fan.block);
      continue;
    }
    fan.safe = std::ranges::any_of(std::span(fan.copy.words).first(Slices::kCount),
                                   [](uint64_t word) { return !Link(word).marked(); });
    linked.push_back(fan);
  }
  co_await decide_links(round, linked);
  co_return linked;
}

// For a fan without its linked bit. It was linked if its last stone is in the list or is marked.
Task<bool> Lifter::was_linked(Attempt attempt, Fan& fan) {
  if (fan.link(Slices::kLast).marked()) co_return true;
  Position at(fan.owner().list(), fan.slices().key_of(Slices::kLast), Position::Goal::kGap);
  co_await list_.find_settled(attempt, at);  // E4
  Fan last(fan.pointer(0), Slices::kLast);
  Round round(attempt);
  round.read_array(last);
  co_await round.run();
  if (last.claim() != fan.claim()) co_return false;
  co_return at.pred().self == last.pointer(Slices::kLast) || last.link(Slices::kLast).marked();
}

Task<> Lifter::decide_links(const Round& read, Fans& fans) {
  std::vector<WordArray*> arrays;
  for (Linked& fan : fans) arrays.push_back(&fan.copy);
  co_await memory_.finish(read, arrays);
}

// Gives the unmarked entries in the fans' slices, or at least the first few of each.
Task<std::vector<Slot>> Lifter::read_entries(Attempt attempt, const Fans& fans) {
  std::vector<Slot> entries;
  std::vector<Slot> wanted;
  const auto want = [&](Link link) {
    const Pointer target = link.target();
    if (!target || target.is_stone() || memory_.homes().lost(target.home())) return;
    wanted.push_back({.self = target});
  };
  Key end = Key::min();
  for (const Linked& fan : fans) {
    end = std::max(end, fan.copy.slices().end());
    for (uint32_t i = 0; i < Slices::kCount; ++i) {
      if (!fan.copy.link(i).marked()) want(fan.copy.link(i));
    }
  }
  Round round(attempt);
  for (uint32_t depth = 0; !wanted.empty() && depth < tuning::kDeepestSliceHinted; ++depth) {
    std::vector<Slot> read = std::exchange(wanted, {});
    std::ranges::sort(read, {}, [](const Slot& slot) { return slot.self.bits(); });
    read_hinted(round, read);
    co_await round.run();
    for (const Slot& slot : read) {
      const bool beyond = slot.key >= end;
      if (slot.owner.kind() != Owner::kEntry || !slot.decided() || beyond) continue;
      if (!slot.link.marked()) entries.push_back(slot);
      want(slot.link);
    }
  }
  co_return entries;
}

// Puts hints for the entries into the index. On a slow network that outlasts an era, so it is an
// operation of its own, whose attempts each go on from the last. If a single step keeps outlasting
// its era, the rest get no hints, or the lift's deadline would pass each time before it began.
Task<> Lifter::put_hints(std::vector<Slot> entries) {
  std::ranges::sort(entries, {}, &Slot::key);
  std::span<const Slot> left = entries;
  size_t left_before = left.size();
  const auto body = [&](Attempt attempt) {
    uint8_t& expiries = attempt.operation().expiries;
    if (std::exchange(left_before, left.size()) != left.size()) expiries = 0;
    if (expiries >= tuning::kExpiriesUntilNoIndex) left = {};
    return try_put_hints(attempt, left);
  };
  std::ignore = co_await memory_.retry(memory_.begin(), body);
}

Task<Result<void>> Lifter::try_put_hints(Attempt attempt, std::span<const Slot>& entries) {
  co_await index_.tree().put_all(attempt, entries);
  co_return Result<void>();
}

// Marks every stone, even those before the first that was linked, which a lifter may not know (S3).
// A mark that loses, to an insert or an unlink, is offered again.
Task<> Lifter::mark_stones(Attempt attempt, Fans& fans) {
  for (Round round(attempt);;) {
    std::optional<Slot> crossing;  // A stone whose mark needs the guard against wrapping (E5).
    bool all_marked = true;
    for (const Linked& fan : fans) {
      std::vector<CasRequest> marks;
      for (uint32_t i = 0; i < Slices::kCount; ++i) {
        const Link link = fan.copy.link(i);
        if (link.marked()) continue;
        all_marked = false;
        const Link marked = link.pointing_to(link.target(), Link::kAnonymous);
        if (Eras::begins_segment(marked)) {
          crossing = fan.copy.stone(i);
        } else {
          marks.push_back({fan.copy.address(i), link.word(), marked.word()});
        }
      }
      round.offer(marks);
    }
    if (all_marked) co_return;
    if (crossing) {
      const Link marked = crossing->link.pointing_to(crossing->link.target(), Link::kAnonymous);
      std::ignore = co_await list_.cas_link(round, *crossing, marked);
    }
    for (Linked& fan : fans) {
      if (fan.safe) round.read_array(fan.copy);
    }
    co_await round.run();
    co_await decide_links(round, fans);
  }
}

std::vector<Lifter::Run> Lifter::runs_of(const Fans& fans) {
  std::vector<Run> runs;
  const auto add = [&](const Linked& fan, uint32_t index) {
    const Slot stone = fan.copy.stone(index);
    if (runs.empty() || runs.back().last.link.target() != stone.self) runs.push_back({stone});
    std::vector<uint32_t>& blocks = runs.back().fans;
    if (blocks.empty() || blocks.back() != stone.self.block()) blocks.push_back(stone.self.block());
    runs.back().last = stone;
    runs.back().safe &= fan.safe;
  };
  // The fans that follow one, and end before it does, have their stones among its own.
  auto next = fans.begin();
  const auto add_fan = [&](const auto& add_nested, bool is_nested) -> void {
    const Linked& fan = *next++;
    const Slices slices = fan.copy.slices();
    for (uint32_t i = fan.copy.owner().first_stone(); i < Slices::kCount; ++i) {
      add(fan, i);
      // Its first key is unknown, and may seem less than those of earlier runs around it (S6).
      if (is_nested) runs.back().safe &= fan.copy.owner().linked();
      while (next != fans.end() && last_key_of(next->copy) < slices.key_of(i + 1)) {
        add_nested(add_nested, true);
      }
    }
  };
  while (next != fans.end()) add_fan(add_fan, false);
  return runs;
}

// The copies serve only in `era`, in which they were read. Where hints are missing, the search for
// a run may take many attempts, each of which goes on from where the last one stopped.
Task<> Lifter::unlink(Era era, const Run& run, const Slot* pred, Result<void>& outcome) {
  bool first = true;
  const auto body = [&](Attempt attempt) {
    if (!std::exchange(first, false)) return try_unlink(attempt, run, nullptr, false);
    return try_unlink(attempt.in_era(era), run, pred, run.safe);
  };
  const Result<void> unlinked = co_await memory_.retry(memory_.begin(), body);
  if (!unlinked) outcome = unlinked;
}

// An insert may have unlinked the first part of a run, but never the last part alone. So once a
// search for the last stone passes no marked node, the whole run is gone.
Task<Result<void>> Lifter::try_unlink(Attempt attempt, const Run& run, const Slot* pred,
                                      bool safe) {
  Position at(run.last.owner.list(), run.last.key, Position::Goal::kGap);
  if (pred != nullptr) {
    pred->self == head_of(at.list) ? put_head_in(at.seen, *pred) : put_in(at.seen, *pred);
  }
  if (safe) {
    at.seen.push_back(run.first);
    at.victim = run.first.held();
    at.past_victim = run.last.link.target();
    at.victim_fans = run.fans;
    at.victims_from = run.first.key;
  }
  co_await list_.unlink(attempt, at);
  co_return Result<void>();
}

}  // namespace farlist
