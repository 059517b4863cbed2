#include "list/members/batch_try.h"

#include <map>

#include "list/changes/footprints.h"
#include "list/members/bridges.h"
#include "list/members/stamps.h"

namespace farlist {
namespace {

// More would race each other for the few free slots that the client knows of in a home.
constexpr size_t kMostKeysThatClaimNear = 4;
// Whoever passes a member without a hint pays a round trip for it. journal/batches.md
constexpr size_t kMostNewMembersInAGap = 32;
constexpr size_t kMembersOfAPioneer = 16;
constexpr uint32_t kMostRoundTripsForHints = 12;

}  // namespace

BatchTry::BatchTry(const BatchTools& tools, Attempt attempt, std::span<const BatchKey> keys,
                   std::span<const Ban> bans, Contender writer)
    : tools_(tools),
      memory_(attempt.memory()),
      attempt_(attempt),
      era_(attempt.era()),
      writer_(writer),
      stamping_(memory_.scheduler()) {
  FARLIST_CHECK(!keys.empty() && writer.rank);
  const bool claims_near =
      keys.size() <= kMostKeysThatClaimNear && writer.tries == 0 && !tools.slots.is_short();
  for (const BatchKey& key : keys)
    all_.push_back(&stakes_.emplace_back(tools, attempt, key, claims_near));
  for (const Ban& ban : bans) sentries_.emplace_back(tools, attempt, ban, keys);
}

// Takes the stakes through one step. Of several interruptions it gives a fatal one.
template <typename Body>
Task<Step<void>> BatchTry::run_stakes(std::span<Stake* const> stakes, const Body& body) {
  Step<void> outcome;
  Group group(memory_.scheduler());
  for (Stake* const stake : stakes) group.spawn(run_part(*stake, body, outcome));
  co_await group.join();
  co_return outcome;
}

// A part is a stake or a sentry.
template <typename Part, typename Body>
Task<> BatchTry::run_part(Part& part, const Body& body, Step<void>& outcome) {
  const Attempt attempt(part.operation(), era_);
  const Step<void> step = co_await attempt.run(body(part, attempt));
  if (step) co_return;
  part.note_interruption();
  if (outcome || (!outcome.error().fatal && (step.error().fatal || step.error().home_count != 0))) {
    outcome = step;
  }
}

// Awaits a step of all parts on the call's behalf, which has then waited for the slowest.
Task<> BatchTry::check(Task<Step<void>> step) {
  Operation& call = attempt_.operation();
  Cost& cost = call.cost;
  const Cost before = cost;
  const Step<void> outcome = co_await step;
  const auto count = [&](Operation& own) {
    const Cost spent = std::exchange(own.cost, {});
    cost.round_trips = std::max(cost.round_trips, before.round_trips + spent.round_trips);
    cost.failed_cas += spent.failed_cas;
    call.expiries = std::max(call.expiries, own.expiries);
  };
  for (Stake& stake : stakes_) count(stake.operation());
  for (Sentry& sentry : sentries_) count(sentry.operation());
  if (!outcome) co_await attempt_.interrupt(outcome.error());
}

bool BatchTry::all_are(Stake::State state) const {
  return std::ranges::all_of(stakes_, [state](const Stake& one) { return one.state() == state; });
}

bool BatchTry::any_is(Stake::State state) const {
  return std::ranges::any_of(stakes_, [state](const Stake& one) { return one.state() == state; });
}

Task<std::vector<std::optional<Entry>>> BatchTry::look(Vigil* vigil) {
  tools_.slots.prepare(slots_lacking());
  co_await check(look_at_all(vigil));
  std::vector<std::optional<Entry>> entries;
  entries.reserve(stakes_.size());
  for (const Stake& stake : stakes_) entries.push_back(stake.before());
  co_return entries;
}

Task<Step<void>> BatchTry::look_at_all(Vigil* vigil) {
  const auto look = [this](auto& part, Attempt own) { return part.look(own, writer_); };
  Step<void> outcome;
  Group group(memory_.scheduler());
  for (Stake& stake : stakes_) group.spawn(run_part(stake, look, outcome));
  for (Sentry& sentry : sentries_) group.spawn(run_part(sentry, look, outcome));
  std::ignore = co_await attempt_.run(read_notes(vigil));  // It can do without.
  co_await group.join();
  co_return outcome;
}

Task<> BatchTry::read_notes(Vigil* vigil) {
  for (const Stake& stake : stakes_) hushes_.add_home(head_of(stake.list()).home());
  Round round(attempt_);
  hushes_.add_to(round);
  if (vigil != nullptr) {
    own_hush_ = vigil->hush().word();
    vigil->add_to(round);
  }
  co_await round.run();
  if (vigil != nullptr) vigil->absorb(round);
}

// Z16. What it has seen of its keys is checked as the members are linked, however long it waits.
Task<> BatchTry::heed_hushes(std::span<const std::optional<Entry>> after) {
  for (size_t place = 0; place < stakes_.size(); ++place) {
    const Stake& stake = stakes_[place];
    const uint32_t account = after[place].value_or(stake.before().value_or(Entry())).account;
    stamps::add_addresses(stake.list(), account, *writer_.rank, memory_.geometry(), stamps_);
  }
  return hushes_.heed(attempt_, stamps_, own_hush_);
}

Task<Step<void>> BatchTry::confirm_all() {
  const auto confirm = [this](Sentry& one, Attempt own) { return one.confirm(own, writer_); };
  Step<void> outcome;
  Group group(memory_.scheduler());
  for (Sentry& sentry : sentries_) group.spawn(run_part(sentry, confirm, outcome));
  co_await group.join();
  co_return outcome;
}

std::optional<size_t> BatchTry::first_crossed() const {
  const auto crossed = std::ranges::find_if(sentries_, &Sentry::has_found_an_entry);
  if (crossed == sentries_.end()) return std::nullopt;
  return std::distance(sentries_.begin(), crossed);
}

// The commit changes all the lists, though it is in none of them (CH4).
std::vector<uint32_t> BatchTry::footprints() const {
  std::vector<uint32_t> offsets;
  const HomeId home = slips_.front().self.home();
  for (const Stake& stake : stakes_) {
    if (stake.list() == slips_.front().owner.list()) continue;  // The status is taken for its.
    for (const uint32_t offset : Footprint::offsets_of(stake.list(), home, memory_.geometry())) {
      if (offset != 0) offsets.push_back(offset);
    }
  }
  std::ranges::sort(offsets);
  offsets.erase(std::ranges::unique(offsets).begin(), offsets.end());
  return offsets;
}

Task<BatchTry::Outcome> BatchTry::commit(std::span<const std::optional<Entry>> after) {
  const bool is_written = co_await write(after);
  if (!is_written) co_return Outcome::kLackedASlot;
  co_await link_all(all_);
  if (!all_are(Stake::State::kLinked)) co_return Outcome::kOvertaken;  // Z2
  co_return co_await conclude();
}

Task<bool> BatchTry::write(std::span<const std::optional<Entry>> after) {
  FARLIST_CHECK(after.size() == stakes_.size());
  co_await heed_hushes(after);
  co_await take_slots();
  plan(after);
  co_await check(write_all());  // Z1
  co_return all_are(Stake::State::kWritten);
}

Task<bool> BatchTry::link(std::span<const size_t> places) {
  std::vector<Stake*> stakes;
  for (const size_t place : places) stakes.push_back(all_[place]);
  co_return co_await link_all(stakes);
}

// The commit is shut out through a member, and the status's own key may have got none (Z8).
Task<Change> BatchTry::settle_commit(Attempt attempt) {
  Slot& status = slips_.front();
  const auto linked = std::ranges::find(stakes_, Stake::State::kLinked, &Stake::state);
  FARLIST_CHECK(linked != stakes_.end());
  Slot asked = status;
  asked.owner = Owner(linked->list(), Owner::kStatus, status.claim);
  asked.key = linked->key();
  const Change change =
      co_await tools_.calls.outcomes().settle_mark(attempt, asked, kCommitMark, nullptr);
  status.set_link(asked.link);
  co_return change;
}

// The call does not wait for it.
Task<> BatchTry::stamp_lists() {
  Operation operation = memory_.begin();
  const Attempt attempt(operation, era_);
  const Step<void> stamped =
      co_await attempt.run(stamps::stamp(attempt, stamps_, &tools_.search.known_stamps()));
  has_stamped_ = stamped.has_value();
}

Task<BatchTry::Outcome> BatchTry::conclude() {
  if (!sentries_.empty()) co_await check(confirm_all());  // Z9
  if (first_crossed()) co_return Outcome::kCrossed;

  if (memory_.late(attempt_.operation())) co_await attempt_.interrupt();
  const Attempt attempt = attempt_.in_era(era_);
  Slot& status = slips_.front();
  const std::vector<uint32_t> of_lists = footprints();
  stamping_.spawn(stamp_lists());
  // The linearization point of every step, if it wins.
  Change change = co_await tools_.list.mark(attempt, status, kCommitMark, nullptr, &of_lists);
  if (change == Change::kUnknown) change = co_await settle_commit(attempt);
  is_in_doubt_ = change == Change::kUnknown;
  if (is_in_doubt_) co_return Outcome::kInDoubt;
  co_return change == Change::kDone ? Outcome::kCommitted : Outcome::kAborted;
}

size_t BatchTry::slots_lacking() const {
  return stakes_.size() + std::ranges::count(stakes_, false, &Stake::has_slot);
}

// Leaves one in `blocks_` for each slip.
Task<> BatchTry::take_slots() {
  for (size_t lacking = slots_lacking(); lacking != 0; --lacking) {
    tools_.slots.prepare(lacking);
    const Result<Held> block =
        co_await tools_.slots.take(attempt_.operation(), nullptr, 2 * stakes_.size());
    if (!block) co_await attempt_.fail(block.error());
    blocks_.push_back(*block);
    era_ = std::min(era_, block->claim.era());  // E3
  }
  if (era_ + kLag <= memory_.homes().era()) {  // It has waited long.
    retire_all_if_one_is_old();
    co_await attempt_.interrupt();
  }
  for (Stake& stake : stakes_) {
    if (stake.has_slot()) continue;
    stake.give_slot(blocks_.back(), era_);
    blocks_.pop_back();
  }
}

// So they come free together. If there are just enough, some would otherwise always grow old while
// the others await reuse.
void BatchTry::retire_all_if_one_is_old() {
  const Era now = memory_.homes().era();
  const auto is_young = [now](const Held& block) { return leaves_time(block.claim.era(), now); };
  if (std::ranges::all_of(blocks_, is_young)) return;
  for (const Held& block : std::exchange(blocks_, {})) tools_.slots.retire(block);
}

// A member that changes a value names its own slip, which has the old one. Readers save a round
// trip if that slip is the status, so the chain begins at such a key.
void BatchTry::plan(std::span<const std::optional<Entry>> after) {
  const size_t count = stakes_.size();
  while (first_ + 1 < count && !(stakes_[first_].before() && after[first_])) ++first_;
  const Pointer status = blocks_.front().pointer;
  for (size_t place = 0; place < count; ++place) {
    const Stake& stake = stakes_[(first_ + place) % count];
    const Pointer next = place + 1 < count ? blocks_[place + 1].pointer : Pointer();
    const Entry old = stake.before().value_or(Entry{stake.key()});
    slips_.push_back(make_slip(blocks_[place], stake.list(), old, next, status, *writer_.rank));
  }
  blocks_.clear();
  for (size_t place = 0; place < count; ++place) revise(place, after[place]);
}

void BatchTry::revise(size_t place, const std::optional<Entry>& after) {
  Stake& stake = stakes_[place];
  const size_t of_its_slip = (place + slips_.size() - first_) % slips_.size();
  stake.plan(after, slips_[stake.before() && after ? of_its_slip : 0].self);
}

Task<Step<void>> BatchTry::write_all() {
  const auto write = [](Stake& stake, Attempt /*own*/) { return stake.write(); };
  Step<void> members;
  Group group(memory_.scheduler());
  for (Stake& stake : stakes_) group.spawn(run_part(stake, write, members));
  const Step<void> slips = co_await attempt_.run(write_slips());
  co_await group.join();
  co_return slips ? members : slips;
}

Task<> BatchTry::write_slips() {
  Round round(attempt_.in_era(era_));
  for (const Slot& slip : slips_) round.write_block(slip.address(), user_words(slip));
  co_await round.run();
}

// A new member waits if it is to follow an entry that the batch replaces. Otherwise it would lose
// that race, and could find all other hinted entries marked too, as when a ladder is re-priced.
Task<bool> BatchTry::link_all(std::span<Stake* const> stakes) {
  gather_trains(stakes);
  std::map<uint64_t, const Stake*> replacers;
  for (Stake* const stake : stakes) {
    if (stake->before()) replacers[stake->place().bits()] = stake;
  }
  std::vector<std::pair<Stake*, const Stake*>> followers;
  std::vector<Stake*> wave;
  for (Stake* const stake : stakes) {
    const auto leader = stake->before() ? replacers.end() : replacers.find(stake->place().bits());
    if (leader == replacers.end()) {
      wave.push_back(stake);
    } else {
      followers.emplace_back(stake, leader->second);
    }
  }
  writer_.holds_keys = true;
  const bool is_linked = co_await link_wave(wave);
  if (!is_linked) co_return false;
  wave.clear();
  for (const auto& [follower, leader] : followers) {
    follower->follow(*leader);
    wave.push_back(follower);
  }
  co_return co_await link_wave(wave);
}

// Where many new members want one gap, a few *pioneers* go first, and the rest wait for their
// hints. So however its owner ends, the batch leaves no long stretch without one (Z11).
Task<bool> BatchTry::link_wave(std::vector<Stake*> wave) {
  std::map<std::pair<uint64_t, uint64_t>, std::vector<Stake*>> by_gap;
  for (Stake* const stake : wave) {
    if (wave.size() > kMostNewMembersInAGap && !stake->before())
      by_gap[stake->gap()].push_back(stake);
  }
  std::erase_if(by_gap, [](const auto& gap) { return gap.second.size() <= kMostNewMembersInAGap; });
  std::vector<Stake*> pioneers;
  for (auto& [gap, members] : by_gap) {
    std::ranges::sort(members, {}, &Stake::key);
    for (size_t i = 0; i < members.size(); i += kMembersOfAPioneer) pioneers.push_back(members[i]);
  }
  const auto link = [this](Stake& stake, Attempt own) { return stake.link(own, writer_); };
  const auto is_linked = [](const Stake* one) { return one->state() == Stake::State::kLinked; };
  if (!pioneers.empty()) {
    co_await check(run_stakes(pioneers, link));
    if (!std::ranges::all_of(pioneers, is_linked)) co_return false;
    co_await await_hints(pioneers);
    for (const auto& [gap, members] : by_gap) {
      for (size_t i = 0; i < members.size(); ++i) {
        const size_t last = i - i % kMembersOfAPioneer;
        if (i == last) continue;
        members[i]->note_neighbour(*members[last]);
        const size_t next = last + kMembersOfAPioneer;
        if (next < members.size()) members[i]->note_neighbour(*members[next]);
      }
    }
    std::erase_if(wave, is_linked);
  }
  co_await check(run_stakes(wave, link));
  co_return std::ranges::all_of(wave, is_linked);
}

// It goes on without them if the index is slow, or has no room.
Task<> BatchTry::await_hints(std::span<Stake* const> linked) {
  HintQueue& queue = tools_.index.queue();
  const auto is_queued = [&](const Stake* one) {
    return static_cast<bool>(queue.last_within(one->list(), one->key(), one->key()));
  };
  Operation& call = attempt_.operation();
  for (uint32_t waits = 0; waits < kMostRoundTripsForHints; ++waits) {
    if (std::ranges::none_of(linked, is_queued)) break;
    co_await memory_.pause(call, memory_.rtt().round_trip());
    ++call.cost.round_trips;
  }
}

// Members that want one gap need not race each other first, to find out that they do (T1).
void BatchTry::gather_trains(std::span<Stake* const> stakes) {
  std::map<std::pair<uint64_t, uint64_t>, size_t> wanting;
  for (const Stake* const stake : stakes) {
    if (!stake->before()) ++wanting[stake->gap()];
  }
  for (Stake* const stake : stakes) {
    if (!stake->before()) stake->expect_company(wanting[stake->gap()]);
  }
}

void BatchTry::end(std::unique_ptr<BatchTry> batch) {
  for (Stake& stake : batch->stakes_) stake.release();
  for (const Held& block : batch->blocks_) batch->tools_.slots.put_back(block);
  if (batch->slips_.empty()) return;
  Scheduler& scheduler = batch->memory_.scheduler();
  scheduler.spawn_background(tidy(std::move(batch)));
}

// Whatever this fails to do is left to the sweep, which finds the status. So is all of a batch that
// is in doubt, whose status is what `resolve` goes by (K4).
Task<> BatchTry::tidy(std::unique_ptr<BatchTry> batch) {
  const bool has_members =
      batch->any_is(Stake::State::kLinked) || batch->any_is(Stake::State::kInDoubt);
  co_await batch->stamping_.join();
  bool is_finished = !has_members;
  if (has_members && !batch->is_in_doubt_) is_finished = co_await batch->finish_members();
  if (is_finished) {  // Z4
    for (const Slot& slip : batch->slips_) batch->tools_.slots.retire(slip.held());
  }
  co_await batch->unlink_remains();
}

Task<bool> BatchTry::finish_members() {
  Slot& status = slips_.front();
  Operation operation = memory_.begin();
  const Attempt attempt(operation, era_);
  if (!status.link.marked()) {
    std::ignore = co_await attempt.run(tools_.list.mark(attempt, status, kAbortMark, nullptr));
    if (!status.link.marked()) co_return false;  // Z3
    FARLIST_CHECK(!is_committed(status));
  }
  if (is_committed(status) && !has_stamped_) co_return false;  // Z13
  for (Stake& stake : stakes_) stake.operation() = operation;
  const auto finish = [&status](Stake& stake, Attempt own) {
    return stake.finish(own, is_committed(status));
  };
  const Step<void> finished = co_await run_stakes(all_, finish);
  co_return finished && !any_is(Stake::State::kInDoubt);
}

Task<> BatchTry::unlink_remains() {
  struct Remains {
    std::vector<Unlinker::Victim> victims;
    std::vector<Slot> preds;
    bool are_in_front = false;
  };
  std::map<uint32_t, Remains> by_list;
  for (Stake& stake : stakes_) {
    Remains& remains = by_list[stake.list().id];
    stake.add_remains(era_, remains.victims, remains.preds);
    remains.are_in_front |= stake.was_walked_to();
  }
  for (const Stake& stake : stakes_) {  // These are newer, and so count instead.
    if (stake.survivor() != nullptr) by_list[stake.list().id].preds.push_back(*stake.survivor());
  }
  Group group(memory_.scheduler());
  for (auto& [list, remains] : by_list) {
    if (remains.victims.empty()) continue;
    group.spawn(remains.are_in_front ? unlink_front(std::move(remains.victims))
                                     : tools_.calls.unlinker().unlink_now(
                                           std::move(remains.victims), remains.preds));
  }
  co_await group.join();
}

Task<> BatchTry::unlink_front(std::vector<Unlinker::Victim> victims) {
  Unlinker& unlinker = tools_.calls.unlinker();
  const std::vector<Unlinker::Run> runs = Unlinker::split_into_runs(victims);
  Operation operation = memory_.begin();
  const Attempt attempt(operation, era_);
  Step<std::vector<Unlinker::Stretch>> bridged = co_await attempt.run(bridge(attempt, runs));
  Task<> unlinking = bridged ? unlinker.unlink_now(std::move(*bridged))
                             : unlinker.unlink_now(std::move(victims), {});
  co_await unlinking;
}

}  // namespace farlist
