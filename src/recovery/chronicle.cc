#include "recovery/chronicle.h"

#include <algorithm>
#include <atomic>

#include "base/log.h"
#include "base/random.h"
#include "directory/rebased_store.h"
#include "directory/records.h"
#include "mirror/roll_call.h"
#include "mirror/tuning.h"

namespace farlist::recovery {
namespace {

constexpr Nanos kShortestPause = 15 * kMillisecond;
// So a chronicler reads at most a thousand records a second of each kind.
constexpr Nanos kPausePerRecord = kMillisecond;
// The pauses between snapshots double while nothing changes. They stay short while a node is being
// called, since its homes may then go on alone at any time.
constexpr Nanos kSnapshotPauseInTrouble = 2 * kSecond;
constexpr Nanos kLongestSnapshotPause = 64 * kSecond;
// Between two looks for a request of `recover`, while the directory seems sound.
constexpr Nanos kRequestPause = 900 * kMillisecond;
// A node that is not being called stays present for a call longer than this.
constexpr Nanos kTimeWithoutAbsence = (RollCall::kCallsUntilAbsent / 2 - 1) * RollCall::kCallPeriod;

Nanos pause_after(const Records& records) {
  return static_cast<Nanos>(records.size()) * kPausePerRecord;
}

}  // namespace

bool is_being_called(const NodeInfo& node) {
  return node.missed_calls >= RollCall::kCallsUntilAbsent / 2;
}

uint64_t Timeliness::digest_of(const Report& memory) {
  uint64_t digest = 1;
  for (const auto& [key, record] : memory.snapshot) digest = mix(digest + record.version);
  for (const NodeId node : memory.called) digest = mix(~digest + node);
  return digest;
}

Nanos Chronicle::pause() {
  return pause_ = std::clamp(2 * pause_, kShortestPause, RollCall::kAnswerPeriod);
}

void Chronicle::note_mark(std::span<uint64_t> ledger) {
  mark_.word = std::atomic_ref(ledger[ledger::kMark / kWordBytes]).load();
  mark_noted_at_ = monotonic_now();
  if (mark_noted_at_ < timely_until_) memory_.timely_marks[self_] = mark_.word;
}

void Chronicle::keep(ClusterDirectory& directory, const Answer<NodeInfo>& record,
                     const LeaseRecord& lease) {
  Store& store = directory.store();
  if (record && is_being_called(*record)) memory_.called.insert(self_);  // It is about to answer.
  if (record) std::ignore = read(store, *record);
  // A process without a beat may have joined an old state, of which it must tell nothing.
  if (lease.beat == Beat()) return;
  const bool seems_sound = store.condition() == Store::Condition::kSound;
  if (seems_sound && !(record && is_asked_in(store))) return;
  static log::RateLimit limit;
  if (const Answer<void> sent = report_if_asked(store.condition(), lease); !sent) {
    log::warn(limit, "Node {} could not look for a request of `recover`: {}.", self_, sent.error());
  }
}

// To find the request there shows that this node believes the state which `recover` has before it.
bool Chronicle::is_asked_in(Store& heeding) {
  if (monotonic_now() < looked_for_request_at_ + kRequestPause) return false;
  looked_for_request_at_ = monotonic_now();
  const Answer<Record> request = heeding.get(kRequestKey);
  return request && is_due(*request);
}

Answer<void> Chronicle::read(Store& store, const NodeInfo& self) {
  const std::array keys{std::string(kCouncilKey), std::string(records::kSettingsKey),
                        records::node_key(self_)};
  const auto own = memory_.latest.find(keys.back());
  const bool has_changed = own == memory_.latest.end() || own->second.version != self.revision;
  if (monotonic_now() < read_at_ && !has_changed) return {};
  const Answer<std::vector<Record>> held = store.get_each(keys);
  if (!held && !memory_.snapshot.empty() && store.condition() == Store::Condition::kSound) {
    FARLIST_TRY(follow_unheard(store));
  } else {
    unheard_.clear();
  }
  FARLIST_TRY(held);
  const Answer<Council> council = Council::decode(held->front());
  FARLIST_TRY(council);
  for (const Record& record : *held) memory_.latest[record.key] = record;
  if (self_ < Council::kSeats || includes(council->members(), self.ledger)) {
    FARLIST_TRY(read_all(store));
    read_at_ = monotonic_now() + pause_after(memory_.latest);
  } else {  // There are at least so many nodes.
    read_at_ = monotonic_now() + tuning::following_period(self_);
    memory_.snapshot.clear();
    memory_.called.clear();
  }
  return {};
}

// Hearings raise the mark even while too few seats answer for any to succeed. This needs none.
Answer<void> Chronicle::follow_unheard(Store& store) {
  if (!mark_.is_in(store).value_or(false)) return {};
  const Answer<std::vector<Record>> nodes = store.list(records::kNodePrefix);
  FARLIST_TRY(nodes);
  FARLIST_TRY(note_calls(*nodes, unheard_.empty() ? memory_.latest : unheard_));
  for (const Record& record : *nodes) unheard_[record.key] = record;
  note_followed();
  read_at_ = monotonic_now() + pause_after(memory_.latest);
  return {};
}

void Chronicle::note_followed() {
  memory_.followed_marks = {mark_.word};
  timely_until_ = mark_noted_at_ + kTimeWithoutAbsence;
}

// The leases come second, since it is their hearing that makes the nodes' records count.
Answer<void> Chronicle::read_all(Store& store) {
  const Answer<std::vector<Record>> nodes = store.list(records::kNodePrefix);
  FARLIST_TRY(nodes);
  Answer<std::set<NodeId>> called = note_calls(*nodes, memory_.latest);
  FARLIST_TRY(called);
  const Answer<std::vector<Record>> leases = store.list(records::kLeasePrefix);
  if (leases || (store.condition() == Store::Condition::kSound && mark_.is_in(store) == true)) {
    note_followed();
  }
  FARLIST_TRY(leases);
  for (const Record& record : *nodes) {
    const auto then = memory_.snapshot.find(record.key);
    if (then == memory_.snapshot.end() || then->second != record) snapshot_pause_ = 0;
    memory_.latest[record.key] = record;
  }
  for (const Record& record : *leases) {
    if (LeaseRecord::decode(record)) memory_.latest[record.key] = record;
  }
  if (!called->empty()) snapshot_pause_ = std::min(snapshot_pause_, kSnapshotPauseInTrouble);
  const Nanos pause = std::max(snapshot_pause_, pause_after(memory_.snapshot));
  if (monotonic_now() < snapshot_taken_at_ + pause) return {};
  FARLIST_TRY(take_snapshot(store, *nodes));
  memory_.called = std::move(*called);
  return {};
}

// Remembers the nodes that may have been absent since the reading `before`, or may be so before the
// next. Gives the latter.
Answer<std::set<NodeId>> Chronicle::note_calls(const std::vector<Record>& nodes,
                                               const Records& before) {
  std::set<NodeId> called;
  for (const Record& record : nodes) {
    const Answer<Registration> one = records::decode_registration(record);
    FARLIST_TRY(one);
    if (is_being_called(one->node) && !one->node.ended) called.insert(one->node.id);
    const auto last = before.find(record.key);
    const uint64_t puts = last == before.end() ? 0 : record.version - last->second.version;
    const bool was_rebuilt = puts > kSpareVersions / 2;
    if (puts > RollCall::kCallsUntilAbsent / 2 && !was_rebuilt) memory_.called.insert(one->node.id);
  }
  memory_.called.insert(called.begin(), called.end());
  return called;
}

Answer<void> Chronicle::take_snapshot(Store& store, const std::vector<Record>& nodes) {
  const Answer<std::vector<Record>> homes = store.list(records::kHomePrefix);
  FARLIST_TRY(homes);
  Records snapshot;
  for (const Record& record : nodes) snapshot[record.key] = record;
  for (const Record& record : *homes) {
    FARLIST_TRY(records::decode_home(record));
    FARLIST_TRY(records::decode_placement(record));
    snapshot[record.key] = record;
  }
  if (snapshot != memory_.snapshot) snapshot_pause_ = 0;
  memory_.snapshot = std::move(snapshot);
  snapshot_taken_at_ = monotonic_now();
  snapshot_pause_ = std::clamp(2 * snapshot_pause_, kSecond / 2, kLongestSnapshotPause);
  return {};
}

Answer<void> Chronicle::report_if_asked(Store::Condition condition, const LeaseRecord& lease) {
  const Answer<Record> request = unheeding_->get(kRequestKey);
  FARLIST_TRY(request);
  if (!is_due(*request)) return {};
  return answer(*request, condition == Store::Condition::kGoneBack, lease);
}

// These two records need no hearing, which nodes that are in doubt could not give.
Answer<bool> Chronicle::is_ahead_of(Store& store) const {
  const std::array keys{std::string(records::kSettingsKey), records::node_key(self_)};
  return store.get_each(keys).map([this](const std::vector<Record>& held) {
    return std::ranges::any_of(held, [this](const Record& record) { return is_older(record); });
  });
}

bool Chronicle::is_older(const Record& held) const {
  const auto remembered = memory_.latest.find(held.key);
  return remembered != memory_.latest.end() && held.version < remembered->second.version;
}

// Unless etcd lacks the council that this node remembers, that council objects to an old state.
Answer<void> Chronicle::report_from_disk(const std::string& endpoint,
                                         const std::function<Answer<LeaseRecord>()>& prove) {
  const std::array keys{std::string(kRequestKey), std::string(kCouncilKey),
                        std::string(records::kSettingsKey), records::node_key(self_)};
  const Answer<std::vector<Record>> held = unheeding_->get_each(keys);
  FARLIST_TRY(held);
  if (!is_due(held->front())) return {};
  const Answer<LeaseRecord> lease = prove();
  FARLIST_TRY(lease);
  endpoint_ = endpoint;
  const auto has_gone_back = [this](const Record& one) { return is_older(without_base(one)); };
  return answer(held->front(), std::ranges::any_of(*held, has_gone_back), *lease);
}

Answer<void> Chronicle::answer(const Record& request, bool objects, const LeaseRecord& lease) {
  Report report = memory_;
  report.objects = objects;
  report.own_leases[self_] = lease;
  if (!endpoint_.empty()) report.own_endpoints[self_] = endpoint_;
  FARLIST_TRY(send_report(*unheeding_, request, self_, report));
  answered_ = request;
  log::info("Node {} has told `recover` what it remembers of the directory.", self_);
  return {};
}

}  // namespace farlist::recovery
