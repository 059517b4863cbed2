#include "node/storage.h"

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "base/log.h"
#include "cluster/removal.h"
#include "cluster/stop_signals.h"
#include "node/vote_folder.h"

namespace farlist {
namespace {

constexpr std::chrono::milliseconds kPauseInDoubt{50};
constexpr uint32_t kTimelinessOffset = fabric::kLedgerBytes;
constexpr uint32_t kElectorateOffset = kTimelinessOffset + sizeof(recovery::Timeliness);
constexpr size_t kElectorateWords =
    (Storage::kLedgerBytes - kElectorateOffset) / sizeof(uint64_t) - fabric::kForebears;

std::unique_ptr<disk::Scribe> dating_marks(std::unique_ptr<disk::Scribe> scribe) {
  scribe->log().date_changes_at(kTimelinessOffset + offsetof(recovery::Timeliness, marked_at));
  return scribe;
}

}  // namespace

Answer<std::unique_ptr<Storage>> Storage::open(const std::string& folder, Venue venue) {
  std::unique_ptr<Storage> storage(new Storage(folder, std::move(venue)));
  auto directory = storage->venue_.location.open_directory(storage->venue_.secret_file);
  FARLIST_TRY(directory);
  storage->directory_ = std::move(*directory);
  Answer<std::unique_ptr<disk::Drive>> drive = disk::open_drive(folder);
  FARLIST_TRY(drive);
  storage->drive_ = std::move(*drive);
  Answer<disk::FoundLog> found = disk::find_log(*storage->drive_);
  if (!found) return failure("cannot use the log in {}: {}", folder, found.error());

  const fabric::ClusterId own = storage->venue_.settings.cluster_id;
  const fabric::ClusterId its = found->anchor ? found->anchor->label.cluster : own;
  if (its != own && Tombstone(storage->venue_.cluster, its).is_there()) {
    storage->discard_log();
  } else {
    storage->evidence_ = {.has_log = found->file != nullptr, .anchor = found->anchor};
    storage->found_file_ = std::move(found->file);
  }
  return storage;
}

std::optional<NodeInfo> Storage::owner() const {
  if (!evidence_.anchor || evidence_.anchor->label.node >= fabric::kMaxNodes) return std::nullopt;
  const disk::Label& label = evidence_.anchor->label;
  return NodeInfo{.id = static_cast<NodeId>(label.node),
                  .machine = label.machine.string(),
                  .endpoint = label.endpoint.string(),
                  .incarnation = label.incarnation,
                  .ledger = label.ledger,
                  .is_durable = true};
}

recovery::Report Storage::remembered() const {
  std::optional<Archive::Found> found = Archive::read(folder_);
  const bool is_own = found && found->incarnation == owner().value_or(NodeInfo()).incarnation;
  return is_own ? std::move(found->memory) : recovery::Report();
}

std::unique_ptr<disk::Scribe> Storage::read_log(fabric::HostGate& gate, fabric::NodeMemory& memory,
                                                recovery::Chronicle& chronicle) {
  FARLIST_CHECK(may_resume() && evidence_.anchor);
  const disk::Anchor& anchor = *evidence_.anchor;
  const disk::Image image{&memory, &gate.ledger()};
  id_ = static_cast<NodeId>(anchor.label.node);
  const Nanos began = monotonic_now();
  Answer<disk::Replay> read = disk::replay(*found_file_, anchor, image);
  if (!read) {
    evidence_.has_bad_group = true;
    damage_ = fmt::format(" ({})", read.error());
    return nullptr;
  }
  log::info("Node {} has read {} MiB of its log in {}.", id_,
            (read->progress.head.position - anchor.first.position) >> 20,
            log::Duration{monotonic_now() - began});
  if (read->has_torn_tail) {
    damage_ = " (its last group is torn or damaged)";
    report(fmt::format("its log had a torn tail, at group {}", read->progress.head.group));
  }
  const auto words_at = [&](uint32_t offset) {
    return gate.ledger().region(0).subspan(offset / sizeof(uint64_t));
  };
  const std::span<const uint64_t> times = words_at(kTimelinessOffset);
  chronicle.note_last_mark({words_at(ledger::kMark)[0]}, {times[0], times[1], times[2]});
  electorate_ = Electorate::decode(words_at(kElectorateOffset).first(kElectorateWords));
  resumer_ = {owner().value_or(NodeInfo()),
              {read->progress.beat},
              read->progress.stamp,
              electorate_,
              venue_.trusts_disk};
  vouching_ = Vouching::in(gate.ledger().region(0));
  if (vouching_.shows_a_reload_before(Vouching::of(gate, process_))) {
    gate.vouch_for(~gate.generation());  // W14. No later load will come to that one.
  }
  return dating_marks(std::make_unique<disk::Scribe>(gate, std::move(found_file_), anchor, image,
                                                     std::move(read->progress)));
}

Answer<void> Storage::await_standing(const Candidate& node,
                                     const std::function<void()>& meanwhile) {
  auto unvouched = venue_.location.open_directory(venue_.secret_file, Heed::kObjections);
  auto ledgers = open_ledgers(venue_.location, venue_.secret_file, venue_.settings);
  FARLIST_TRY(unvouched);
  FARLIST_TRY(ledgers);
  unvouched_ = std::move(*unvouched);
  ledgers_ = std::move(*ledgers);
  Tombstone tombstone(venue_.cluster, venue_.settings.cluster_id);
  for (log::RateLimit limit;; std::this_thread::sleep_for(kPauseInDoubt)) {
    if (StopSignals::pending()) return failure("interrupted");
    meanwhile();
    const Answer<disk::Standing> standing = find_standing(node);
    evidence_.standing = standing.value_or(disk::Standing::kUnknown);
    if (restart() != disk::Restart::kWait) return {};
    if (standing) continue;
    if (tombstone.ends_the_wait()) return failure("{}", standing.error());
    log::warn(limit, "Node {} cannot tell yet that its log is current: {}.", id_, standing.error());
    answer_recover(node);
  }
}

// A state that lacks the node's record, or has an earlier process in it, would cost a good log.
Answer<disk::Standing> Storage::find_standing(const Candidate& node) {
  const Answer<bool> is_ahead = node.chronicle.is_ahead_of(unvouched_->store());
  FARLIST_TRY(is_ahead);
  if (*is_ahead) {
    return failure(
        "etcd lacks records that this node remembers. Give etcd its true disks, or leave the nodes "
        "running and run `farlist recover`");
  }
  return resumer_.find_standing(*unvouched_, *directory_, *ledgers_);
}

// W15. It then votes, since `recover` must void its mark.
void Storage::answer_recover(const Candidate& node) {
  const Answer<void> answered = node.chronicle.report_from_disk([&]() -> Answer<LeaseRecord> {
    const Answer<disk::Standing> standing = resumer_.find_standing_alone(*ledgers_);
    FARLIST_TRY(standing);
    if (*standing != disk::Standing::kCurrent) return failure("its log is out of date");
    if (resumer_.beat == Beat()) return failure("it has never served");
    return end_doubt(node.gate, node.scribe).map([this] { return resumer_.lease(); });
  });
  static log::RateLimit limit;
  if (!answered) log::warn(limit, "Node {} cannot report to `recover`: {}.", id_, answered.error());
}

// Its standing may have come from an old etcd, which now keeps it from enrolling.
Answer<void> Storage::tend_enrolment(const Candidate& node) {
  if (!ledgers_) return {};  // It has started empty.
  answer_recover(node);
  const auto standing = resumer_.settle_hearsay(unvouched_->store(), *ledgers_);
  static log::RateLimit limit;
  if (!standing) {
    log::warn(limit, "Node {} has no lease yet: {}.", id_, standing.error());
  } else if (*standing == disk::Standing::kOutrun) {
    report("it has stopped, since its log is out of date, as its witnesses show");
    return failure("the log in {} is out of date. The node's next process starts empty", folder_);
  }
  return {};
}

Answer<void> Storage::end_doubt(fabric::HostGate& gate, disk::Scribe& scribe) {
  if (gate.is_in_doubt()) {  // The last process had another clock, and its marks are yet the last.
    scribe.log().put_in_ledger(kTimelinessOffset, std::array<uint64_t, 2>{});
  }
  note_vouching(gate, scribe.log());
  FARLIST_TRY(scribe.start());
  gate.end_doubt();
  return {};
}

Answer<void> Storage::await_settings() {
  Tombstone tombstone(venue_.cluster, venue_.settings.cluster_id);
  for (log::RateLimit limit;; std::this_thread::sleep_for(10 * kPauseInDoubt)) {
    if (StopSignals::pending()) return failure("interrupted");
    const Answer<ClusterSettings> held = directory_->required_settings();
    if (held && held->cluster_id == venue_.settings.cluster_id) return {};
    if (held || tombstone.is_there()) return failure("its cluster is gone");
    log::warn(limit, "Waiting: {}.", held.error());
  }
}

Answer<std::unique_ptr<disk::Scribe>> Storage::draft_log(NodeId id, fabric::HostGate& gate,
                                                         fabric::NodeMemory& memory) {
  FARLIST_CHECK(!may_resume());
  id_ = id;
  resumer_ = {};
  ledgers_.reset();
  electorate_ = {};
  vouching_ = {};
  found_file_.reset();
  const std::optional<Registration> held = directory_->registration(id).value_or(std::nullopt);
  const NodeInfo last = held ? held->node : NodeInfo();
  was_named_ = owner() && owner()->incarnation == last.incarnation && !last.ended;
  if (evidence_.has_log || (last.is_durable && !last.is_reservation())) {
    report(fmt::format("it starts empty, since {}{}", explain(restart(), evidence_), damage_));
  }

  const disk::Image image{&memory, &gate.ledger()};
  const disk::Anchor plan = disk::Log::plan(image.shape(), fabric::draw_id());
  auto file = disk::make_draft(*drive_, plan, StopSignals::pending);
  if (!file && !StopSignals::pending() && is_old_log_spare()) {
    discard_log();
    file = disk::make_draft(*drive_, plan, StopSignals::pending);
  }
  if (!file) {
    if (!StopSignals::pending()) report("it cannot make its log: " + file.error());
    return failure("cannot make a log in {}: {}", folder_, file.error());
  }
  return dating_marks(std::make_unique<disk::Scribe>(gate, std::move(*file), plan, image));
}

// No home has been given to this process yet, since its log is backed up until it is christened.
Answer<void> Storage::install_log(const NodeInfo& self, disk::Log& log) {
  const bool keeps = evidence_.has_log && !is_old_log_spare();
  const std::string kept = keeps ? fmt::format("log.old-{:016x}", self.incarnation) : "";
  const disk::Label label = label_of(venue_.settings.cluster_id, self);
  const Answer<void> installed =
      log.christen(label, [&] { return disk::install_draft(*drive_, kept); });
  if (!installed) {
    report("it cannot make its log: " + installed.error());
    return failure("cannot make a log in {}: {}", folder_, installed.error());
  }
  if (keeps) {
    log::warn("The earlier log is now {}/{}. Remove it once you know that no list is missing.",
              folder_, kept);
  }
  return {};
}

// Whether the cluster is known to have all that the old log ever had.
bool Storage::is_old_log_spare() {
  if (!was_named_) return false;
  const Answer<std::vector<Placement>> homes = directory_->placements();
  return homes && std::ranges::all_of(*homes, [&](const Placement& at) {
           return at.primary.exists() && !at.needs(id_);
         });
}

Answer<bool> Storage::watch(disk::Scribe& scribe) {
  if (const Answer<void> sound = scribe.check(); !sound) {
    report("it has stopped, since " + sound.error());
    return failure("the disk of {} is at fault: {}", folder_, sound.error());
  }
  const Nanos busy_for = scribe.log().busy_for();
  const bool is_stalled = busy_for >= disk::Log::kStallsAfter;
  if (is_stalled && stalled_for_ == 0) {
    report("a sync has stalled, and the node answers nothing meanwhile");
  } else if (!is_stalled && stalled_for_ != 0) {
    report(fmt::format("a sync stalled for over {} s, and has ended", stalled_for_ / kSecond));
  } else {
    send_report();
  }
  stalled_for_ = is_stalled ? busy_for : 0;
  return !is_stalled;
}

void Storage::note_vouching(const fabric::Gate& gate, disk::Log& log) {
  const Vouching now = Vouching::of(gate, process_);
  if (std::exchange(vouching_, now) == now) return;
  log.put_in_ledger(Vouching::kOffset, std::array{now.boot, now.generation});
}

void Storage::save_electorate(const Electorate& electorate, disk::Log& log) {
  if (std::exchange(electorate_, electorate) == electorate) return;
  log.put_in_ledger(kElectorateOffset, electorate.encode(kElectorateWords));
}

// Only `recover` makes a revision leap.
void Storage::tend_records(const NodeInfo& record, const recovery::Chronicle& chronicle,
                           disk::Log& log) {
  archive_.keep(*drive_, record.incarnation, chronicle.memory());
  if (std::exchange(timely_until_, chronicle.timely_until()) != chronicle.timely_until()) {
    log.put_in_ledger(kTimelinessOffset + offsetof(recovery::Timeliness, timely_until),
                      std::array{static_cast<uint64_t>(timely_until_),
                                 recovery::Timeliness::digest_of(chronicle.memory())});
  }
  const bool was_rebuilt = record.revision > confirmed_at_ + recovery::kSpareVersions / 2;
  if (was_rebuilt && confirm_record(directory_->store(), record)) confirmed_at_ = record.revision;
}

void Storage::discard_log() {
  const Answer<void> removed =
      archive_.discard(*drive_).and_then([this] { return disk::remove_log(*drive_); });
  if (!removed) log::warn("A log that nobody needs stays: {}.", removed.error());
  if (removed) evidence_ = {};
}

// The directory comes first, since this process's own log may be on the same disk.
void Storage::report(const std::string& trouble) {
  unsent_ = {unix_now(), trouble};
  send_report();
  log::warn("The disk of node {}, at {}: {}.", id_, folder_, trouble);
}

void Storage::send_report() {
  if (unsent_ && unsent_->put(directory_->store(), id_)) unsent_.reset();
}

}  // namespace farlist
