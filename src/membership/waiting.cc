#include "membership/waiting.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "base/decimal.h"
#include "base/wait_until.h"

namespace farlist {
namespace {

constexpr std::string_view kWaitingPrefix = "waiting/";

std::string waiting_key(NodeId node) { return fmt::format("{}{}", kWaitingPrefix, node); }

// An empty one if the record is absent or damaged. Its text ends up on terminals.
Wait decode_wait(const Record& record) {
  const std::vector<std::string> fields = absl::StrSplit(record.value, absl::MaxSplits('\t', 3));
  Wait wait;
  if (fields.size() != 4 || !parse_decimal(fields[0], wait.cluster) ||
      !parse_decimal(fields[1], wait.incarnation)) {
    return {};
  }
  wait.endpoint = fields[2];
  wait.reason = fields[3];
  std::ranges::replace_if(wait.reason, std::not_fn(absl::ascii_isprint), '?');
  return wait;
}

}  // namespace

Answer<void> Wait::put(Store& unheeding, NodeId node) const {
  Answer<Record> record = unheeding.get(waiting_key(node));
  FARLIST_TRY(record);
  record->value = fmt::format("{}\t{}\t{}\t{}", cluster, incarnation, endpoint, reason);
  return unheeding.put_untraced(*record);
}

Seats whereabouts_of(Store& store, const Seats& seats) {
  std::vector<std::string> keys;
  for (const Seat& seat : seats) keys.push_back(waiting_key(seat.node));
  const std::vector<Record> held = store.get_each(keys).value_or(std::vector<Record>());
  Seats moved;
  for (size_t i = 0; i < held.size(); ++i) {
    const Wait wait = decode_wait(held[i]);
    const fabric::Peer& known = seats[i].peer;
    if (wait.incarnation != known.incarnation) continue;
    if (wait.endpoint.empty() || wait.endpoint == known.endpoint) continue;
    moved.emplace_back(seats[i]).peer.endpoint = wait.endpoint;
  }
  return moved;
}

Answer<Waiters> Waiters::survey(Store& store, const Filter& of_interest, Nanos patience) {
  Waiters waiters;
  std::map<NodeId, uint64_t> first_versions;
  Answer<std::vector<Record>> listed;
  const auto is_settled = [&] {
    listed = store.list(kWaitingPrefix);
    if (!listed) return true;
    waiters = {};
    size_t unchanged = 0;
    for (const Record& record : *listed) {
      const Wait wait = decode_wait(record);
      NodeId node = 0;
      if (!parse_decimal(record.key.substr(kWaitingPrefix.size()), node)) continue;
      if (wait.reason.empty() || !of_interest(node, wait)) continue;
      if (first_versions.try_emplace(node, record.version).first->second == record.version) {
        ++unchanged;
      } else {
        waiters.reasons[node] = wait.reason;
      }
    }
    return unchanged == 0;
  };
  std::ignore = wait_until(patience, is_settled, Wait::kPeriod / 5);
  FARLIST_TRY(listed);
  return waiters;
}

std::string Waiters::describe() const {
  constexpr size_t kMostNamed = 8;
  std::vector<std::string> sentences;
  for (const auto& [node, reason] : reasons) {
    if (sentences.size() == kMostNamed) {
      sentences.push_back(fmt::format("{} more wait too", reasons.size() - kMostNamed));
      break;
    }
    sentences.push_back(fmt::format("Node {} has its log, and waits: {}", node, reason));
  }
  return fmt::format("{}", fmt::join(sentences, ". "));
}

}  // namespace farlist
