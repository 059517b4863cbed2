#include "cli/locks.h"

#include <algorithm>

namespace farlist::cli {
namespace {

bool always_share(Use::Mode a, Use::Mode b) {
  const auto is_of_parts = [](Use::Mode one) { return one == Use::kParts || one == Use::kFind; };
  return (is_of_parts(a) && is_of_parts(b)) ||
         (a == b && (a == Use::kGuard || a == Use::kEmptying));
}

bool read_apart(const Use& a, const Use& b) {
  const auto has_prices = [](Use::Mode one) { return one == Use::kFind || one == Use::kRange; };
  return has_prices(a.mode) && has_prices(b.mode) && (a.high < b.low || b.high < a.low);
}

void merge_by_subject(std::vector<Use>& uses) {
  std::ranges::sort(uses, {}, &Use::subject);
  for (size_t i = uses.size(); i-- > 1;) {
    if (uses[i].subject == uses[i - 1].subject && uses[i].mode != uses[i - 1].mode) {
      uses[i - 1].mode = Use::kWhole;
    }
  }
  uses.erase(std::ranges::unique(uses, {}, &Use::subject).begin(), uses.end());
}

}  // namespace

Nanos Locks::Ticket::key_failed_at() const {
  Nanos latest = 0;
  for (const auto& [lock, request] : requests_) {
    if (request->use.mode == Use::kKey) latest = std::max(latest, lock->failed_at);
  }
  return latest;
}

void Locks::ask(Ticket& ticket, std::vector<Use> uses) {
  merge_by_subject(uses);
  ticket.requests_.reserve(uses.size());
  for (const Use& use : uses) {
    Lock& lock = locks_[use.subject];
    const bool is_granted = lock.waiters.empty() && lock.admits(use);
    Requests& line = is_granted ? lock.holders.at(use.mode) : lock.waiters;
    ticket.requests_.emplace_back(&lock, line.insert(line.end(), {use, &ticket}));
    if (!is_granted) ++ticket.lacking_;
  }
}

void Locks::release(Ticket& ticket, Nanos failed_at) {
  for (const auto& [lock, request] : std::exchange(ticket.requests_, {})) {
    const Use use = request->use;
    lock->holders.at(use.mode).erase(request);
    lock->failed_at = failed_at;
    while (Ticket* const next = lock->grant_next()) {
      if (--next->lacking_ == 0) next->on_turn();
    }
    if (std::ranges::all_of(lock->holders, &Requests::empty)) locks_.erase(use.subject);
  }
}

bool Locks::Lock::admits(const Use& use) const {
  return std::ranges::all_of(holders, [&](const Requests& alike) {
    return alike.empty() || always_share(alike.front().use.mode, use.mode) ||
           std::ranges::all_of(alike, [&](const Request& one) { return read_apart(one.use, use); });
  });
}

Locks::Ticket* Locks::Lock::grant_next() {
  if (waiters.empty() || !admits(waiters.front().use)) return nullptr;
  Requests& alike = holders.at(waiters.front().use.mode);
  alike.splice(alike.end(), waiters, waiters.begin());
  return alike.back().ticket;
}

}  // namespace farlist::cli
