#include "cluster/closure.h"

#include "client/connect.h"
#include "directory/location.h"

namespace farlist {
namespace {

constexpr std::chrono::seconds kTimeForADoor{10};
constexpr size_t kDoorsAtOnce = 128;

Answer<void> check_closed_by(const Phase& phase, uint64_t run) {
  if (phase == Phase{Phase::kClosing, run}) return {};
  return failure("another `down` or `accept` has taken over");
}

// For the two phases that `down` must not end.
Answer<void> check_may_leave(const Phase& phase) {
  if (phase.kind != Phase::kRestoring && phase.kind != Phase::kSaved) return {};
  return failure("{}", phase.explain());
}

}  // namespace

Answer<Closure> Closure::connect(const std::string& cluster, const std::string& secret_file) {
  auto directory = open_directory(cluster, secret_file);
  FARLIST_TRY(directory);
  FARLIST_TRY(compatible_settings(**directory));  // R13
  auto engine = connect_engine(cluster, {.deadline = kTimeForADoor, .secret_file = secret_file},
                               Purpose::kUpkeep);
  FARLIST_TRY(engine);
  Closure closure(std::move(*directory), **engine, fabric::draw_id());
  closure.own_engine_ = std::move(*engine);
  return closure;
}

Answer<void> Closure::announce() {
  return directory_->change_phase([this](const ClusterSettings& held) -> Answer<Phase> {
    if (held.phase.kind == Phase::kSaved) {
      is_saved_already_ = true;
      run_ = held.phase.run;
      return held.phase;
    }
    FARLIST_TRY(check_may_leave(held.phase));
    if (held.phase.kind == Phase::kReopening) return failure("{}", held.phase.explain());  // Q3
    return closed();
  });
}

Answer<void> Closure::check_phase(const Phase& own) {
  const Answer<ClusterSettings> settings = directory_->required_settings();
  FARLIST_TRY(settings);
  if (settings->phase != own) return failure("another `down` or `accept` has taken over");
  return {};
}

// A new home is open.
Answer<void> Closure::check_still_closed() {
  FARLIST_TRY(check_phase(closed()));
  changes_ = 0;
  FARLIST_TRY(close_homes());
  if (changes_ != 0) return failure("a home was open while the lists were read");
  return {};
}

Answer<void> Closure::mark_saved() {
  FARLIST_TRY(check_still_closed());
  return directory_->change_phase([this](const ClusterSettings& held) -> Answer<Phase> {
    if (held.phase != saved()) FARLIST_TRY(check_closed_by(held.phase, run_));
    return saved();
  });
}

Answer<void> Closure::reopen(Whose closure) {
  const Phase reopening{Phase::kReopening, run_};
  FARLIST_TRY(directory_->change_phase([&](const ClusterSettings& held) -> Answer<Phase> {
    FARLIST_TRY(check_may_leave(held.phase));
    if (closure == Whose::kOwn && held.phase != reopening) {
      FARLIST_TRY(check_closed_by(held.phase, run_));
    }
    return reopening;
  }));
  FARLIST_TRY(set_homes(door_opened_by(run_), reopening));
  return directory_->end_phase(reopening);
}

Answer<void> Closure::finish_reopening() {
  const Answer<ClusterSettings> settings = directory_->required_settings();
  FARLIST_TRY(settings);
  if (settings->phase.kind != Phase::kReopening) return {};
  FARLIST_TRY(reopen(Whose::kAnybodys));
  run_ = mix(run_);  // Q6: a tag that has opened homes must not close them.
  return {};
}

// Janitors may make homes meanwhile. One that is made after the last look stays empty, since only a
// link in an earlier home could lead to it.
Answer<void> Closure::set_homes(Door door, const Phase& own) {
  Homes& homes = engine_->memory().homes();
  Pass pass{door, {Door::kUntouched, door_closed_by(run_)}, {}, {}};
  for (size_t done = 0;;) {
    if (!engine_->run(homes.reload())) return failure("{}", homes.last_error());
    for (; done < homes.count(); ++done) {
      if (!homes.lost(done)) pass.due.push_back(done);
    }
    if (pass.due.empty()) break;
    // Q6. A later run has yet to give its own tag to every home and door that this one has seen.
    FARLIST_TRY(check_phase(own));
    engine_->run(set_all(pass));
    for (const auto& [home, stranger] : std::exchange(pass.strangers, {})) {
      pass.due.push_back(home);
      if (std::ranges::count(pass.replaced, stranger) == 0) pass.replaced.push_back(stranger);
    }
  }
  if (pass.failed != 0) return failure("{} homes do not answer; see `farlist status`", pass.failed);
  return {};
}

Task<> Closure::set_all(Pass& pass) {
  Group group(engine_->scheduler());
  for (size_t i = 0; i < kDoorsAtOnce; ++i) group.spawn(set_some(pass));
  co_await group.join();
}

Task<> Closure::set_some(Pass& pass) {
  Memory& memory = engine_->memory();
  while (!pass.due.empty()) {
    const HomeId home = pass.due.back();
    pass.due.pop_back();
    const auto body = [&](Attempt attempt) {
      return memory.set_door(attempt, home, pass.wanted, pass.replaced);
    };
    const Result<DoorChange> change = co_await memory.retry(memory.begin(), body);
    if (!change) {
      ++pass.failed;
      continue;
    }
    changes_ += change->changes;
    if (change->stranger) pass.strangers.emplace_back(home, *change->stranger);
  }
}

}  // namespace farlist
