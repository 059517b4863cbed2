#include "list/core/remover.h"

namespace farlist {
namespace {

constexpr uint32_t kMostOvertakings = 8;
constexpr uint32_t kLeastLooksAtARival = 3;

Task<Change> mark_after_verdict(Attempt attempt, HarrisList& list, Slot& victim, Link::Mark mark,
                                Vigil& vigil) {
  const bool counts = co_await vigil.counts(attempt);  // Z15
  if (!counts) co_return Change::kRefused;
  co_return co_await list.mark(attempt, victim, mark, nullptr);
}

}  // namespace

Task<Change> Remover::remove(Attempt attempt, Slot& victim, Signing signing, Rivals rivals,
                             Glance* glance, Vigil* vigil) {
  Link::Mark mark = signing == Signing::kAlways ? Link::kReserved : Link::kAnonymous;
  if (own_.take_right(victim)) mark = Link::kSigned;  // I1
  Change change = Change::kRefused;
  for (uint32_t overtakings = 0; mark == Link::kReserved && !victim.link.marked();) {
    const Link seen = victim.link;
    if (seen.is_reserved() && rivals == Rivals::kLikely) co_await give_way(attempt, victim, glance);
    rivals = Rivals::kLikely;
    if (victim.link == seen) change = co_await reserve_and_mark(attempt, victim, glance, vigil);
    if (change != Change::kRefused) break;
    if (vigil != nullptr && vigil->has_failed()) co_return change;
    // A mark or another target shows that somebody's update has succeeded.
    if (victim.link.marked() || victim.link.target() != seen.target()) continue;
    if (++overtakings == kMostOvertakings) mark = Link::kAnonymous;  // I3
  }
  if (mark != Link::kReserved) change = co_await mark_if_it_counts(attempt, victim, mark, vigil);
  if (change == Change::kUnknown) [[unlikely]] {
    change = co_await outcomes_.settle_mark(attempt, victim, mark, nullptr);
  }
  co_return change;
}

// Tries once. After kRefused the victim has a newer link, which need not be marked.
Task<Change> Remover::reserve_and_mark(Attempt attempt, Slot& victim, Glance* glance,
                                       Vigil* vigil) {
  if (attempt.memory().late(attempt.operation())) co_await attempt.interrupt();  // D1
  Round round(attempt);
  if (glance != nullptr) glance->add_to(round);
  if (vigil != nullptr) vigil->add_to(round);
  const Link reserved = victim.link.reserved();
  const CasResult cas = co_await list_.cas_link(round, victim, reserved, /*anonymous=*/true);
  if (glance != nullptr) glance->absorb(round);
  if (vigil != nullptr) vigil->absorb(round);
  if (cas.outcome > CasResult::kLost) co_await attempt.interrupt();  // I2
  if (cas.outcome == CasResult::kLost) {
    victim.set_link(Link(cas.found));
    ++attempt.operation().cost.failed_cas;
    co_return Change::kRefused;
  }
  victim.set_link(reserved);
  co_return co_await mark_if_it_counts(attempt, victim, Link::kReserved, vigil);
}

Task<Change> Remover::mark_if_it_counts(Attempt attempt, Slot& victim, Link::Mark mark,
                                        Vigil* vigil) {
  if (vigil == nullptr) return list_.mark(attempt, victim, mark, nullptr);
  return mark_after_verdict(attempt, list_, victim, mark, *vigil);
}

// Watches a reserved link until it changes, but only for a few round trips.
Task<> Remover::give_way(Attempt attempt, Slot& victim, Glance* glance) {
  const Link reserved = victim.link;
  uint64_t looks = kLeastLooksAtARival + attempt.memory().random().below(2);
  for (Round round(attempt); looks != 0 && victim.link == reserved; --looks) {
    round.read_each(link_of(victim.self), 1, 0, &victim.witness.word, &victim.link);
    if (glance != nullptr) glance->add_to(round);
    co_await round.run();
    if (glance != nullptr) glance->absorb(round);
    if (!victim.decided()) co_await finish_link(round, victim);
  }
}

}  // namespace farlist
