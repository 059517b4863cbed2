#include "directory/etcd_digest.h"

#include <map>

#include "base/decimal.h"

namespace farlist::etcd {
namespace {

std::string first_line(uint64_t generation) { return fmt::format("{}\n", generation); }

std::string_view take_field(std::string_view& text) {
  const std::string_view field = text.substr(0, text.find('\t'));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return field;
}

// Takes what `encode_amendment` has made off the front of `text`.
std::optional<Record> take_record(std::string_view prefix, std::string_view& text) {
  Record record{std::string(prefix).append(take_field(text))};
  size_t size = 0;
  if (!parse_decimal(take_field(text), record.version) || record.version == 0 ||
      !parse_decimal(take_field(text), size) || size >= text.size() || text[size] != '\n') {
    return std::nullopt;
  }
  record.value = text.substr(0, size);
  text.remove_prefix(size + 1);
  return record;
}

}  // namespace

std::string encode_amendment(const Record& record) {
  return fmt::format("{}\t{}\t{}\t{}\n", record.key.substr(record.key.find('/') + 1),
                     record.version, record.value.size(), record.value);
}

// The last line is the first again, so that a digest which is cut short does not pass for whole.
std::string encode_digest(uint64_t generation, std::span<const Stored> records) {
  std::string text = first_line(generation);
  for (const Record& record : records) text += encode_amendment(record);
  return text + first_line(generation);
}

std::optional<std::vector<Record>> decode_digest(std::string_view prefix, uint64_t generation,
                                                 std::span<const Stored> listed) {
  if (listed.empty() || listed.front().key != digest_key(prefix)) return std::nullopt;
  const std::string frame = first_line(generation);
  std::string_view text = listed.front().value;
  if (!text.starts_with(frame)) return std::nullopt;
  std::map<std::string, Record> by_key;
  for (text.remove_prefix(frame.size()); text != frame;) {
    const std::optional<Record> record = take_record(prefix, text);
    if (!record || by_key.size() == kMaxHomes) return std::nullopt;
    by_key[record->key] = *record;
  }
  for (const Record& amendment : listed.subspan(1)) {
    text = amendment.value;
    const std::optional<Record> record = take_record(prefix, text);
    if (!record || digest_key(record->key) != amendment.key) return std::nullopt;
    by_key[record->key] = *record;
  }
  std::vector<Record> records;
  records.reserve(by_key.size());
  for (auto& [key, record] : by_key) records.push_back(std::move(record));
  return records;
}

}  // namespace farlist::etcd
