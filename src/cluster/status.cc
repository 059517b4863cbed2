#include "cluster/status.h"

#include <algorithm>
#include <set>
#include <unordered_map>

#include "base/wait_until.h"
#include "cluster/memory_image.h"

namespace farlist {
namespace {

constexpr uint64_t kSlotsInSample = 16384;
constexpr Nanos kTimeToBeSeated = 2 * kSecond;

class StatusBuilder {
 public:
  StatusBuilder(Observer& observer, StatusDepth depth)
      : observer_(observer), live_by_node_(fabric::kMaxNodes) {
    const uint64_t slots = observer.homes().count() * observer.range().size();
    if (depth == StatusDepth::kSampled) {
      step_ = std::clamp<uint64_t>(slots / kSlotsInSample, 1, observer.range().size());
    }
  }

  Task<bool> visit(HomeId home) {
    const Copies copies = observer_.copies(home);
    const Copy copy = copies.primary ? *copies.primary : *copies.mirror;
    const uint32_t first = observer_.range().first + observer_.random().below(step_);
    const std::optional<SlotSample> sample = co_await observer_.read(copy, first, step_);
    if (!sample) co_return false;
    const std::optional<uint32_t> pages_in_use = co_await observer_.count_pages_in_use(copy);
    if (!pages_in_use) co_return false;
    pages_.total += observer_.pages().size();
    pages_.in_use += *pages_in_use;
    count(*sample, copy.site.node);
    co_return true;
  }

  ClusterStatus finish(const std::set<HomeId>& unread) {
    count_reached_candidates();
    const Homes& homes = observer_.homes();
    ClusterStatus status{
        .homes = static_cast<uint32_t>(homes.count()), .slots = slots_, .index_pages = pages_};
    // Janitors make these homes before any insert is told `full`.
    const size_t unmade = homes.room_for_more([this](NodeId id) { return observer_.answers(id); });
    status.slots.free += unmade * observer_.range().size();
    status.slots.total += unmade * observer_.range().size();
    std::vector<uint32_t> homes_by_node(Site::kNowhere + 1);
    for (size_t home = 0; home < homes.count(); ++home) {
      const Copies copies = observer_.copies(home);
      if (copies.primary) ++homes_by_node[copies.primary->site.node];
      if (copies.mirror) ++homes_by_node[copies.mirror->site.node];
      status.repairs += homes.route(home).at.epoch - 1;
      if (homes.lost(home)) {
        ++status.homes_lost;
        continue;
      }
      // Its fence keys may have come through where its slots did not.
      const bool is_unread = unread.contains(home);
      Protection protection = observer_.protection(home);
      if (is_unread) protection = std::max(protection, Protection::kUnmirrored);
      status.homes_without_standby += static_cast<uint32_t>(protection >= Protection::kMirrored);
      status.homes_without_mirror += static_cast<uint32_t>(protection >= Protection::kUnmirrored);
      status.homes_filling += static_cast<uint32_t>(observer_.is_filling(home));
      status.homes_being_renewed += static_cast<uint32_t>(
          !is_unread && copies.primary && copies.mirror && observer_.is_being_renewed(home));
      status.homes_out_of_reach +=
          static_cast<uint32_t>(is_unread || (!copies.primary && !copies.mirror));
      status.homes_unproven += static_cast<uint32_t>(protection == Protection::kUnproven);
    }
    for (const Registration& one : observer_.nodes()) {
      const NodeId id = one.node.id;
      status.nodes.push_back({one, observer_.answers(id), homes_by_node[id], live_by_node_[id],
                              observer_.refusal(id)});
    }
    return status;
  }

 private:
  // An entry without its linked bit. It may be in its list, since that bit is written later, and is
  // left to the sweep if the home has moved meanwhile.
  struct Candidate {
    Pointer next;
    NodeId node;
  };

  void count(const SlotSample& sample, NodeId node) {
    const uint64_t weight = step_;
    slots_.free += weight * sample.free;
    slots_.awaiting_reuse += weight * sample.retired;
    for (const Slot& slot : sample.held) {
      if (is_catalogue_head(slot.self)) continue;
      const bool is_entry = slot.owner.kind() == Owner::kEntry && !is_catalogue(slot.owner.list());
      const bool stands = slot.intact() && !slot.link.marked();
      if (stands && slot.owner.linked()) {
        if (is_entry) count_live(node);
        if (step_ == 1) note_target(slot.link.target());
        continue;
      }
      slots_.awaiting_reuse += weight;
      if (stands && is_entry) candidates_[slot.self.block()] = {slot.link.target(), node};
    }
    slots_.total = slots_.live + slots_.awaiting_reuse + slots_.free;
  }

  void count_live(NodeId node) {
    slots_.live += step_;
    live_by_node_[node] += step_;
  }

  void note_target(Pointer target) {
    if (target.home() >= observer_.homes().count()) return;
    if (target.block() >= is_target_.size()) is_target_.resize(target.block() + 1);
    is_target_[target.block()] = true;
  }

  void count_reached_candidates() {
    std::vector<uint32_t> reached;
    for (const auto& [block, candidate] : candidates_) {
      if (block < is_target_.size() && is_target_[block]) reached.push_back(block);
    }
    for (const uint32_t first : reached) {
      for (auto one = candidates_.extract(first); one;
           one = candidates_.extract(one.mapped().next.block())) {
        slots_.awaiting_reuse -= step_;
        count_live(one.mapped().node);
      }
    }
  }

  Observer& observer_;
  uint32_t step_ = 1;
  SlotCounts slots_;
  PageCounts pages_;
  std::vector<uint64_t> live_by_node_;
  std::unordered_map<uint32_t, Candidate> candidates_;  // By block.
  std::vector<bool> is_target_;  // By block: whether the link of a live slot leads to it.
};

}  // namespace

StatusReader::StatusReader(std::unique_ptr<Observer> observer) : observer_(std::move(observer)) {}
StatusReader::StatusReader(StatusReader&&) noexcept = default;
StatusReader::~StatusReader() = default;

Answer<StatusReader> StatusReader::connect(const std::string& cluster,
                                           const std::string& secret_file) {
  Answer<Observer> observer = Observer::connect(cluster, secret_file);
  FARLIST_TRY(observer);
  return StatusReader(std::make_unique<Observer>(std::move(*observer)));
}

Answer<std::vector<JanitorStatus>> StatusReader::read_janitors() {
  return survey_janitors(observer_->directory().store(), observer_->ledgers());
}

Answer<Phase> StatusReader::read_phase() {
  return observer_->directory().required_settings().map(
      [](const auto& held) { return held.phase; });
}

// Seats pass on within moments, so that is waited for if nothing else is amiss.
Answer<void> StatusReader::add_quorums(ClusterStatus& status) {
  if (!observer_->has_leases()) return {};
  Answer<Quorums> quorums;
  const auto are_seated = [&] {
    quorums = observer_->survey_quorums();
    return !quorums || !quorums->are_being_seated();
  };
  const Nanos patience = status.homes_without_mirror == 0 ? kTimeToBeSeated : 0;
  const bool is_in_time = wait_until(patience, are_seated, 100 * kMillisecond);
  if (!is_in_time && status.homes_without_mirror == 0) {
    status.homes_without_standby = status.homes_without_mirror = status.homes - status.homes_lost;
  }
  FARLIST_TRY(quorums);
  for (const Registration& one : observer_->witnesses()) {
    status.witnesses.push_back({one, includes(quorums->answering, one.node.ledger)});
  }
  status.quorums = std::move(*quorums);
  return {};
}

Answer<ClusterStatus> StatusReader::read(StatusDepth depth) {
  StatusBuilder builder(*observer_, depth);
  const Answer<std::set<HomeId>> unread =
      observer_->for_each_home([&](HomeId home) { return builder.visit(home); });
  FARLIST_TRY(unread);
  ClusterStatus status = builder.finish(*unread);
  FARLIST_TRY(add_quorums(status));
  if (status.homes_lost == 0 || depth == StatusDepth::kSampled) return status;

  const Answer<CheckReport> report = MemoryImage::read_and_check(*observer_);
  FARLIST_TRY(report);
  status.lists_affected.assign(report->lists_affected.begin(), report->lists_affected.end());
  status.list_names_lost = report->names_lost;
  // Without those, the lists may be too many or too few.
  for (uint32_t* homes :
       {&status.homes_out_of_reach, &status.homes_without_mirror, &status.homes_without_standby}) {
    *homes = std::max(*homes, report->homes_unread);
  }
  return status;
}

}  // namespace farlist
