#include "directory/tombstone.h"

#include "directory/location.h"
#include "directory/rebased_store.h"
#include "directory/records.h"

namespace farlist {

std::string Tombstone::key(fabric::ClusterId id) {
  return fmt::format("{}removed/{}", Store::kLastingPrefix, id);
}

bool Tombstone::is_there() {
  const auto open = [](const Location& location) {
    return location.open_store("", Heed::kNothing);
  };
  if (!unheeding_) unheeding_ = Location::resolve(cluster_).and_then(open).value_or(nullptr);
  return unheeding_ && unheeding_->get(key(id_)).value_or(Record()).version != 0;
}

bool Tombstone::ends_the_wait() {
  if (is_there()) return true;
  if (!unheeding_) return false;
  const Answer<ClusterSettings> settings =
      unheeding_->get(records::kSettingsKey).map(without_base).and_then(records::decode_settings);
  return settings && settings->cluster_id != id_;
}

}  // namespace farlist
