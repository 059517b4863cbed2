#include "recovery/from_host.h"

#include <algorithm>

#include "base/trust.h"
#include "directory/records.h"

namespace farlist::recovery {
namespace {

// Such a record may have been accepted only by the old state, and no key can be removed.
Answer<void> check_no_strays(Draft& draft, const std::vector<Record>& sorted) {
  for (const std::string_view prefix : {records::kNodePrefix, records::kHomePrefix}) {
    const Answer<std::vector<Record>> held = draft.list(prefix);
    FARLIST_TRY(held);
    for (const Record& record : *held) {
      if (std::ranges::binary_search(sorted, record.key, {}, &Record::key)) continue;
      return failure(
          "etcd has a record {} that this cluster has never seen. Start an empty etcd, and run "
          "this again",
          record.key);
    }
  }
  return {};
}

Answer<Summary> summary_of(const std::vector<Record>& all) {
  Summary summary{.result = Summary::Result::kRebuilt};
  for (const Record& record : all) {
    if (!record.key.starts_with(records::kHomePrefix)) continue;
    const Answer<Placement> at = records::decode_placement(record);
    FARLIST_TRY(at);
    ++summary.homes;
    summary.lost += static_cast<size_t>(at->lost());
    summary.unproven += static_cast<size_t>(at->unproven);
    summary.alone += static_cast<size_t>(!at->lost() && !at->unproven && !at->mirror.exists());
  }
  return summary;
}

}  // namespace

std::optional<HostCopy> find_host_copy(const Location& location, Draft& draft) {
  const Answer<std::string> name = location.folder().empty()
                                       ? draft.get(records::kSettingsKey)
                                             .and_then(records::decode_settings)
                                             .map(&ClusterSettings::shm_name)
                                       : read_own_file(location.folder() / Location::kShmNameFile);
  Answer<HostCopy> host = name.and_then(HostCopy::open);
  return host ? std::optional(std::move(*host)) : std::nullopt;
}

// No store is ever told of the odd generation, so nobody else's put can land in it.
Answer<Summary> rebuild_from(HostCopy& host, Draft& draft) {
  const Answer<uint64_t> of_host = host.read_generation();
  const Answer<uint64_t> of_etcd = draft.generation();
  FARLIST_TRY(of_host);
  FARLIST_TRY(of_etcd);
  FARLIST_TRY(draft.check_not_overtaken());
  const uint64_t odd = etcd::generation_for_rebuilding(std::max(*of_host, *of_etcd));
  if (odd >= etcd::kGenerations - 1) return failure("the directory has used up its generations");
  FARLIST_TRY(host.raise_generation(odd + 1));
  FARLIST_TRY(draft.begin_generation(odd));

  Answer<std::vector<Record>> wanted = host.records();
  FARLIST_TRY(wanted);
  std::ranges::sort(*wanted, {}, &Record::key);
  FARLIST_TRY(check_no_strays(draft, *wanted));
  FARLIST_TRY(draft.put(*wanted));
  FARLIST_TRY(draft.begin_generation(odd + 1));
  return summary_of(*wanted);
}

}  // namespace farlist::recovery
