#include "status/status.h"

#include <algorithm>
#include <set>

#include "base/wait_until.h"
#include "cluster/etcd_view.h"
#include "inspect/memory_image.h"
#include "status/census.h"

namespace farlist {
namespace {

constexpr Nanos kTimeToBeSeated = 2 * kSecond;

class StatusBuilder {
 public:
  StatusBuilder(Observer& observer, StatusDepth depth)
      : observer_(observer), census_(observer, depth) {}

  Task<bool> visit(HomeId home) { return census_.visit(home); }

  ClusterStatus finish(const std::set<HomeId>& unread) {
    census_.finish();
    const Homes& homes = observer_.homes();
    ClusterStatus status{.homes = static_cast<uint32_t>(homes.count()),
                         .slots = census_.slots(),
                         .index_pages = census_.pages(),
                         .fans = census_.fans()};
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
      status.nodes.push_back({one, observer_.answers(id), homes_by_node[id],
                              census_.live_entries(id), observer_.refusal(id)});
    }
    return status;
  }

 private:
  Observer& observer_;
  Census census_;
};

}  // namespace

std::vector<NodeId> ClusterStatus::nodes_ahead_of_etcd() const {
  std::vector<NodeId> ahead;
  if (!quorums || quorums->has_council) return ahead;
  for (const NodeStatus& one : nodes) {
    const bool is_other = one.refusal == fabric::Refusal::kOtherIncarnation ||
                          one.refusal == fabric::Refusal::kOtherNode ||
                          one.refusal == fabric::Refusal::kOtherCluster;
    // etcd does know of an heir that waits.
    if (is_other && one.registration.node.heir_since == 0)
      ahead.push_back(one.registration.node.id);
  }
  return ahead;
}

StatusReader::StatusReader(std::unique_ptr<Observer> observer) : observer_(std::move(observer)) {}
StatusReader::StatusReader(StatusReader&&) noexcept = default;
StatusReader::~StatusReader() = default;

Answer<StatusReader> StatusReader::connect(const std::string& cluster,
                                           const std::string& secret_file) {
  Answer<Observer> observer = Observer::connect(cluster, secret_file);
  FARLIST_TRY(observer);
  return StatusReader(std::make_unique<Observer>(std::move(*observer)));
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
  const Seats& asked = quorums->answering;
  // The council comes first, since thousands of new connections may take longer than this waits.
  const Seats others = without(asked, quorums->council);
  Ledgers& ledgers = *observer_->ledgers();
  Ledgers::Words views = ledgers.read_all(without(asked, others), EtcdView::kOffset, kSecond);
  views.merge(ledgers.read_all(others, EtcdView::kOffset, kSecond));
  for (const Seat& seat : asked) {
    if (views[seat.ledger] == EtcdView::kRefused) status.nodes_refusing_etcd.push_back(seat.node);
    if (views[seat.ledger] == EtcdView::kOutOfReach) status.nodes_without_etcd.push_back(seat.node);
  }
  std::ranges::sort(status.nodes_refusing_etcd);
  std::ranges::sort(status.nodes_without_etcd);
  status.quorums = std::move(*quorums);
  return {};
}

Answer<ClusterStatus> StatusReader::read(StatusDepth depth) {
  StatusBuilder builder(*observer_, depth);
  const Answer<std::set<HomeId>> unread = observer_->for_each_home(
      [&](HomeId home) { return builder.visit(home); }, Census::kHomesAtOnce);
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
