// A libFuzzer target for all that comes from etcd: HTTP, the JSON in it, and the records in that.
// The first byte chooses the reader. Any input may be refused, but what is accepted must be within
// the limits on which the rest of the program relies.
#include <algorithm>

#include <absl/strings/str_split.h>

#include "base/check.h"
#include "directory/etcd_history.h"
#include "directory/records.h"
#include "mirror/geometry.h"

namespace farlist {
namespace {

void check(const Placement& at) {
  for (const Site site : {at.primary, at.mirror, at.standby}) {
    FARLIST_CHECK(site.node <= Site::kNowhere && site.region < fabric::kMaxRegions);
  }
  FARLIST_CHECK(at.nonce < Placement::kNonces);
  FARLIST_CHECK(records::decode_placement({"", records::encode(at), at.epoch}) == at);
}

void check(const NodeInfo& node) {
  FARLIST_CHECK(node.id < fabric::kMaxNodes && node.regions <= fabric::kMaxRegions);
}

void check(const ClusterSettings& settings) {
  FARLIST_CHECK(records::decode_settings({"", records::encode(settings), 1}) == settings);
  if (settings.wire_version != fabric::kWireVersion) return;
  const Geometry geometry(settings.region_bytes);
  for (const BlockRange& blocks : {geometry.slots(), geometry.pages(), geometry.fans()}) {
    FARLIST_CHECK(blocks.first < blocks.end && blocks.end <= 1 << 16);
    FARLIST_CHECK(blocks.end * blocks.stride <= settings.region_bytes);
  }
}

void fuzz_record(const Record& record) {
  if (const auto at = records::decode_placement(record)) check(*at);
  if (const auto settings = records::decode_settings(record)) check(*settings);
  if (const auto registration = records::decode_registration(record)) check(registration->node);
  FARLIST_CHECK(records::decode_home(record).value_or(0) < kMaxHomes);
}

void fuzz_json(const HttpAnswer& answer) {
  FARLIST_CHECK(etcd::decode_login(answer).value_or("").find('\n') == std::string::npos);
  const etcd::Keys all{"/", "", true};
  if (const auto reply = etcd::decode_transaction(answer, {&all, 1}, {&all, 1})) {
    std::ranges::for_each(reply->reads.at(0), fuzz_record);
    std::ignore = etcd::Sighting::decode(reply->etcd_id, reply->reads.at(0));
  }
  for (std::vector<etcd::Keys> keys; const char* key : {"homes/0", "nodes/0", "homes/0"}) {
    keys.push_back({"/", key});
    const auto reply = etcd::decode_transaction(answer, keys, keys);
    if (!reply) continue;
    FARLIST_CHECK(reply->reads.size() == keys.size());
    for (size_t i = 0; i < keys.size(); ++i) {
      const std::vector<etcd::Stored>& found = reply->reads[i];
      FARLIST_CHECK(found.empty() || (found.size() == 1 && found.front().key == keys[i].key));
      std::ranges::for_each(found, fuzz_record);
    }
  }
}

void fuzz_http(std::string_view input, size_t piece_bytes) {
  constexpr size_t kMostBytes = 20'000;
  for (HttpReader reader(kMostBytes);;) {
    const std::string_view piece = input.substr(0, piece_bytes);
    input.remove_prefix(piece.size());
    const Answer<bool> complete = reader.feed(piece);
    if (!complete) return;
    FARLIST_CHECK(*complete || !piece.empty());
    if (!*complete) continue;
    const HttpAnswer answer = reader.take();
    FARLIST_CHECK(answer.body.size() <= kMostBytes);
    return fuzz_json(answer);
  }
}

// Changes a sound record, which the fuzzer would be slow to find. Each line of the input is a byte
// that chooses a field, and then that field's new text.
void fuzz_fields(const std::string& key, const std::string& sound, std::string_view input) {
  std::vector<std::string> fields = absl::StrSplit(key + "\t" + sound, '\t');
  const std::vector<std::string> lines =
      absl::StrSplit(std::string(input), '\n', absl::SkipEmpty());
  for (const std::string& line : lines) {
    fields[static_cast<uint8_t>(line[0]) % fields.size()] = line.substr(1);
  }
  fuzz_record({fields[0], fmt::format("{}", fmt::join(fields.begin() + 1, fields.end(), "\t")), 1});
}

// High to low: | log of the bytes in a piece of HTTP 4 | reader 4 |
// Several readers put the input inside the beginning of a sound answer, or the whole of one.
void fuzz(uint8_t choice, std::string_view input) {
  const size_t piece_bytes = size_t{1} << (choice >> 4);
  const auto in_answer = [&](std::string_view before, std::string_view after) {
    fuzz_json(
        {200, fmt::format(R"({{"header":{{"cluster_id":"1"}},{}{}{}}})", before, input, after)});
  };
  const auto after_status = [&](std::string_view fields) {
    fuzz_http(fmt::format("HTTP/1.1 200 OK\r\n{}{}", fields, input), piece_bytes);
  };
  switch (choice & 15) {
    case 0:
      return fuzz_http(input, piece_bytes);
    case 1:
      return after_status("");
    case 2:
      return after_status("Content-Length: ");
    case 3:
      return after_status("Transfer-Encoding: chunked\r\n\r\n");
    case 4:
      return fuzz_json({200, std::string(input)});
    case 5:
      return fuzz_json({400, fmt::format(R"({{"error":{}}})", input)});
    case 6:
      return in_answer(R"("token":)", "");
    case 7:
      return in_answer(R"("responses":)", "");
    case 8:
      return in_answer(R"("responses":[{"response_range":{"kvs":)", "}}]");
    case 9:
      return in_answer(
          R"("responses":[{"response_range":{"kvs":[{"key":"L2hvbWVzLzA=",)"  // /homes/0
          R"("version":"1","mod_revision":"1",")",
          R"("}]}}])");
    case 10:
      return in_answer(
          R"("responses":[{"response_range":{"kvs":[{"version":"1","mod_revision":"1","key":)",
          "}]}}]");
    case 11:
      return fuzz_fields("homes/0", records::encode(Placement{1, {0, 1}, {2, 3}, 4, {5, 6}}),
                         input);
    case 12:
      return fuzz_fields("nodes/0", records::encode(Registration{{}, {"host", 1}}), input);
    case 13:
      return fuzz_fields("settings",
                         records::encode(ClusterSettings{.region_bytes = kMinRegionBytes,
                                                         .wire_version = fabric::kWireVersion}),
                         input);
    case 14:
      return in_answer(R"("responses":[{"response_range":{}},{"response_txn":{"responses":)",
                       "}}]");
    default:
      return fuzz_record({"nodes/0", std::string(input), 1});
  }
}

}  // namespace
}  // namespace farlist

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size > 0) farlist::fuzz(data[0], {reinterpret_cast<const char*>(data) + 1, size - 1});
  return 0;
}
