#include "directory/etcd_answers.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include "base/decimal.h"
#include "directory/directory.h"

namespace farlist::etcd {
namespace {

using nlohmann::json;

constexpr size_t kMostDepth = 16;              // A transaction's answer has nine levels.
constexpr size_t kMostValues = 8 * kMaxHomes;  // A listing has up to seven for each record.
constexpr size_t kLongestComplaint = 200;

tl::unexpected<std::string> garbled() { return failure("its answer is not in etcd's format"); }

// Whether parsing `text` would make few values, and shallow ones. A value can cost forty times its
// text, and the library has no limits of its own.
bool is_modest(std::string_view text) {
  size_t depth = 0;
  size_t values = 0;
  bool quoted = false;
  for (size_t i = 0; i < text.size() && depth <= kMostDepth && values <= kMostValues; ++i) {
    const char letter = text[i];
    if (letter == '"') {
      quoted = !quoted;
    } else if (quoted) {
      if (letter == '\\') ++i;
    } else if (letter == '[' || letter == '{') {
      ++depth;
      ++values;
    } else if (letter == ']' || letter == '}') {
      --depth;
    } else if (letter == ',') {
      ++values;
    }
  }
  return depth <= kMostDepth && values <= kMostValues;
}

// Null if `object` is no object, or has no such member. Unlike the library's own ways to a member,
// this and the next never throw.
const json& member(const json& object, const char* name) {
  static const json* const null = new json();  // Never destroyed, since threads may outlive main.
  const auto found = object.find(name);
  return found != object.end() ? *found : *null;
}

// The gateway sends bytes in base 64 and numbers as strings, and leaves out what is empty or zero.
std::optional<std::string> text_of(const json& object, const char* name) {
  const json& value = member(object, name);
  if (value.is_null()) return "";
  return value.is_string() ? std::optional(value.get<std::string>()) : std::nullopt;
}

bool decode_bytes(const json& object, const char* name, std::string& bytes) {
  const std::optional<std::string> text = text_of(object, name);
  return text && absl::Base64Unescape(*text, &bytes);
}

Answer<json> parse_body(const HttpAnswer& answer) {
  if (!is_modest(answer.body)) return garbled();
  json reply = json::parse(answer.body, nullptr, /*allow_exceptions=*/false);
  if (answer.status != 200) {
    std::string complaint = text_of(reply, "error").value_or("");
    if (complaint.empty()) complaint = text_of(reply, "message").value_or("");
    if (answer.status == 404) {
      return failure(
          "HTTP status 404; farlist needs etcd's JSON gateway, so set enable-grpc-gateway");
    }
    if (complaint.empty())
      return failure("HTTP status {}, and not in etcd's format", answer.status);
    complaint.resize(std::min(complaint.size(), kLongestComplaint));
    std::ranges::replace_if(complaint, std::not_fn(absl::ascii_isprint), '?');  // It is logged.
    return tl::unexpected(complaint);
  }
  if (!reply.is_object()) return garbled();
  return reply;
}

Answer<json> json_of(const HttpAnswer& answer) {
  Answer<json> reply = parse_body(answer);
  FARLIST_TRY(reply);
  // Otherwise some other service's `{}` would say that every key is absent.
  if (text_of(member(*reply, "header"), "cluster_id").value_or("").empty()) return garbled();
  return reply;
}

Answer<std::vector<Stored>> records_of(const json& range, const Keys& asked) {
  const json& pairs = member(range, "kvs");
  if (!range.is_object() || !(pairs.is_array() || pairs.is_null())) return garbled();
  const std::string wanted = asked.root + asked.key;
  std::vector<Stored> records;
  for (const json& pair : pairs) {
    Stored& record = records.emplace_back();
    if (!decode_bytes(pair, "key", record.key) || !decode_bytes(pair, "value", record.value) ||
        !parse_decimal(text_of(pair, "version").value_or(""), record.version) ||
        !parse_decimal(text_of(pair, "mod_revision").value_or(""), record.revision) ||
        record.version == 0 || record.revision == 0 ||
        !(asked.is_prefix ? record.key.starts_with(wanted) : record.key == wanted)) {
      return garbled();
    }
    record.key.erase(0, asked.root.size());
  }
  std::ranges::sort(records, {}, &Record::key);
  if (std::ranges::adjacent_find(records, {}, &Record::key) != records.end()) return garbled();
  return records;
}

}  // namespace

Answer<void> check_served(const HttpAnswer& answer) {
  return json_of(answer).map([](const json&) {});
}

Answer<std::set<std::string>> decode_alarms(const HttpAnswer& answer) {
  const Answer<json> reply = parse_body(answer);  // That of etcd 3.4 has no header.
  FARLIST_TRY(reply);
  std::set<std::string> kinds;
  for (const json& alarm : member(*reply, "alarms")) {
    const std::string kind = text_of(alarm, "alarm").value_or("");
    if (kind.empty() || !std::ranges::all_of(kind, absl::ascii_isupper)) return garbled();
    kinds.insert(kind);
  }
  return kinds;
}

Answer<std::string> decode_login(const HttpAnswer& answer) {
  const Answer<json> reply = json_of(answer);
  if (!reply && reply.error() == "etcdserver: authentication is not enabled") return "";
  FARLIST_TRY(reply);
  std::string token = text_of(*reply, "token").value_or("");
  if (token.empty() || !std::ranges::all_of(token, absl::ascii_isgraph)) return garbled();
  return token;
}

Answer<Reply> decode_transaction(const HttpAnswer& answer, std::span<const Keys> asked,
                                 std::span<const Keys> otherwise) {
  const Answer<json> parsed = json_of(answer);
  FARLIST_TRY(parsed);
  Reply reply{.succeeded = member(*parsed, "succeeded") == true};
  const std::span<const Keys> keys = reply.succeeded ? asked : otherwise;
  const json& steps = member(*parsed, "responses");
  if (!steps.is_array() || steps.size() != keys.size() ||
      !parse_decimal(text_of(member(*parsed, "header"), "cluster_id").value_or(""),
                     reply.etcd_id)) {
    return garbled();
  }
  for (size_t i = 0; i < keys.size(); ++i) {
    const json& inner = member(member(steps[i], "response_txn"), "responses");
    const json& read = inner.is_array() && !inner.empty() ? inner.back() : steps[i];
    Answer<std::vector<Stored>> found = records_of(member(read, "response_range"), keys[i]);
    FARLIST_TRY(found);
    reply.reads.push_back(std::move(*found));
  }
  return reply;
}

}  // namespace farlist::etcd
