#include "directory/etcd_survey.h"

#include <array>

#include <absl/strings/escaping.h>

#include "base/check.h"
#include "base/thread.h"
#include "directory/etcd_answers.h"
#include "directory/etcd_client.h"
#include "directory/etcd_history.h"

namespace farlist {
namespace {

constexpr Nanos kTimeForAMember = 2 * kSecond;
constexpr size_t kLongestSurveyAnswer = size_t{64} << 10;

using Alarms = std::optional<std::set<std::string>>;

struct Surveyed {
  EtcdClient client;
  etcd::Sighting head;
  Alarms alarms;
};

// Only of the cluster, since the user may have no right to any other key.
Answer<etcd::Reply> read_one_key(EtcdClient& client, const Location& location,
                                 std::string_view key) {
  const std::array keys{etcd::Keys{location.etcd_root(), std::string(key)}};
  const auto read = [&] {
    return fmt::format(R"({{"success": [{{"request_range": {{"key": "{}"}}}}]}})",
                       absl::Base64Escape(keys[0].root + keys[0].key));
  };
  Answer<etcd::Reply> reply;
  const auto accept = [&](const HttpAnswer& answer) {
    reply = etcd::decode_transaction(answer, keys, keys);
    return reply.map([](const etcd::Reply&) {});
  };
  FARLIST_TRY(client.call_once({kTimeForAMember, kLongestSurveyAnswer, read, accept}));
  return reply;
}

Answer<Surveyed> ask_member(const std::string& member, const Location& location) {
  Answer<EtcdClient> client = EtcdClient::make({member}, location.etcd_access());
  FARLIST_TRY(client);
  const Answer<etcd::Sighting> head =
      read_one_key(*client, location, etcd::kHeadKey).and_then([](const etcd::Reply& reply) {
        return etcd::Sighting::decode(reply.etcd_id, reply.reads.front());
      });
  FARLIST_TRY(head);

  Alarms alarms;
  const auto accept_alarms = [&](const HttpAnswer& answer) {
    return etcd::decode_alarms(answer).map([&](auto raised) { alarms = std::move(raised); });
  };
  std::ignore = client->call_once({.timeout = kTimeForAMember,
                                   .most_answer_bytes = kLongestSurveyAnswer,
                                   .body = [] { return R"({"action": "GET"})"; },
                                   .accept = accept_alarms,
                                   .path = "/v3/maintenance/alarm"});
  return Surveyed{std::move(*client), *head, std::move(alarms)};
}

// A member that has parted from the others answers too (etcd_history.h). One that has not can only
// have been asked before the latest write, and has it by now.
Answer<void> check_not_parted(Surveyed& member, const etcd::Sighting& best,
                              const Location& location) {
  const auto parted = failure("it has parted from the others, as with an empty or old disk");
  if (member.head.etcd_id != best.etcd_id) return parted;
  if (best.is_empty() || member.head.head() == best.head()) return {};
  const Answer<etcd::Reply> reply =
      read_one_key(member.client, location, etcd::trace_key(best.trace));
  FARLIST_TRY(reply);
  const std::vector<etcd::Stored>& trace = reply->reads.front();
  if (trace.empty() || trace.front().value < etcd::trace_value(best.count)) return parted;
  return {};
}

}  // namespace

EtcdStatus survey_etcd(const Location& location) {
  FARLIST_CHECK(location.on_etcd());
  const std::vector<std::string> members = location.etcd_members();
  std::vector<std::future<Answer<Surveyed>>> asked;
  asked.reserve(members.size());
  for (const std::string& member : members) {
    asked.push_back(answer_soon([member, location] { return ask_member(member, location); }));
  }
  std::vector<Answer<Surveyed>> answers;
  std::vector<etcd::Sighting> heads;
  for (std::future<Answer<Surveyed>>& one : asked) {
    if (answers.emplace_back(one.get())) heads.push_back(answers.back()->head);
  }
  const size_t best = etcd::choose(heads, heads.size()).value_or(0);
  EtcdStatus status;
  for (size_t i = 0; i < members.size(); ++i) {
    const auto judge = [&](Surveyed& member) -> Answer<void> {
      FARLIST_TRY(check_not_parted(member, heads[best], location));
      if (member.alarms && (!status.alarms || status.alarms->empty()))
        status.alarms = member.alarms;
      return {};
    };
    status.members.push_back({members[i], answers[i].and_then(judge)});
  }
  return status;
}

}  // namespace farlist
