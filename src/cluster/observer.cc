#include "cluster/observer.h"

#include <algorithm>
#include <numeric>

#include "client/connect.h"
#include "directory/location.h"

namespace farlist {
namespace {

// How long to wait for a node. It is generous, so that a busy node does not show as down.
constexpr Nanos kTimeout = kSecond;
constexpr Nanos kRetryPause = 20 * kMillisecond;
constexpr int kTries = 4;
constexpr size_t kHomesAtOnce = 4;
constexpr uint32_t kClaimsInChain = 1024;
constexpr size_t kSlotsInChain = 128;

// False if /proc shows that the node's process has ended or is stopped, which saves waiting for it.
// Use it only for a cluster in a folder: virtual machines that were cloned while running share a
// boot id, and would look up each other's pids.
bool may_answer(const Registration& node) {
  const ProcessIdentity::State state = node.process.state();
  return state != ProcessIdentity::State::kEnded && state != ProcessIdentity::State::kStopped;
}

// Adds to `batch` the reading of the claims of blocks that lie `stride` bytes apart, from the block
// at `offset` on.
void read_claims(Batch& batch, Copy copy, uint32_t offset, uint32_t stride,
                 std::span<uint64_t> claims) {
  const auto count = static_cast<uint32_t>(claims.size());
  const uint32_t start = offset + Slot::kClaimWord * kWordBytes;
  for (uint32_t done = 0; done < count; done += kClaimsInChain) {
    batch.add(copy, kTimeless, &claims[done])
        .read_each(start + done * stride, std::min(kClaimsInChain, count - done), stride);
  }
}

}  // namespace

Answer<Observer> Observer::connect(const std::string& cluster, const std::string& secret_file) {
  auto engine = connect_engine(cluster, {.secret_file = secret_file}, Purpose::kObserve);
  FARLIST_TRY(engine);
  const Answer<Location> location = Location::resolve(cluster);
  FARLIST_TRY(location);
  auto directory = location->open_directory();
  FARLIST_TRY(directory);
  return Observer(std::move(*engine), std::move(*directory), !location->folder().empty());
}

Answer<size_t> Observer::for_each_home(const Visit& visit) {
  FARLIST_TRY(refresh());
  std::vector<HomeId> due(homes().count());
  std::iota(due.begin(), due.end(), 0);
  size_t unreadable = 0;
  for (int tries = 1;; ++tries) {
    std::erase_if(due, [&](HomeId home) { return homes().lost(home); });
    unreadable += std::erase_if(
        due, [&](HomeId home) { return !copies(home).primary && !copies(home).mirror; });
    engine_->run(visit_all(visit, due));
    if (due.empty() || tries == kTries) return unreadable + due.size();
    FARLIST_TRY(refresh());
  }
}

// Leaves in `homes` those whose visits failed.
Task<> Observer::visit_all(const Visit& visit, std::vector<HomeId>& homes) {
  std::vector<HomeId> due = std::exchange(homes, {});
  Group group(engine_->scheduler());
  for (size_t i = 0; i < kHomesAtOnce; ++i) group.spawn(visit_some(visit, due, homes));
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
  nodes_ = std::move(*registered);
  std::erase_if(nodes_, [](const Registration& one) { return one.node.regions == 0; });
  if (!engine_->run(engine_->memory().homes().reload())) return failure("{}", homes().last_error());

  std::vector<NodeInfo> candidates;
  for (const Registration& one : nodes_) {
    if (!on_this_host_ || may_answer(one)) candidates.push_back(one.node);
  }
  engine_->run(read_fence_keys(std::move(candidates)));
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

// A standby that is filling is no copy yet, and the copy that it replaces is none any more.
Copies Observer::copies(HomeId home) const {
  const Route route = homes().route(home);
  if (route.filling()) return {std::nullopt, copy_at(route.at.mirror, route)};
  return {copy_at(route.at.primary, route), copy_at(route.at.mirror, route)};
}

Protection Observer::protection(HomeId home) const {
  const Route route = homes().route(home);
  const Route record = homes().record(home);
  const Copies found = copies(home);
  const bool mirrored = found.primary && found.mirror;
  if (route.filling()) return Protection::kUnmirrored;
  // A home that was renewed after the directory was read has its standby just made, or none.
  if (!record.at.standby.exists() || record.at.epoch != route.at.epoch) {
    return mirrored ? Protection::kMirrored : Protection::kUnmirrored;
  }
  const FenceKey key = key_at(record.at.standby);
  const bool ready = key == record.standby().key && route.stage == Stage::kRecorded;
  if (key == record.standby().key || key.is_copy_of(home, record.at.epoch)) {
    if (!mirrored) return Protection::kUnmirrored;
    return ready ? Protection::kWithStandby : Protection::kMirrored;
  }
  // Until it is renewed without the standby that is gone, the loss of either copy would stop it.
  const bool one_left = !mirrored && (found.primary || found.mirror);
  return one_left ? Protection::kUnproven : Protection::kUnmirrored;
}

// Zero if the node does not answer.
FenceKey Observer::key_at(Site site) const {
  return site.region < keys_[site.node].size() ? keys_[site.node][site.region] : FenceKey();
}

// Returns the copy at `site`, if the region's fence key shows that it still holds the home. A copy
// that the directory names is complete, even before it is opened to clients. But its node may have
// restarted empty since.
std::optional<Copy> Observer::copy_at(Site site, const Route& route) const {
  const FenceKey key = key_at(site);
  if (key.spare() || key.state() == FenceKey::kStandby || key.home() != route.home ||
      key.epoch() + 1 < route.at.epoch) {
    return std::nullopt;
  }
  return Copy{site, key};
}

bool Observer::decide_unproven(HomeId home, Repair::Verdict verdict) {
  return engine_->run(engine_->memory().repair().decide_unproven(home, verdict));
}

Task<std::optional<SlotSample>> Observer::read(Copy copy, uint32_t first, uint32_t step) {
  const uint32_t count = (range().end - first + step - 1) / step;
  std::vector<uint64_t> claims(count);
  Batch batch(engine_->memory().batcher());
  read_claims(batch, copy, first * range().stride, step * range().stride, claims);
  bool served = co_await batch.run();
  if (!served) co_return std::nullopt;

  SlotSample sample;
  const Pointer catalogue_head(copy.key.home(), Geometry::kCatalogueSlot, 0);
  if (is_catalogue_head(catalogue_head)) sample.held.push_back({.self = catalogue_head});
  for (uint32_t i = 0; i < count; ++i) {
    const Claim claim(claims[i]);
    if (claim.held()) {
      sample.held.push_back(
          {.self = Pointer(copy.key.home(), first + i * step, claim.generation())});
    } else {
      ++(claim.free(batch.min_era()) ? sample.free : sample.retired);
    }
  }
  served = co_await read_slots(copy, sample.held);
  if (!served) co_return std::nullopt;
  co_return sample;
}

Task<std::optional<std::vector<Fan>>> Observer::read_fans(Copy copy) {
  const BlockRange& range = engine_->memory().geometry().fans();
  std::vector<uint64_t> claims(range.size());
  Batch batch(engine_->memory().batcher());
  read_claims(batch, copy, range.first * range.stride, range.stride, claims);
  bool served = co_await batch.run();
  if (!served) co_return std::nullopt;

  std::vector<Fan> fans;
  for (uint32_t i = 0; i < range.size(); ++i) {
    if (!Claim(claims[i]).held()) continue;
    fans.emplace_back(Pointer::to_stone(Pointer(copy.key.home(), range.first + i, 0), 0));
  }
  if (fans.empty()) co_return fans;
  batch.clear();
  for (Fan& fan : fans) {
    batch.add(copy, kTimeless, fan.header.data()).read(fan.block.offset, Fan::kHeaderWords);
    batch.add(copy, kTimeless, fan.words.data()).read(fan.address(0).offset, Slices::kCount);
  }
  served = co_await batch.run();
  if (!served) co_return std::nullopt;
  for (Fan& fan : fans) fan.witnesses = fan.words;
  co_return fans;
}

Task<std::optional<uint32_t>> Observer::count_pages_in_use(Copy copy) {
  std::vector<uint64_t> claims(pages().size());
  Batch batch(engine_->memory().batcher());
  read_claims(batch, copy, pages().first * pages().stride, pages().stride, claims);
  const bool served = co_await batch.run();
  if (!served) co_return std::nullopt;
  co_return std::ranges::count_if(claims, [](uint64_t word) { return Claim(word).held(); });
}

Task<bool> Observer::read_slots(Copy copy, std::span<Slot> slots) {
  std::vector<uint64_t> words(slots.size() * Slot::kWords);
  Batch batch(engine_->memory().batcher());
  for (size_t done = 0; done < slots.size(); done += kSlotsInChain) {
    Chain chain = batch.add(copy, kTimeless, &words[done * Slot::kWords]);
    for (const Slot& slot : slots.subspan(done, std::min(kSlotsInChain, slots.size() - done))) {
      chain.read(slot_word(slot.self, 0).offset, Slot::kWords);
    }
  }
  const bool served = co_await batch.run();
  for (size_t i = 0; i < slots.size(); ++i) {
    std::memcpy(static_cast<void*>(&slots[i]), &words[i * Slot::kWords],
                sizeof(uint64_t) * Slot::kWords);
  }
  co_return served;
}

}  // namespace farlist
