#include "membership/plea.h"

#include <algorithm>
#include <random>

#include "base/log.h"

namespace farlist {
namespace {

constexpr std::string_view kPleaPrefix = "pleas/";
constexpr const char* kOpenPlea = "open";
constexpr const char* kGrantedPlea = "granted";
constexpr const char* kClosedPlea = "closed";

std::string plea_key(NodeId node) { return fmt::format("{}{}", kPleaPrefix, node); }

}  // namespace

void Pleader::tend(fabric::Gate& gate) {
  const uint64_t generation = gate.generation();
  const bool pleads = !gate.is_vouched_for(generation);
  if (pleads && (!plea_ || plea_->generation != generation)) {
    std::random_device entropy;  // What is in memory is the same after each load of one snapshot.
    plea_ = {generation, fmt::format("{}\t{}.{}\t", self_.incarnation, entropy(), entropy())};
    log::warn(
        "Node {}'s machine was loaded from a snapshot. It answers nothing until most of its "
        "witnesses confirm that nothing was undone, or you do by `farlist vouch`.",
        self_.id);
  }
  if (!plea_) return;
  if (!plea_->store) plea_->store = open_().value_or(nullptr);
  if (!plea_->store) return;
  Answer<Record> record = plea_->store->get(plea_key(self_.id));
  if (!record) return;
  if (pleads && record->value == plea_->name + kGrantedPlea) {
    log::warn("An operator has vouched for the memory of node {}.", self_.id);
    gate.vouch_for(generation);
    return;
  }
  const std::string wanted = plea_->name + (pleads ? kOpenPlea : kClosedPlea);
  if (std::exchange(record->value, wanted) != wanted) {
    std::ignore = plea_->store->put_untraced(*record);
  } else if (!pleads) {
    plea_.reset();
  }
}

Answer<std::vector<OpenPlea>> OpenPlea::list(ClusterDirectory& directory) {
  const Answer<std::vector<Record>> records = directory.store().list(kPleaPrefix);
  FARLIST_TRY(records);
  std::vector<OpenPlea> pleas;
  if (records->empty()) return pleas;
  const Answer<std::vector<NodeInfo>> nodes = directory.nodes();
  FARLIST_TRY(nodes);
  for (const NodeInfo& node : *nodes) {
    const auto record = std::ranges::find(*records, plea_key(node.id), &Record::key);
    if (record == records->end() || node.ended || !record->value.ends_with(kOpenPlea)) continue;
    if (record->value.starts_with(fmt::format("{}\t", node.incarnation))) {
      pleas.push_back({node.id, *record});
    }
  }
  return pleas;
}

Answer<void> OpenPlea::grant(Store& store) const {
  const std::string name = record.value.substr(0, record.value.rfind('\t') + 1);
  FARLIST_TRY(store.put_untraced({record.key, name + kGrantedPlea, record.version}));
  const Answer<Record> held = store.get(record.key);
  FARLIST_TRY(held);
  if (held->value == name + kGrantedPlea || held->value == name + kClosedPlea) return {};
  return failure("node {} has been loaded from a snapshot once more", node);
}

}  // namespace farlist
