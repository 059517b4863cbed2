#include "recovery/reports.h"

#include <absl/strings/str_split.h>

#include "base/decimal.h"
#include "directory/records.h"

namespace farlist::recovery {
namespace {

constexpr std::string_view kReportPrefix = "recovery/reports/";
constexpr size_t kPageBytes = size_t{256} << 10;  // Far less than etcd takes in one request.
constexpr size_t kMostPages = 64;

std::string page_key(NodeId node, size_t page) {
  return fmt::format("recovery/pages/{}/{}", node, page);
}

// Versions only rise, so this orders the snapshots of one history.
uint64_t age_of(const Records& snapshot) {
  uint64_t sum = 0;
  for (const auto& [key, record] : snapshot) sum += record.version;
  return sum;
}

fabric::ClusterId cluster_of(const Report& report) {
  const auto record = report.latest.find(std::string(records::kSettingsKey));
  if (record == report.latest.end()) return 0;
  return records::decode_settings(record->second).value_or(ClusterSettings()).cluster_id;
}

}  // namespace

// Each line is a section, a key, a version and a value, with spaces between them.
std::string Report::encode() const {
  std::string text = fmt::format("objects - {:d} -\n", objects);
  const auto add = [&](std::string_view section, const Records& records) {
    for (const auto& [key, record] : records) {
      text += fmt::format("{} {} {} {}\n", section, key, record.version, record.value);
    }
  };
  add("latest", latest);
  add("snapshot", snapshot);
  for (const NodeId node : called) text += fmt::format("called - {} -\n", node);
  for (const uint64_t mark : followed_marks) text += fmt::format("followed - {} -\n", mark);
  for (const auto& [node, mark] : timely_marks) text += fmt::format("timely {} {} -\n", node, mark);
  for (const auto& [node, lease] : own_leases) {
    text += fmt::format("lease - {} {}\n", node, lease.encode());
  }
  for (const auto& [node, at] : own_endpoints) text += fmt::format("at - {} {}\n", node, at);
  return text;
}

Answer<Report> Report::decode(const std::string& text) {
  const auto damaged = failure("a node's report is damaged");
  Report report;
  for (const auto line : absl::StrSplit(text, '\n', absl::SkipEmpty())) {
    const std::vector<std::string> words = absl::StrSplit(line, absl::MaxSplits(' ', 3));
    uint64_t number = 0;
    if (words.size() != 4 || !parse_decimal(words[2], number)) return damaged;
    const std::string& section = words[0];
    if (section == "latest" || section == "snapshot") {
      (section == "latest" ? report.latest : report.snapshot)[words[1]] = {words[1], words[3],
                                                                           number};
    } else if (section == "objects") {
      report.objects = number != 0;
    } else if (section == "called" && number < fabric::kMaxNodes) {
      report.called.insert(number);
    } else if (section == "followed") {
      report.followed_marks.insert(number);
    } else if (NodeId node = 0; section == "timely" && parse_decimal(words[1], node)) {
      report.timely_marks[node] = number;
    } else if (section == "lease" && number < fabric::kMaxNodes) {
      const Answer<LeaseRecord> lease = LeaseRecord::decode({"", words[3], 1});
      FARLIST_TRY(lease);
      report.own_leases[number] = *lease;
    } else if (section == "at" && number < fabric::kMaxNodes) {
      report.own_endpoints[number] = words[3];
    } else {
      return damaged;
    }
  }
  return report;
}

void Report::merge(Report other) {
  objects |= other.objects;
  for (auto& [key, record] : other.latest) {
    if (Record& own = latest[key]; record.version >= own.version) own = std::move(record);
  }
  if (age_of(other.snapshot) > age_of(snapshot)) snapshot = std::move(other.snapshot);
  called.merge(other.called);
  followed_marks.merge(other.followed_marks);
  timely_marks.merge(other.timely_marks);
  own_leases.merge(other.own_leases);
  own_endpoints.merge(other.own_endpoints);
}

Answer<Record> overwrite(Store& store, const std::string& key, const std::string& value) {
  Answer<Record> held = store.get(key).and_then(
      [&](const Record& before) { return store.put(key, value, before.version); });
  if (held && held->value != value) return failure("another process has just written {}", key);
  return held;
}

Answer<void> send_report(Store& store, const Record& request, NodeId from, const Report& report) {
  const std::string text = report.encode();
  size_t pages = 0;
  for (; pages * kPageBytes < text.size(); ++pages) {
    FARLIST_TRY(
        overwrite(store, page_key(from, pages), text.substr(pages * kPageBytes, kPageBytes)));
  }
  FARLIST_TRY(overwrite(store, fmt::format("{}{}", kReportPrefix, from),
                        fmt::format("{} {}", request.value, pages)));
  return {};
}

Answer<void> collect_reports(Store& store, const Record& request, Report& all) {
  const Answer<std::vector<Record>> heads = store.list(kReportPrefix);
  FARLIST_TRY(heads);
  for (const Record& head : *heads) {
    const std::pair<std::string, std::string> words = absl::StrSplit(head.value, ' ');
    if (words.first != request.value) continue;
    NodeId node = 0;
    size_t pages = 0;
    if (!parse_decimal(head.key.substr(kReportPrefix.size()), node) ||
        !parse_decimal(words.second, pages) || pages > kMostPages) {
      return failure("a node's report is damaged");
    }
    if (all.own_leases.contains(node)) continue;
    std::string text;
    for (size_t page = 0; page < pages; ++page) {
      FARLIST_TRY(store.get(page_key(node, page)).map([&](const Record& r) { text += r.value; }));
    }
    Answer<Report> report = Report::decode(text);
    FARLIST_TRY(report);
    if (!all.latest.empty() && !report->latest.empty() && cluster_of(all) != cluster_of(*report)) {
      return failure(
          "node {} is of another cluster than some others that use this name, and each may have "
          "the only copy of its lists. `farlist down --save` saves and ends the one that etcd "
          "holds. If that was never founded, `farlist down --give-up-data` ends it",
          node);
    }
    all.merge(std::move(*report));
  }
  return {};
}

}  // namespace farlist::recovery
