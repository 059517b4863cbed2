#include "node/log_owner.h"

#include <algorithm>

#include "directory/council.h"
#include "directory/etcd_store.h"
#include "directory/tombstone.h"

namespace farlist {

std::optional<NodeInfo> owner_of(const disk::Label& label) {
  if (label.node >= fabric::kMaxNodes) return std::nullopt;
  return NodeInfo{.id = static_cast<NodeId>(label.node),
                  .machine = label.machine.string(),
                  .endpoint = label.endpoint.string(),
                  .incarnation = label.incarnation,
                  .ledger = label.ledger,
                  .is_durable = true};
}

bool is_serving(const NodeInfo& record, Ledgers& ledgers) {
  return record.ledger != 0 && !ledgers.answering({Seat::of(record)}, kSecond).empty();
}

// An etcd that has gone back may name an earlier process, or a drain that has been undone. So those
// two take the council's word.
Answer<bool> has_let_go(ClusterDirectory& directory, Ledgers& ledgers, const NodeInfo& owner) {
  const Answer<std::optional<Registration>> held = directory.registration(owner.id);
  FARLIST_TRY(held);
  const std::optional<Registration>& registered = *held;
  if (!registered) return failure("etcd has no record of node {}", owner.id);
  const NodeInfo& record = registered->node;
  if (record.incarnation != owner.incarnation) {
    FARLIST_TRY(directory.store().get(kCouncilKey));
    return directory.node(owner.id).map(
        [&](const NodeInfo& now) { return now.incarnation != owner.incarnation; });
  }
  if (record.ended || is_serving(record, ledgers)) return true;
  if (!record.draining) return false;
  return directory.placements().map([&](const std::vector<Placement>& homes) {
    return std::ranges::none_of(homes, [&](const Placement& at) { return at.needs(owner.id); });
  });
}

std::optional<std::string> other_name_in(const disk::Label& label, const std::string& cluster) {
  std::string url = label.url.string();
  if (url.empty() || !cluster.starts_with(kEtcdScheme)) return std::nullopt;
  if (etcd_root_of(url) == etcd_root_of(cluster)) return std::nullopt;
  return url;
}

bool is_shut_down(const disk::Label& label, const std::string& cluster) {
  std::string url = cluster;
  if (const std::optional<std::string> other = other_name_in(label, cluster)) {
    url = url.substr(0, url.rfind('/') + 1) + other->substr(other->rfind('/') + 1);
  }
  return Tombstone(url, label.cluster).is_there();
}

}  // namespace farlist
