#include "membership/plea.h"

#include <algorithm>
#include <random>

#include <absl/strings/str_split.h>

#include "base/decimal.h"
#include "base/log.h"
#include "directory/rebased_store.h"
#include "directory/records.h"

namespace farlist {
namespace {

constexpr std::string_view kPleaPrefix = "pleas/";
constexpr const char* kOpenPlea = "open";
constexpr const char* kGrantedPlea = "granted";
constexpr const char* kClosedPlea = "closed";

std::string plea_key(NodeId node) { return fmt::format("{}{}", kPleaPrefix, node); }

// A record that is older than the one that the process has seen says nothing about it.
Answer<bool> is_known_to_be_over(Store& unheeding, fabric::ClusterId cluster,
                                 const NodeInfo& pleader) {
  const Answer<Record> settings = unheeding.get(records::kSettingsKey).map(without_base);
  FARLIST_TRY(settings);
  if (settings->version == 0) return false;
  const Answer<ClusterSettings> present = records::decode_settings(*settings);
  FARLIST_TRY(present);
  if (present->cluster_id != cluster) return true;
  const Answer<Record> held = unheeding.get(records::node_key(pleader.id)).map(without_base);
  FARLIST_TRY(held);
  if (held->version == 0 || held->version < pleader.revision) return false;
  return records::decode_registration(*held).map([&](const Registration& now) {
    return now.node.ended || now.node.incarnation != pleader.incarnation;
  });
}

}  // namespace

void Pleader::tend(fabric::Gate& gate, uint64_t revision) {
  const uint64_t generation = gate.generation();
  const bool pleads = !gate.is_vouched_for(generation);
  if (pleads && (!plea_ || plea_->generation != generation)) {
    std::random_device entropy;  // What is in memory is the same after each load of one snapshot.
    plea_ = {generation, fmt::format("{}\t{}\t{}\t{}.{}\t", cluster_, self_.incarnation, revision,
                                     entropy(), entropy())};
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

Answer<std::vector<OpenPlea>> OpenPlea::list(Store& unheeding) {
  const Answer<std::vector<Record>> listed = unheeding.list(kPleaPrefix);
  FARLIST_TRY(listed);
  std::vector<OpenPlea> pleas;
  for (const Record& record : *listed) {
    const std::vector<std::string> fields = absl::StrSplit(record.value, '\t');
    fabric::ClusterId cluster = 0;
    NodeInfo pleader;
    if (fields.size() != 5 || fields.back() != kOpenPlea ||
        !parse_decimal(record.key.substr(kPleaPrefix.size()), pleader.id) ||
        !parse_decimal(fields[0], cluster) || !parse_decimal(fields[1], pleader.incarnation) ||
        !parse_decimal(fields[2], pleader.revision)) {
      continue;
    }
    const Answer<bool> is_over = is_known_to_be_over(unheeding, cluster, pleader);
    FARLIST_TRY(is_over);
    if (!*is_over) pleas.push_back({pleader.id, record});
  }
  std::ranges::sort(pleas, {}, &OpenPlea::node);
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
