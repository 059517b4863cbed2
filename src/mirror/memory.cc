#include "mirror/memory.h"

#include <algorithm>

namespace farlist {
namespace {

constexpr Nanos kShortestRepairWait = 100 * kMicrosecond;
constexpr size_t kChangesInChain = 256;

// What the mirror replied, in time or late, to one sending of a swap's first step.
struct MirrorReply {
  Placement at;
  LateResult found;

  // Whether that sending won, on a mirror whose memory the placement `now` still has. A repair
  // replaces at most one copy, so a new primary beside the same mirror was filled from that mirror.
  bool proves_win(uint64_t expected, const Placement& now) const {
    const bool mirror_survived = now.epoch == at.epoch + 1 && now.mirror == at.mirror &&  //
                                 now.primary != at.primary;
    return *found == expected && (now.epoch == at.epoch || mirror_survived);
  }
};

}  // namespace

bool Round::conclude(bool served) {
  Homes& homes = memory_.homes_;
  if (completions().empty()) return true;
  ++op_.cost.round_trips;
  if (served) {
    homes.learn_era(batch_[0].floor() + kLag);
    return true;
  }
  for (const Completion& completion : completions()) {
    if (completion.status == Completion::kExpired) {
      homes.learn_era(completion.floor() + kLag);
    } else if (!completion.served()) {
      homes.learn(completion);
      // Hints into homes known to be lost are not followed, so a chain that had no site to go to
      // was for something needed. If the loss is only now known, the next attempt will tell.
      if (homes.lost(completion.home) && !completion.site.exists()) op_.hopeless = Error::kLost;
      if (homes.lost(completion.home) || homes.moved_since(completion.home, news_)) continue;
      memory_.repair_.start(completion.home);
      op_.troubled.push_back(completion.home);
    }
  }
  if (std::ranges::count(completions(), Completion::kExpired, &Completion::status) != 0) {
    ++memory_.stats().expired;
    ++op_.expiries;
  }
  return false;
}

Task<Result<void>> Memory::await_repairs(Op& op) {
  if (op.hopeless) co_return tl::unexpected(*op.hopeless);
  for (; !op.troubled.empty(); op.troubled.pop_back()) {
    while (repair_.is_running(op.troubled.back()) && !late(op)) {
      co_await scheduler_.sleep(std::max(kShortestRepairWait, rtt().round_trip()));
    }
  }
  if (late(op)) co_return tl::unexpected(Error::kUnavailable);
  co_return Result<void>();
}

Task<Result<void>> Memory::recover(Op& op) {
  const Result<void> ready = co_await await_repairs(op);
  op.era = homes_.era();
  co_return ready;
}

Task<std::optional<uint64_t>> Memory::read(Op& op, Address address) {
  uint64_t word = 0;
  Round round(*this, op);
  round.probed(address.home, &word).read(address.offset);
  if (!co_await round.run()) co_return std::nullopt;
  co_return word;
}

Task<Swap> Memory::swap(Op& op, Address address, uint64_t expected, uint64_t desired,
                        std::optional<Rider> rider, OnLoss on_loss, Authorship authorship) {
  std::vector<MirrorReply> replies;
  for (bool in_doubt = false;;) {
    const Route route = homes_.route(address.home);
    uint64_t on_mirror = desired;
    uint64_t on_primary = expected;
    LateResult reply;
    Round round(*this, op);
    if (authorship == Authorship::kByReply) round.listen_late(&reply);
    {
      Chain chain = round.mirror(route, &on_mirror);
      touch(chain, op);
      chain.cas(address.offset, expected, desired);
    }
    if (on_loss == OnLoss::kLook) round.primary(route, &on_primary).read(address.offset);
    co_await round.run();
    const Completion::Status first = round.completions()[0].status;
    if (first == Completion::kServed) {
      const bool won = on_mirror == expected || (in_doubt && on_mirror == desired);
      if (in_doubt && !won) co_return Swap{Swap::kOvertaken};
      if (!won && on_loss == OnLoss::kLeave) co_return Swap{Swap::kInterrupted};
      if (!won && on_primary == on_mirror) co_return Swap{Swap::kLost, on_primary};
      const bool own = on_mirror == expected || authorship == Authorship::kByValue ||
                       std::ranges::any_of(replies, [&](const MirrorReply& earlier) {
                         return earlier.proves_win(expected, route.at);
                       });
      if (won) on_mirror = desired;

      // A crash here leaves the mirror ahead, and the next to want this word takes this step (I2).
      round.begin_next();
      round.primary(route, &on_primary).cas(address.offset, expected, on_mirror);
      if (rider) (*rider)(&round, on_mirror);
      const bool served = co_await round.run();
      // Linearization point: that CAS, or if it found another value, the helper's before it.
      if (won && round.completions()[0].served()) co_return Swap{own ? Swap::kWon : Swap::kUnknown};
      if (!won && !served) co_return Swap{Swap::kInterrupted};
      if (!won) co_return Swap{Swap::kLost, after_help(expected, on_mirror, on_primary)};
      if (own) reply = std::make_shared<uint64_t>(expected);
    } else if (!in_doubt && first != Completion::kUnanswered) {
      co_return Swap{Swap::kInterrupted};
    }

    if (reply) replies.push_back({route.at, std::move(reply)});

    // Looking cannot settle a CAS that may land later. Only the same CAS can, in the current epoch
    // and under the original era (M3).
    if (!std::exchange(in_doubt, true)) ++stats().doubts;
    if (first == Completion::kExpired) co_return Swap{Swap::kUnknown};
    const Result<void> ready = co_await await_repairs(op);
    if (!ready) co_return Swap{Swap::kUnknown};
  }
}

Task<bool> Memory::swap_all(Op& op, std::span<Change> changes) {
  struct Run {
    Route route;
    size_t begin;
    size_t end;
  };
  absl::InlinedVector<Run, 4> runs;
  for (size_t i = 0; i < changes.size(); runs.back().end = ++i) {
    const HomeId home = changes[i].address.home;
    if (runs.empty() || runs.back().route.home != home ||
        i - runs.back().begin == kChangesInChain) {
      runs.push_back({homes_.route(home), i, i});
    }
  }

  absl::InlinedVector<uint64_t, 32> on_mirror(changes.size());
  Round first(*this, op);
  for (const Run& run : runs) {
    Chain chain = first.mirror(run.route, &on_mirror[run.begin]);
    touch(chain, op);
    for (size_t i = run.begin; i < run.end; ++i) {
      chain.cas(changes[i].address.offset, changes[i].expected, changes[i].desired);
    }
  }
  bool served = co_await first.run();

  // Completes each change, this client's or the one that it lost to.
  Round second(*this, op);
  for (size_t r = 0; r < runs.size(); ++r) {
    Chain chain = second.primary(runs[r].route);
    for (size_t i = runs[r].begin; first.completions()[r].served() && i < runs[r].end; ++i) {
      Change& change = changes[i];
      change.won = on_mirror[i] == change.expected;
      chain.cas(change.address.offset, change.expected, change.won ? change.desired : on_mirror[i]);
    }
  }
  served &= co_await second.run();
  for (size_t r = 0; r < runs.size(); ++r) {
    for (size_t i = runs[r].begin; i < runs[r].end; ++i) {
      changes[i].won &= second.completions()[r].served();
    }
  }
  co_return served;
}

Task<std::optional<uint64_t>> Memory::confirm(Op& op, Address address, uint64_t seen) {
  const Route route = homes_.route(address.home);
  if (!route.mirrored()) co_return co_await read(op, address);  // No change can be under way.

  uint64_t on_mirror = 0;
  Round look(*this, op);
  look.mirror(route, &on_mirror).read(address.offset);
  if (!co_await look.run()) co_return std::nullopt;
  if (on_mirror == seen) co_return seen;

  uint64_t on_primary = 0;
  Round help(*this, op);
  help.primary(route, &on_primary).cas(address.offset, seen, on_mirror);
  if (!co_await help.run()) co_return std::nullopt;
  co_return after_help(seen, on_mirror, on_primary);
}

// What the primary holds after a helping CAS. The mirror's value alone is never acted on (M1).
uint64_t Memory::after_help(uint64_t expected, uint64_t on_mirror, uint64_t on_primary) {
  if (on_primary != expected) return on_primary;
  ++stats().helps;
  return on_mirror;
}

void Memory::advise(const Op& op, Address address, std::span<const uint64_t> words) {
  const Route route = homes_.route(address.home);
  batcher_.post(route.primary(), op.era, op.urgency).write(address.offset, words);
  batcher_.post(route.mirror(), op.era, Urgency::kLater).write(address.offset, words);
}

// Tells the sweep that this home is not idle. Keeping the era, which is timeless, does not count.
void Memory::touch(Chain& chain, const Op& op) {
  if (op.era != kTimeless) chain.write(header::kLastChange, homes_.era());
}

}  // namespace farlist
