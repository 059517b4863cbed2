#include "mending/mending.h"

#include <algorithm>

#include "inspect/copy_reader.h"
#include "list/members/slip.h"
#include "slots/tuning.h"

namespace farlist {
namespace {

constexpr int kTriesOfAHome = 8;
constexpr size_t kHomesAskedAtOnce = 128;
constexpr size_t kHomesReadAtOnce = 4;
constexpr size_t kChangesInARound = 1024;
constexpr Era kTriesToPassEras = 8 * (kLag + tuning::kErasAheadOfAFansClaim);

// Whether the home answers or is lost, after whatever repair that takes.
Task<bool> reach(Memory& memory, HomeId home) {
  const auto ask = [](Attempt attempt, HomeId home) -> Task<Result<void>> {
    Round round(attempt.timeless());
    round.read_era({home, header::kMinEra}, nullptr);
    co_await round.run();
    co_return Result<void>();
  };
  const auto body = [&](Attempt attempt) { return ask(attempt, home); };
  const Result<void> asked = co_await memory.retry(memory.begin(), body);
  co_return asked || asked.error() == Error::kLost;
}

using HomeJob = std::function<Task<bool>(HomeId)>;

Task<> work_on_homes(Memory& memory, const HomeJob& job, size_t& next, size_t& failed) {
  while (next < memory.homes().count()) {
    const auto home = static_cast<HomeId>(next++);
    bool is_done = co_await job(home);
    for (int tries = 1; !is_done && tries < kTriesOfAHome; ++tries) {
      if (const bool answers = co_await reach(memory, home); !answers) break;
      is_done = co_await job(home);
    }
    failed += is_done ? 0 : 1;
  }
}

// A job that fails is repeated once its home answers again.
Answer<void> for_each_home(Engine& engine, size_t at_once, const HomeJob& job) {
  const auto run = [](Memory& memory, size_t at_once, const HomeJob& job) -> Task<size_t> {
    size_t next = 0;
    size_t failed = 0;
    Group group(memory.scheduler());
    for (size_t i = 0; i < at_once; ++i) group.spawn(work_on_homes(memory, job, next, failed));
    co_await group.join();
    co_return failed;
  };
  const size_t failed = engine.run(run(engine.memory(), at_once, job));
  if (failed == 0) return {};
  return failure(
      "{} other homes are out of reach, so their links cannot be checked. Wake their nodes, or "
      "retire those that are gone for good, and try again",
      failed);
}

// The mirror comes first. A home with one copy has that twice.
std::array<Copy, 2> copies_of(const Homes& homes, HomeId home) {
  const Pair pair = homes.era_pair(home);
  return {pair.first(), pair.primary};
}

// Afterwards no client can finish what it had begun, or use a block that it had claimed. The claim
// of a fan is dated ahead. Eras stand still only if no home takes writes.
Task<Era> shut_out_attempts(Memory& memory, Eras& eras) {
  const auto read = [&](Attempt attempt) { return eras.read(attempt); };
  std::optional<Era> first;
  const auto has_passed = [&] {
    return first && eras.safe_era() > *first + tuning::kErasAheadOfAFansClaim;
  };
  for (Era tries = 0; tries < kTriesToPassEras && !has_passed(); ++tries) {
    const Step<EraWord> now = co_await memory.try_once(Urgency::kNow, kTimeless, read);
    if (!now) continue;
    first = first.value_or(now->era());
    if (!memory.homes().some_are_writable()) break;
    co_await eras.advance(*now, Eras::passer_by(*now));
  }
  co_return first.value_or(memory.homes().era());
}

// The heads, entries, slips and stones of one copy, in the order of their places.
Task<bool> read_nodes(Memory& memory, Copy copy, std::vector<Slot>& nodes,
                      std::vector<Claim>& claims) {
  const uint32_t first = memory.geometry().slots().first;
  const std::optional<SlotSample> slots = co_await read_slots(memory, copy, first, 1);
  if (!slots) co_return false;
  const std::optional<std::vector<Fan>> fans = co_await read_fans(memory, copy);
  if (!fans) co_return false;
  claims.resize(first);
  claims.insert(claims.end(), slots->claims.begin(), slots->claims.end());
  for (const Slot& slot : slots->held) {
    const bool is_node = slot.owner.kind() == Owner::kEntry || slot.owner.kind() == Owner::kHead;
    const bool is_wanted = slot.intact() && (is_node || is_slip(slot));
    if (is_catalogue_head(slot.self) || is_wanted) nodes.push_back(slot);
  }
  for (const Fan& fan : *fans) {
    if (fan.owner().kind() != Owner::kFan || !fan.owner().written_under(fan.claim())) continue;
    for (uint32_t i = 0; i < Slices::kCount; ++i) nodes.push_back(fan.stone(i));
  }
  co_return true;
}

Task<bool> read_home(Memory& memory, HomeId home, Still& still) {
  still.homes.resize(memory.homes().count(), Standing::kLost);
  if (memory.homes().lost(home)) co_return true;
  const bool is_doubtful = memory.homes().route(home).at.unproven;
  const std::array copies = copies_of(memory.homes(), home);
  std::array<std::vector<Slot>, 2> nodes;
  std::array<std::vector<Claim>, 2> claims;
  const size_t count = copies[0].site == copies[1].site ? 1 : 2;
  for (size_t i = 0; i < count; ++i) {
    const bool read = co_await read_nodes(memory, copies[i], nodes[i], claims[i]);
    if (!read) co_return false;
  }
  const std::vector<Slot>& on_primary = nodes[count - 1];
  for (Slot slot : nodes[0]) {
    const auto other = std::ranges::lower_bound(on_primary, slot.self.bits(), {},
                                                [](const Slot& one) { return one.self.bits(); });
    // What is not written on both copies was never linked.
    if (other == on_primary.end() || other->self != slot.self) continue;
    if (other->owner.linked() && !slot.owner.doomed()) slot.owner = other->owner;
    if (other->owner.kind() == Owner::kEntry && other->is_conditional()) slot.extra = other->extra;
    slot.witness = {other->owner.word(), other->link.word()};
    if (slot.self == Pointer(kCountOfDrops.home, Geometry::kCatalogueSlot, 0)) {
      still.count_of_drops = {slot.key.id, other->key.id};
    }
    still.nodes.push_back(slot);
  }
  still.homes[home] = is_doubtful ? Standing::kDoubtful : Standing::kSound;
  if (is_doubtful) still.claims[home] = std::move(claims[0]);
  co_return true;
}

// Each is a CAS, so a run that has stalled undoes nothing that came later.
Task<bool> edit_home(Memory& memory, HomeId home, std::span<const Edit> edits) {
  const Geometry& geometry = memory.geometry();
  const auto of_home =
      std::ranges::equal_range(edits, home, {}, [](const Edit& edit) { return edit.address.home; });
  for (std::span<const Edit> rest(of_home.begin(), of_home.end()); !rest.empty();) {
    if (memory.homes().lost(home)) co_return true;
    const std::span<const Edit> some = rest.first(std::min(rest.size(), kChangesInARound));
    rest = rest.subspan(some.size());
    for (const Copy& copy : copies_of(memory.homes(), home)) {
      Batch batch(memory.batcher());
      for (const auto& [address, before, after] : some) {
        batch.add(copy, kTimeless)
            .write(geometry.note_of_stripe(geometry.stripe_at(address.offset)),
                   memory.homes().era())  // E8
            .write(header::kLastChange, memory.homes().era())
            .cas(address.offset, before[0], after)
            .cas(address.offset, before[1], after);
      }
      if (const bool served = co_await batch.run(); !served) co_return false;
    }
  }
  co_return true;
}

// Only the last copy of an unproven home takes these, so none can land after its acceptance.
Task<bool> write_home(Memory& memory, Copy last, std::span<const Slot> slots) {
  for (const Slot& slot : slots) {
    if (slot.self.home() != last.key.home()) continue;
    const uint32_t offset = slot.address().offset;
    Batch batch(memory.batcher());
    batch.add(last, kTimeless)
        .write(offset + Slot::kClaimWord * kWordBytes, slot.claim.word())
        .write(offset + kWordBytes, user_words(slot).subspan(1))
        .write(offset, slot.owner.word());
    if (const bool served = co_await batch.run(); !served) co_return false;
  }
  co_return true;
}

// A recall would give the fallback the links that the directory has (R14).
Answer<void> check_no_fallback(const Homes& homes, const Mending& mending) {
  for (const Edit& edit : mending.edits) {
    const Fallback fallback = homes.record(edit.address.home).at.fallback;
    if (!fallback.exists()) continue;
    return failure("home {} needs mending, and has a copy on node {}. Wake or retire that node",
                   edit.address.home, fallback.site.node);
  }
  return {};
}

Answer<std::vector<HomeId>> mend_while_closed(Closure& closure, const Report& report,
                                              Progress& progress) {
  Engine& engine = closure.engine();
  Memory& memory = engine.memory();
  FARLIST_TRY(closure.close_homes());
  Still still{.geometry = memory.geometry(),
              .era = engine.run(shut_out_attempts(memory, engine.eras())),
              .salt = engine.catalogue().salt()};
  std::map<HomeId, Copy> last_copies;
  FARLIST_TRY(for_each_home(engine, kHomesReadAtOnce, [&](HomeId home) {
    progress.tell("Read {} of {} homes.", home, memory.homes().count());
    const Route route = memory.homes().route(home);
    if (route.at.unproven) last_copies[home] = route.unproven_copy();
    return read_home(memory, home, still);
  }));
  FARLIST_TRY(closure.check_still_closed());

  std::vector<HomeId> doubtful;
  for (const auto& [home, claims] : still.claims) doubtful.push_back(home);
  // The order of the reads varies, and a rival run must come to the same plan.
  std::ranges::sort(still.nodes, {}, [](const Slot& slot) { return slot.self.bits(); });
  Mending mending = plan_mending(std::move(still));
  FARLIST_TRY(check_no_fallback(memory.homes(), mending));
  FARLIST_TRY(report(mending));
  for (const HomeId home : doubtful) {
    if (engine.run(write_home(memory, last_copies.at(home), mending.new_slots))) continue;
    return failure("the last copy of home {} does not answer", home);
  }
  for (std::vector<Edit>* edits : {&mending.linked_bits, &mending.edits}) {
    std::ranges::sort(*edits, {}, [](const Edit& edit) { return edit.address.home; });
    FARLIST_TRY(for_each_home(engine, kHomesReadAtOnce,
                              [&](HomeId home) { return edit_home(memory, home, *edits); }));
  }
  FARLIST_TRY(closure.check_still_closed());
  return doubtful;
}

}  // namespace

Answer<std::vector<HomeId>> mend_lists(Closure& closure, const Report& report, Progress progress) {
  Engine& engine = closure.engine();
  Memory& memory = engine.memory();
  if (!engine.run(memory.homes().reload())) return failure("{}", memory.homes().last_error());
  FARLIST_TRY(
      for_each_home(engine, kHomesAskedAtOnce, [&](HomeId home) { return reach(memory, home); }));
  FARLIST_TRY(closure.finish_reopening());
  Answer<std::vector<HomeId>> mended =
      closure.announce().and_then([&] { return mend_while_closed(closure, report, progress); });
  const Answer<void> reopened = closure.reopen(Closure::Whose::kOwn);
  if (reopened) return mended;
  return failure("{}. If the cluster stays closed, run this again",
                 mended ? reopened.error() : mended.error());
}

}  // namespace farlist
