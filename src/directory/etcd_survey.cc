#include "directory/etcd_survey.h"

#include <array>

#include <absl/strings/escaping.h>

#include "base/check.h"
#include "base/thread.h"
#include "directory/etcd_answers.h"
#include "directory/etcd_client.h"
#include "directory/records.h"

namespace farlist {
namespace {

constexpr Nanos kTimeForAMember = 2 * kSecond;
constexpr size_t kLongestSurveyAnswer = size_t{64} << 10;

using Alarms = std::optional<std::set<std::string>>;

// It reads a key of the cluster, since the user may have no right to any other.
Answer<Alarms> ask_member(const std::string& member, const Location& location) {
  Answer<EtcdClient> client = EtcdClient::make({member}, location.etcd_access());
  FARLIST_TRY(client);
  const std::array keys{etcd::Keys{location.etcd_root(), std::string(records::kSettingsKey)}};
  const auto read = [&] {
    return fmt::format(R"({{"success": [{{"request_range": {{"key": "{}"}}}}]}})",
                       absl::Base64Escape(keys[0].root + keys[0].key));
  };
  const auto accept_read = [&](const HttpAnswer& answer) {
    return etcd::decode_transaction(answer, keys, keys).map([](const etcd::Reply&) {});
  };
  FARLIST_TRY(client->call_once({kTimeForAMember, kLongestSurveyAnswer, read, accept_read}));

  Alarms alarms;
  const auto accept_alarms = [&](const HttpAnswer& answer) {
    return etcd::decode_alarms(answer).map([&](auto raised) { alarms = std::move(raised); });
  };
  std::ignore = client->call_once({.timeout = kTimeForAMember,
                                   .most_answer_bytes = kLongestSurveyAnswer,
                                   .body = [] { return R"({"action": "GET"})"; },
                                   .accept = accept_alarms,
                                   .path = "/v3/maintenance/alarm"});
  return alarms;
}

}  // namespace

EtcdStatus survey_etcd(const Location& location) {
  FARLIST_CHECK(location.on_etcd());
  const std::vector<std::string> members = location.etcd_members();
  std::vector<std::future<Answer<Alarms>>> answers;
  answers.reserve(members.size());
  for (const std::string& member : members) {
    answers.push_back(answer_soon([member, location] { return ask_member(member, location); }));
  }
  EtcdStatus status;
  for (size_t i = 0; i < members.size(); ++i) {
    const auto note = [&](const Alarms& alarms) {
      if (alarms && (!status.alarms || status.alarms->empty())) status.alarms = alarms;
    };
    status.members.push_back({members[i], answers[i].get().map(note)});
  }
  return status;
}

}  // namespace farlist
