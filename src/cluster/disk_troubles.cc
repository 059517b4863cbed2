#include "cluster/disk_troubles.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "base/decimal.h"

namespace farlist {
namespace {

constexpr std::string_view kDisksPrefix = "disks/";
constexpr size_t kLongestTrouble = 1024;

// It may quote a path, and ends up on terminals and in JSON.
std::string printable(std::string_view text) {
  std::string kept(text.substr(0, kLongestTrouble));
  std::ranges::replace_if(
      kept, [](char letter) { return !absl::ascii_isprint(letter); }, '?');
  return kept;
}

}  // namespace

Answer<void> DiskTrouble::put(Store& store, NodeId node) const {
  Answer<Record> record = store.get(fmt::format("{}{}", kDisksPrefix, node));
  FARLIST_TRY(record);
  record->value = fmt::format("{}\t{}{}", at, printable(text), lacks_room ? "\tfull" : "");
  return store.put_untraced(*record);
}

Answer<std::map<NodeId, DiskTrouble>> DiskTrouble::list(Store& store) {
  const Answer<std::vector<Record>> records = store.list(kDisksPrefix);
  FARLIST_TRY(records);
  std::map<NodeId, DiskTrouble> troubles;
  for (const Record& record : *records) {
    const std::vector<std::string> fields = absl::StrSplit(record.value, '\t');
    NodeId node = 0;
    UnixTime at = 0;
    if (fields.size() >= 2 && parse_decimal(fields[0], at) &&
        parse_decimal(std::string_view(record.key).substr(kDisksPrefix.size()), node)) {
      troubles[node] = {at, printable(fields[1]), fields.size() > 2};
    }
  }
  return troubles;
}

}  // namespace farlist
