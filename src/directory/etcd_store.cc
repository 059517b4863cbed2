#include "directory/etcd_store.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <nlohmann/json.hpp>

#include "base/host_port.h"

namespace farlist {
namespace {

using nlohmann::json;

// How long to wait for a member before trying the next. A listing can run to megabytes.
constexpr std::chrono::milliseconds kTimeout{1000};
constexpr std::chrono::milliseconds kListTimeout{3000};

// The gateway sends bytes in base 64 and numbers as strings, and leaves out what is empty or zero.
class EtcdStore final : public Store {
 public:
  EtcdStore(EtcdClient client, std::string root)
      : client_(std::move(client)), root_(std::move(root)) {}

  Answer<Record> get(std::string_view key) override {
    return client_.call("/v3/kv/range", {{"key", encode(key)}}, kTimeout)
        .and_then([&](const json& range) { return only_record(key, range); });
  }

  Answer<std::vector<Record>> list(std::string_view prefix) override {
    std::string end = root_ + std::string(prefix);
    ++end.back();
    const json request = {{"key", encode(prefix)}, {"range_end", absl::Base64Escape(end)}};
    return client_.call("/v3/kv/range", request, kListTimeout).and_then([this](const json& range) {
      return records(range);
    });
  }

  // The transaction is idempotent: if the first try landed, the second only reads.
  Answer<Record> put(std::string_view key, std::string_view value, uint64_t version) override {
    const std::string name = encode(key);
    const json test = {{"key", name}, {"target", "VERSION"}, {"version", std::to_string(version)}};
    const json put = {
        {"request_put", {{"key", name}, {"value", absl::Base64Escape(std::string(value))}}}};
    const json get = {{"request_range", {{"key", name}}}};
    const json request = {{"compare", json::array({test})},
                          {"success", json::array({put, get})},
                          {"failure", json::array({get})}};

    Answer<json> reply = client_.call("/v3/kv/txn", request, kTimeout);
    FARLIST_TRY(reply);
    const json& responses = (*reply)["responses"];
    if (responses.empty() || !responses.back().contains("response_range")) return garbled();
    return only_record(key, responses.back()["response_range"]);
  }

 private:
  static tl::unexpected<std::string> garbled() { return failure("etcd's answer makes no sense"); }

  std::string encode(std::string_view key) const {
    return absl::Base64Escape(root_ + std::string(key));
  }

  Answer<std::vector<Record>> records(const json& range) const {
    std::vector<Record> found;
    if (!range.contains("kvs")) return found;
    for (const json& pair : range["kvs"]) {
      Record& record = found.emplace_back();
      if (!absl::Base64Unescape(pair.value("key", ""), &record.key) ||
          !absl::Base64Unescape(pair.value("value", ""), &record.value) ||
          !absl::SimpleAtoi(pair.value("version", ""), &record.version)) {
        return garbled();
      }
      record.key.erase(0, root_.size());
    }
    return found;
  }

  Answer<Record> only_record(std::string_view key, const json& range) const {
    return records(range).map([&](const std::vector<Record>& found) {
      return found.empty() ? Record{.key = std::string(key)} : found.front();
    });
  }

  EtcdClient client_;
  std::string root_;
};

bool is_member(const std::string& member) {
  const std::optional<HostPort> address = HostPort::parse(member);
  return address && address->port != 0;
}

bool is_name(const std::string& name) {
  return !name.empty() && std::ranges::all_of(name, [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '.' || letter == '_' || letter == '-';
  });
}

}  // namespace

Answer<std::unique_ptr<Store>> open_etcd_store(std::string_view url, const EtcdAccess& access) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(std::string(url.substr(kEtcdScheme.size())), absl::MaxSplits('/', 1));
  const std::vector<std::string> members = absl::StrSplit(parts.first, ',');
  if (!std::ranges::all_of(members, is_member) || !is_name(parts.second)) {
    return failure("{} is not of the form etcd://HOST:PORT[,HOST:PORT...]/NAME", url);
  }
  Answer<EtcdClient> client = EtcdClient::make(members, access);
  FARLIST_TRY(client);
  return std::make_unique<EtcdStore>(std::move(*client), fmt::format("/farlist/{}/", parts.second));
}

}  // namespace farlist
