#include "inspect/observer.h"

#include <algorithm>

#include "base/files.h"
#include "base/thread.h"
#include "client/connect.h"
#include "directory/location.h"

namespace farlist {
namespace {

// How long to wait for a node. It is generous, so that a busy node does not show as down.
constexpr Nanos kTimeout = kSecond;
constexpr Nanos kRetryPause = 20 * kMillisecond;
constexpr int kTries = 4;       // For a home that has not moved since it was last tried.
constexpr int kMostTries = 16;  // For one that keeps moving.
constexpr uint32_t kWordsInChain = 1024;
constexpr uint32_t kWordsInRound = 16 * kWordsInChain;
static_assert(kWordsInChain * kWordBytes % Geometry::kPageBytes == 0);

// False if /proc shows that the node's process has ended or is stopped, which saves waiting for it.
// Use it only for a cluster in a folder: virtual machines that were cloned while running share a
// boot id, and would look up each other's pids.
bool may_answer(const Registration& node) {
  const ProcessIdentity::State state = node.process.state();
  return state != ProcessIdentity::State::kEnded && state != ProcessIdentity::State::kStopped;
}

std::pair<FenceKey, FenceKey> keys_of(const Copies& copies) {
  return {copies.primary.value_or(Copy()).key, copies.mirror.value_or(Copy()).key};
}

Task<bool> read_words(Batcher& batcher, Copy copy, std::span<uint64_t> words) {
  Scheduler& scheduler = batcher.scheduler();
  const auto end = static_cast<uint32_t>(words.size());
  Nanos served_at = scheduler.active_time();
  for (uint32_t from = 0; from < end;) {
    const uint32_t to = std::min(end, from + kWordsInRound);
    Batch batch(batcher);
    for (uint32_t at = from; at < to; at += kWordsInChain) {
      batch.add(copy, kTimeless, &words[at])
          .read(at * kWordBytes, std::min(kWordsInChain, to - at));
    }
    if (const bool served = co_await batch.run(); served) {
      from = to;
      served_at = scheduler.active_time();
      continue;
    }
    if (scheduler.active_time() > served_at + kTimeout) co_return false;
    co_await scheduler.sleep(kRetryPause);
  }
  co_return true;
}

}  // namespace

Answer<Observer> Observer::connect(const std::string& cluster, const std::string& secret_file,
                                   const Errand& meanwhile) {
  fill_closed_streams();
  const Answer<Location> location = Location::resolve(cluster);
  FARLIST_TRY(location);
  FARLIST_TRY(location->read_secret(secret_file));
  auto directory = location->open_directory(secret_file, Heed::kObjections);
  FARLIST_TRY(directory);
  auto ledgers = compatible_settings(**directory).and_then([&](const ClusterSettings& settings) {
    return open_ledgers(*location, secret_file, settings);
  });
  FARLIST_TRY(ledgers);

  Answer<void> done;
  const auto run_errand = [&] { done = meanwhile(**directory, ledgers->get()); };
  Answer<std::jthread> runner;
  if (meanwhile) runner = start_thread<std::jthread>(run_errand);
  if (!runner) run_errand();
  auto engine = connect_engine(cluster, {.secret_file = secret_file}, Purpose::kObserve);
  if (runner && runner->joinable()) runner->join();
  FARLIST_TRY(engine);
  FARLIST_TRY(done);
  return Observer(std::move(*engine), std::move(*directory), std::move(*ledgers),
                  !location->folder().empty());
}

// A copy that has got another fence key refused its visit, and so is within reach. Its tries are
// counted anew.
Answer<std::set<HomeId>> Observer::for_each_home(const Visit& visit, size_t at_once) {
  struct Tries {
    std::pair<FenceKey, FenceKey> keys;
    int count = 0;
  };
  absl::flat_hash_map<HomeId, Tries> tried;
  std::set<HomeId> unread;
  size_t known = 0;
  for (int rounds = 1;; ++rounds) {
    FARLIST_TRY(refresh());
    while (known < homes().count()) unread.insert(known++);
    std::erase_if(unread, [&](HomeId home) { return homes().lost(home); });
    std::vector<HomeId> due;
    for (const HomeId home : unread) {
      const Copies found = copies(home);
      if (!found.primary && !found.mirror) continue;
      Tries& tries = tried[home];
      if (tries.keys != keys_of(found)) tries = {keys_of(found)};
      if (++tries.count <= kTries) due.push_back(home);
    }
    for (const HomeId home : due) unread.erase(home);
    engine_->run(visit_all(visit, at_once, due));
    unread.insert(due.begin(), due.end());
    if (due.empty() || rounds == kMostTries) return unread;
  }
}

// Leaves in `homes` those whose visits failed.
Task<> Observer::visit_all(const Visit& visit, size_t at_once, std::vector<HomeId>& homes) {
  std::vector<HomeId> due = std::exchange(homes, {});
  Group group(engine_->scheduler());
  for (size_t i = 0; i < at_once && !due.empty(); ++i) group.spawn(visit_some(visit, due, homes));
  co_await group.join();
}

Task<> Observer::visit_some(const Visit& visit, std::vector<HomeId>& due,
                            std::vector<HomeId>& failed) {
  while (!due.empty()) {
    const HomeId home = due.back();
    due.pop_back();
    const bool visited = co_await visit(home);
    if (!visited) failed.push_back(home);
  }
}

Answer<void> Observer::refresh() {
  Answer<std::vector<Registration>> registered = directory_->registrations();
  FARLIST_TRY(registered);
  nodes_.clear();
  witnesses_.clear();
  for (Registration& one : *registered) {
    if (one.node.is_reservation()) continue;
    (one.node.is_witness() ? witnesses_ : nodes_).push_back(std::move(one));
  }
  if (!engine_->run(engine_->memory().homes().reload())) return failure("{}", homes().last_error());

  std::vector<NodeInfo> candidates;
  for (const Registration& one : nodes_) {
    if (one.node.ended) continue;
    if (!on_this_host_ || may_answer(one)) candidates.push_back(one.node);
  }
  engine_->run(read_fence_keys(std::move(candidates)));
  engine_->run(await_renewals());
  return {};
}

Task<> Observer::read_fence_keys(std::vector<NodeInfo> nodes) {
  Scheduler& scheduler = engine_->scheduler();
  keys_.assign(Site::kNowhere + 1, {});
  for (const Nanos until = scheduler.active_time() + kTimeout;;) {
    std::vector<Inventory> answered = co_await engine_->memory().regions().inventory(nodes);
    for (Inventory& one : answered) keys_[one.node.id] = std::move(one.keys);
    std::erase_if(nodes, [this](const NodeInfo& node) { return answers(node.id); });
    if (nodes.empty() || scheduler.active_time() > until) co_return;
    co_await scheduler.sleep(kRetryPause);
  }
}

// A home counts as unprotected while it is being renewed. That takes moments, so such homes are
// looked at again. Otherwise a cluster that is being given its standbys would seldom show as whole.
Task<> Observer::await_renewals() {
  Scheduler& scheduler = engine_->scheduler();
  second_looks_.clear();
  for (const Nanos until = scheduler.active_time() + kTimeout; scheduler.active_time() < until;) {
    std::vector<HomeId> due;
    for (size_t home = 0; home < homes().count(); ++home) {
      if (is_being_renewed(home)) due.push_back(home);
    }
    if (due.empty()) co_return;
    co_await scheduler.sleep(kRetryPause);
    Group group(scheduler);
    for (const HomeId home : due) group.spawn(look_again(home));
    co_await group.join();
    if (homes().last_visit_failed()) co_return;
  }
}

// A node gets as long to answer as at the first look, and then counts as down. Otherwise a late
// reply would make its regions look gone while the node shows as up.
Task<> Observer::look_again(HomeId home) {
  const std::optional<Route> found_record = co_await engine_->memory().homes().look_up(home);
  if (!found_record) co_return;
  const Route record = *found_record;
  Scheduler& scheduler = engine_->scheduler();
  Regions& regions = engine_->memory().regions();
  for (const Nanos until = scheduler.active_time() + kTimeout;;) {
    const Examination found = co_await regions.examine(record, Regions::Look::kAtAll);
    second_looks_[record.home] = {found.primary.copy, found.mirror.copy, found.standby.copy};
    bool is_waiting = false;
    for (const Finding* one : std::array{&found.primary, &found.mirror, &found.standby}) {
      if (one->state != Finding::kSilent) continue;
      if (scheduler.active_time() > until) keys_[one->copy.site.node].clear();
      is_waiting |= answers(one->copy.site.node);
    }
    if (!is_waiting) co_return;
    co_await scheduler.sleep(kRetryPause);
  }
}

Sighting Observer::sighting(HomeId home) const {
  const auto latest_key_at = [this, home](Site site) {
    const auto look = second_looks_.find(home);
    if (look == second_looks_.end() || !answers(site.node)) return key_at(site);
    const auto* copy = std::ranges::find(look->second, site, &Copy::site);
    return copy != look->second.end() ? copy->key : FenceKey();
  };
  return {homes().record(home), homes().route(home), latest_key_at};
}

Copies Observer::copies(HomeId home) const { return sighting(home).copies(); }

Protection Observer::protection(HomeId home) const { return sighting(home).protection(); }

// Zero if the node does not answer.
FenceKey Observer::key_at(Site site) const {
  return site.region < keys_[site.node].size() ? keys_[site.node][site.region] : FenceKey();
}

Answer<Quorums> Observer::survey_quorums(std::optional<NodeId> as_if_ended) {
  FARLIST_CHECK(has_leases());
  std::vector<fabric::Incarnation> heard_from;
  for (const Registration& one : nodes_) {
    if (answers(one.node.id)) heard_from.push_back(one.node.incarnation);
  }
  return Quorums::survey(*directory_, *ledgers_, heard_from, as_if_ended);
}

bool Observer::read_whole(Copy copy, std::span<uint64_t> words) {
  return engine_->run(read_words(engine_->memory().batcher(), copy, words));
}

bool Observer::record_unproven(HomeId home) {
  return engine_->run(engine_->memory().repair().record_unproven(home)).has_value();
}

bool Observer::decide_unproven(HomeId home, Repair::Verdict verdict) {
  return engine_->run(engine_->memory().repair().decide_unproven(home, verdict));
}

}  // namespace farlist
