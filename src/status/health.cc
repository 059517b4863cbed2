#include "status/health.h"

#include <algorithm>

#include <fmt/chrono.h>

namespace farlist {
namespace {

std::string since(std::optional<UnixTime> time) {
  return time ? " since " + format_time(*time) : "";
}

class Diagnosis {
 public:
  explicit Diagnosis(const Vitals& vitals) {
    if (vitals.etcd) judge_etcd(*vitals.etcd);
    if (!vitals.cluster) {
      add(kFailing, "unreachable", "The cluster cannot be surveyed: {}", vitals.cluster.error());
      return;
    }
    const ClusterStatus& status = *vitals.cluster;
    judge_phase(status);
    judge_views_of_etcd(status);
    judge_homes(status);
    if (status.quorums) judge_quorums(*status.quorums);
    for (const auto& [node, reason] : status.waiters.reasons) {
      add(kAtRisk, "node_waits", "Node {} has its log, and waits: {}", node, reason);
    }
    for (const auto* group : {&status.nodes, &status.witnesses}) {
      for (const NodeStatus& node : *group) {
        if (!status.waiters.reasons.contains(node.registration.node.id))
          judge_node(node, status.quorums);
      }
    }
    judge_janitors(status.janitors);
  }

  std::vector<Problem> worst_first() && {
    std::ranges::stable_sort(problems_, std::greater(), &Problem::level);
    return std::move(problems_);
  }

 private:
  using enum Health;

  template <typename... Args>
  void add(Health level, std::string_view code, fmt::format_string<Args...> text, Args&&... args) {
    problems_.push_back({level, code, fmt::format(text, std::forward<Args>(args)...) + '.'});
  }

  // The way out of a phase may give the lists up, and an old etcd may be in one that has ended.
  void judge_phase(const ClusterStatus& status) {
    if (status.phase == Phase()) return;
    const bool is_confirmed =
        !status.may_be_more_than_it_seems() && (!status.quorums || status.quorums->has_council);
    add(kFailing, "closed", "Calls fail: {}",
        is_confirmed ? status.phase.explain()
                     : "etcd says that the cluster is closed, which its nodes have not confirmed");
  }

  void judge_homes(const ClusterStatus& status) {
    const auto count = [&](uint32_t homes, Health level, const char* code, const char* what) {
      if (homes != 0) add(level, code, "{} of {} homes {}", homes, status.homes, what);
    };
    count(status.homes_lost, kFailing, "homes_lost", "are lost");
    count(status.homes_out_of_reach, kFailing, "homes_out_of_reach", "have no copy that answers");
    count(status.homes_unproven, kFailing, "homes_unproven", "may be out of date");
    count(status.homes_without_mirror, kFailing, "homes_without_mirror",
          "may not outlast the next failure");
    count(status.homes_without_standby, kAtRisk, "homes_without_standby", "have no standby");
    constexpr uint64_t kFullPercent = 90;
    const uint64_t taken = status.slots.live + status.slots.heads_and_names;
    const uint64_t all = status.slots.total + status.slots.heads_and_names;
    if (100 * taken > kFullPercent * all) {
      add(kAtRisk, "memory_low", "Lists and their entries take {}% of all slots",
          100 * taken / all);
    }
    // Clients spare fans once half are in use, and inserts fail from about 90% (journal/health.md).
    constexpr uint64_t kFansPercent = 65;
    if (const FanCounts& fans = status.fans; 100 * fans.in_use > kFansPercent * fans.total) {
      add(kAtRisk, "fans_low",
          "{}% of the memory for fans is in use, and busy lists slump when it runs out",
          100 * fans.in_use / fans.total);
    }
  }

  void judge_views_of_etcd(const ClusterStatus& status) {
    const auto name = [&](const std::vector<NodeId>& nodes, Health level, const char* code,
                          const char* what) {
      if (!nodes.empty()) add(level, code, "Nodes {} {}", fmt::join(nodes, ", "), what);
    };
    name(status.nodes_refusing_etcd, kFailing, "etcd_behind",
         "refuse etcd, which is not as they last saw it. Leave them running, and run `farlist "
         "recover`");
    name(status.nodes_ahead_of_etcd(), kFailing, "etcd_behind",
         "have other processes at their addresses than etcd knows of. If etcd was restored, those "
         "may have the only copies: leave them running, and run `farlist recover`. Otherwise their "
         "logs say what they wait for");
    name(status.nodes_without_etcd, kAtRisk, "etcd_out_of_reach",
         "get no answer from etcd. Their logs say why");
  }

  void judge_quorums(const Quorums& quorums) {
    if (!quorums.are_whole()) {
      add(kFailing, "quorum_lost", "Too few machines answer to vouch for etcd or for each other");
    } else if (!quorums.survive_a_failure) {
      add(kAtRisk, "no_vote_to_spare", "The next failure would leave too few votes");
    }
  }

  void judge_node(const NodeStatus& status, const std::optional<Quorums>& quorums) {
    const NodeInfo& node = status.registration.node;
    if (const auto& trouble = status.disk_trouble; status.up && trouble && trouble->lacks_room) {
      add(kAtRisk, "disk_full", "Node {} of machine {} needs room on its disk: {}", node.id,
          node.machine, trouble->text);
    }
    if (!status.is_missing()) return;
    // A node without a lease answers for its ledger alone.
    const bool lacks_lease = quorums && includes(quorums->answering, node.ledger);
    add(kAtRisk, "node_down", "Node {} of machine {} is down{}{}", node.id, node.machine,
        since(status.down_since()),
        lacks_lease
            ? ". Its process answers but does not serve, as when it cannot dial its witnesses"
            : "");
  }

  void judge_janitors(const std::vector<JanitorStatus>& janitors) {
    if (std::ranges::none_of(janitors, &JanitorStatus::up)) {
      add(kAtRisk, "no_janitor", "No janitor is up, so nothing is repaired unless clients trade");
    }
    for (const JanitorStatus& janitor : janitors) {
      if (janitor.up) continue;
      add(kAtRisk, "janitor_down", "Janitor {} on {} is down{}", janitor.id, janitor.host,
          since(janitor.down_since));
    }
  }

  void judge_etcd(const EtcdStatus& etcd) {
    for (const auto& [address, serves] : etcd.members) {
      if (serves) continue;
      std::string_view why = serves.error();
      if (why.starts_with(address + ": ")) why.remove_prefix(address.size() + 2);
      add(kAtRisk, "etcd_member_down", "The etcd member {} does not serve: {}", address, why);
    }
    if (etcd.members.size() == 2) {
      add(kAtRisk, "no_vote_to_spare", "etcd has two members, and stops if either fails");
    }
    if (etcd.is_down()) {
      add(kFailing, "etcd_down",
          "No member of etcd serves. Connected clients may trade on, but none can connect");
    }
    if (!etcd.alarms && !etcd.is_down()) {
      add(kAtRisk, "etcd_alarms_unknown",
          "etcd does not tell its alarms, so it may be refusing writes. See `etcdctl alarm list`");
    }
    for (const std::string& alarm : etcd.alarms.value_or(std::set<std::string>())) {
      add(kFailing, "etcd_alarm",
          "etcd has raised the alarm {}, and may refuse the writes that repairs need", alarm);
    }
  }

  std::vector<Problem> problems_;
};

}  // namespace

std::vector<Problem> find_problems(const Vitals& vitals) { return Diagnosis(vitals).worst_first(); }

std::string format_time(UnixTime time) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<std::time_t>(time)));
}

}  // namespace farlist
