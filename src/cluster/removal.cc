#include "cluster/removal.h"

#include "directory/binding.h"
#include "directory/location.h"
#include "directory/rebased_store.h"
#include "directory/records.h"

namespace farlist {
namespace {

Answer<std::unique_ptr<Store>> open_unheeding(const std::string& cluster) {
  return Location::resolve(cluster).and_then(
      [](const Location& location) { return location.open_store("", Heed::kNothing); });
}

std::string tombstone_key(fabric::ClusterId id) {
  return fmt::format("{}removed/{}", Store::kLastingPrefix, id);
}

}  // namespace

Answer<void> remove_cluster(const std::string& url, const std::optional<Phase>& only_in) {
  const auto store = open_unheeding(url);
  FARLIST_TRY(store);
  const Answer<Record> held = (*store)->get(records::kSettingsKey);
  FARLIST_TRY(held);
  if (held->version == 0) return failure("etcd holds no cluster of this name");
  const Answer<ClusterSettings> settings = records::decode_settings(without_base(*held));
  FARLIST_TRY(settings);
  FARLIST_TRY(check_binding(settings->cluster_id));
  if (only_in && settings->phase != *only_in) return failure("another command has taken over");
  FARLIST_TRY((*store)->replace_all(*held, tombstone_key(settings->cluster_id)));
  if (Tombstone(url, settings->cluster_id).is_there()) return {};
  return failure("etcd has not confirmed that the cluster is removed");
}

bool Tombstone::is_there() {
  if (!unheeding_) unheeding_ = open_unheeding(cluster_).value_or(nullptr);
  return unheeding_ && unheeding_->get(tombstone_key(id_)).value_or(Record()).version != 0;
}

}  // namespace farlist
