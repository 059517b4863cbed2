#include "list/members/members.h"

#include "base/log.h"
#include "list/members/stamps.h"

namespace farlist::members {
namespace {

// Z4 leaves one cause: an operator has accepted a copy that was out of date (H5).
Attempt::Interrupt fail_for_lack_of(Attempt attempt, Pointer slip) {
  static log::RateLimit limit;
  log::error(limit, "An entry belongs to a batch that is not at {}. Run `farlist check`.", slip);
  return attempt.fail(Error::kLost);
}

void become_plain(Slot& copy, uint64_t value) {
  copy.value = value;
  copy.extra = copy.lifted_extra();
}

// Leaves the batch's verdict in `slips`.
Task<> await_verdict(Attempt attempt, HarrisList& list, Slot member, Contender writer,
                     Slips& slips) {
  Memory& memory = attempt.memory();
  Operation& operation = attempt.operation();
  Slot* const only = &member;
  for (uint32_t looks = 1;; ++looks) {
    co_await slips.read_for(attempt, std::span(&only, 1));
    Slot& status = slips.status_for(member);
    if (status.link.marked()) break;
    const bool is_pressed = memory.time_left(operation) < memory.deadline() / 2;
    if (stance_toward(status, writer, looks, memory.homes().era(), is_pressed) != Stance::kWait) {
      const Change change = co_await list.mark(attempt, status, kAbortMark, nullptr);
      if (change == Change::kUnknown) co_await attempt.interrupt();
      break;
    }
    slips.forget(status.self);
    const Nanos rest = kLeastTimeOfALook - memory.rtt().round_trip();
    if (rest > 0 && looks > 1) co_await memory.pause(operation, rest);
  }
}

void lift_in_background(Attempt attempt, const Slot& member) {
  attempt.memory().try_in_background(Urgency::kNow, attempt.era(),
                                     [self = member.self, extra = member.lifted_extra()](
                                         Attempt own) { return write_extra(own, self, extra); });
}

}  // namespace

Task<> Slips::read_for(Attempt attempt, std::span<Slot* const> members) {
  std::vector<Pointer> wanted;
  for (const Slot* const member : members) wanted.push_back(member->condition().slip());
  co_await read_missing(attempt, wanted);
  for (Pointer& slip : wanted) slip = status_of(copies_.at(slip.bits()));
  co_await read_missing(attempt, wanted);
}

Task<> Slips::read_missing(Attempt attempt, std::span<const Pointer> wanted) {
  Memory& memory = attempt.memory();
  std::map<uint64_t, Slot> fresh;
  for (const Pointer slip : wanted) {
    if (!memory.geometry().slots().has(slip.index())) co_await fail_for_lack_of(attempt, slip);
    if (!copies_.contains(slip.bits())) fresh.try_emplace(slip.bits(), Slot{.self = slip});
  }
  Round round(attempt);
  for (auto& [bits, slip] : fresh) read_slot(round, slip);
  co_await round.run();
  for (auto& [bits, slip] : fresh) {
    if (!is_whole_slip(slip)) co_await fail_for_lack_of(attempt, slip.self);
    if (slip.settled()) continue;
    // Otherwise a failover could bring out a commit that a dead owner has left on one copy (M6).
    const uint64_t link = co_await memory.settle(attempt, link_of(slip.self));
    slip.set_link(Link(link), /*is_settled=*/true);
  }
  for (const auto& [bits, slip] : fresh) {
    if (reported_ != nullptr && is_status(slip)) reported_->push_back(slip);
  }
  copies_.merge(fresh);
}

Slot& Slips::status_for(const Slot& member) {
  return copies_.at(status_of(copies_.at(member.condition().slip().bits())).bits());
}

std::optional<uint64_t> Slips::value_of(const Slot& member) {
  const uint64_t old = copies_.at(member.condition().slip().bits()).value;
  return member.value_if(is_committed(status_for(member)), old);
}

Task<> view(Attempt attempt, Slot& copy) {
  Slot* const only = &copy;
  Slips slips;
  co_await view(attempt, std::span(&only, 1), slips);
}

Task<> view(Attempt attempt, std::span<Slot* const> copies, Slips& slips) {
  co_await slips.read_for(attempt, copies);
  for (Slot* const copy : copies) {
    if (!copy->is_conditional() || copy->link.marked()) continue;  // It was given twice.
    FARLIST_CHECK(copy->decided());
    if (const std::optional<uint64_t> value = slips.value_of(*copy)) {
      become_plain(*copy, *value);
    } else {
      copy->set_link(copy->link.pointing_to(copy->link.target(), Link::kAnonymous));
    }
  }
}

Task<std::optional<uint64_t>> decide(Attempt attempt, HarrisList& list, const Slot& copy,
                                     Contender writer) {
  const Slot member = copy;
  Slips slips;
  co_await await_verdict(attempt, list, member, writer, slips);
  co_return slips.value_of(member);
}

// It lifts a member that stays. Otherwise each writer that is refused there would stamp again, and
// spoil every reader's pass for as long as the batch's owner is away.
Task<std::optional<uint64_t>> decide_and_stamp(Attempt attempt, HarrisList& list, const Slot& copy,
                                               Contender writer) {
  const Slot member = copy;
  Slips slips;
  co_await await_verdict(attempt, list, member, writer, slips);
  const std::optional<uint64_t> value = slips.value_of(member);
  const Slot& status = slips.status_for(member);
  if (!is_committed(status)) co_return value;
  Memory& memory = attempt.memory();
  std::vector<Address> addresses;
  stamps::add_addresses(member.owner.list(), member.account(), rank_of(status), memory.geometry(),
                        addresses);
  co_await stamps::stamp(attempt, addresses);  // Z13
  if (value) lift_in_background(attempt, member);
  co_return value;
}

Task<> write_extra(Attempt attempt, Pointer entry, uint64_t extra) {
  Round round(attempt);
  round.write(slot_word(entry, Slot::kExtraWord), std::span(&extra, 1));
  co_await round.run();
}

Task<> make_plain(Attempt attempt, HarrisList& list, Slot& copy, Contender writer) {
  const std::optional<uint64_t> value =
      co_await decide_and_stamp(attempt, list, copy, writer);  // Z3
  if (value) co_return become_plain(copy, *value);
  const Change change = co_await list.mark(attempt, copy, Link::kAnonymous, nullptr);
  if (change == Change::kUnknown) co_await attempt.interrupt();
}

Task<> get_past(Attempt attempt, HarrisList& list, Position& at, Contender writer) {
  while (has_found_one(at)) {
    co_await make_plain(attempt, list, *at.found(), writer);
    co_await list.find_settled(attempt, at);
  }
}

Task<Change> insert_past(Attempt attempt, HarrisList& list, Position& at, NewEntry& entry,
                         Contender writer) {
  Change change = Change::kRefused;
  while (change == Change::kRefused && has_found_one(at)) {
    co_await make_plain(attempt, list, *at.found(), writer);
    change = co_await list.insert(attempt, at, entry);
  }
  co_return change;
}

}  // namespace farlist::members
