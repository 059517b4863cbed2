#include "node/storage.h"

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "base/files.h"
#include "base/log.h"
#include "cluster/removal.h"
#include "cluster/stop_signals.h"
#include "directory/council.h"
#include "directory/etcd_store.h"
#include "node/log_owner.h"
#include "node/vote_folder.h"

namespace farlist {
namespace {

constexpr std::chrono::milliseconds kPauseInDoubt{50};
// W14. A log that is in doubt takes no group, which could make an old one pass for current.
constexpr const char* kReloadFile = "reloaded";
constexpr uint32_t kTimelinessOffset = fabric::kLedgerBytes;
constexpr uint32_t kElectorateOffset = kTimelinessOffset + sizeof(recovery::Timeliness);
constexpr size_t kElectorateWords =
    (Storage::kLedgerBytes - kElectorateOffset) / sizeof(uint64_t) - fabric::kForebears;

std::unique_ptr<disk::Scribe> dating_marks(std::unique_ptr<disk::Scribe> scribe) {
  scribe->log().date_changes_at(kTimelinessOffset + offsetof(recovery::Timeliness, marked_at));
  return scribe;
}

std::string how_to_find(const disk::Label& label) {
  const std::string url = label.url.string();
  return url.empty() ? "Check --cluster" : "It was last started with --cluster " + url;
}

tl::unexpected<std::string> refuse_other_cluster(const std::string& folder,
                                                 const disk::Label& label) {
  return failure(
      "the log in {} is of another cluster, which was not shut down here, and may need it. {}. If "
      "that is right, and etcd was lost or restored, see `farlist recover --help`. Nothing "
      "changed. "
      "Only if that cluster's lists are no longer wanted, remove the folder",
      folder, how_to_find(label));
}

tl::unexpected<std::string> refuse_unreadable(const std::string& folder, const std::string& why) {
  return failure(
      "cannot use the log in {}: {}. Nothing changed. If that lasts, and `farlist status` shows "
      "that no home needs this node, give it an empty folder",
      folder, why);
}

}  // namespace

Answer<void> Storage::check_name(const std::string& folder, const std::string& cluster) {
  const std::optional<disk::Anchor> anchor =
      disk::open_to_read(std::filesystem::path(folder) / disk::kLogName)
          .and_then([](const std::unique_ptr<disk::File>& log) { return read_anchor(*log); })
          .value_or(std::nullopt);  // `open` tells of any trouble.
  if (!anchor || !other_name_in(anchor->label, cluster)) return {};
  if (!is_shut_down(anchor->label, cluster)) return refuse_other_cluster(folder, anchor->label);
  const auto drive = disk::open_drive(folder);
  FARLIST_TRY(drive);
  return Archive().discard(**drive).and_then([&] { return disk::remove_log(**drive); });
}

Answer<std::unique_ptr<Storage>> Storage::open(const std::string& folder, Venue venue) {
  auto directory = venue.location.open_directory(venue.secret_file);
  auto unvouched = venue.location.open_directory(venue.secret_file, Heed::kObjections);
  auto ledgers = open_ledgers(venue.location, venue.secret_file, venue.settings);
  FARLIST_TRY(directory);
  FARLIST_TRY(unvouched);
  FARLIST_TRY(ledgers);
  std::unique_ptr<Storage> storage(new Storage(folder, std::move(venue)));
  storage->directory_ = std::move(*directory);
  storage->unvouched_ = std::move(*unvouched);
  storage->ledgers_ = std::move(*ledgers);
  return storage->find_log().map([&] { return std::move(storage); });
}

Storage::~Storage() {
  if (draft_) std::ignore = drive_->remove(disk::kDraftName);
}

Answer<void> Storage::find_log() {
  // This comes first, so that a change in between is noticed.
  const Answer<disk::Place> place = disk::Place::of(path_of(disk::kLogName));
  Answer<std::unique_ptr<disk::Drive>> drive = disk::open_drive(folder_);
  FARLIST_TRY(drive);
  FARLIST_TRY(place);
  place_ = *place;
  drive_ = std::move(*drive);
  Answer<disk::FoundLog> found = disk::find_log(*drive_);
  if (!found) return refuse_unreadable(folder_, found.error());
  evidence_ = {.has_log = found->file != nullptr, .anchor = found->anchor};
  found_file_ = std::move(found->file);
  has_reload_file_ = access(path_of(kReloadFile).c_str(), F_OK) == 0;

  const fabric::ClusterId own = venue_.settings.cluster_id;
  const std::optional<Archive::Found> archived = Archive::read(folder_);
  const Answer<std::optional<ClusterSettings>> held = directory_->settings();
  FARLIST_TRY(held);
  remembers_founding_ =
      archived && archived->settings.cluster_id == own && archived->settings.bootstrapped;
  may_be_founded_ = remembers_founding_ || venue_.settings.bootstrapped || !held->has_value();
  const disk::Label label = evidence_.anchor.value_or(disk::Anchor()).label;
  if (evidence_.anchor && label.cluster != own) {
    if (!is_shut_down(label, venue_.cluster)) return refuse_other_cluster(folder_, label);
    discard_log();
    found_file_.reset();
  }
  const std::optional<NodeInfo> node = owner();
  if (!node) return {};
  id_ = node->id;
  wait_ = {own, node->incarnation};
  return Bulletin::open(venue_.location, id_).map([this](std::unique_ptr<Bulletin> opened) {
    bulletin_ = std::move(opened);
  });
}

std::optional<NodeInfo> Storage::owner() const {
  return evidence_.anchor ? owner_of(evidence_.anchor->label) : std::nullopt;
}

// A URL that does not fit is left out, since a part of it would name another cluster.
disk::Label Storage::label_for(const NodeInfo& self) const {
  disk::Label label = label_of(venue_.settings.cluster_id, self);
  if (venue_.cluster.starts_with(kEtcdScheme) &&
      venue_.cluster.size() <= label.url.letters.size()) {
    label.url = disk::Label::Text::of(venue_.cluster);
  }
  return label;
}

// Before the founding no log has anything to lose (R19).
Answer<void> Storage::apply_as(disk::Applicant applicant) {
  applicant_ = std::move(applicant);
  for (log::RateLimit limit; is_refused(restart());
       std::this_thread::sleep_for(4 * kPauseInDoubt)) {
    const disk::Label label = evidence_.anchor.value_or(disk::Anchor()).label;
    if (restart() == disk::Restart::kRefuseAnotherCluster)
      return refuse_other_cluster(folder_, label);
    FARLIST_TRY(check_may_wait());
    const Answer<bool> is_let_go =
        may_be_founded_ ? has_let_go(*directory_, *ledgers_, owner().value_or(NodeInfo())) : true;
    evidence_.is_let_go = is_let_go.value_or(false);
    if (evidence_.is_let_go) break;
    tell_wait(right_options());
    const std::string why =
        fmt::format("{}. Only to make it another node, run `farlist retire --node {}` first",
                    wait_.reason, id_);
    if (is_let_go && !names_another_node()) {
      report("it does not start, since " + wait_.reason);
      return failure("the options do not fit {}: {}. Nothing changed", folder_, why);
    }
    log::warn(limit, "Waiting, since the options do not fit {}: {}.", folder_, why);
  }
  return {};
}

// As a clause about "its log".
std::string Storage::right_options() const {
  const disk::Anchor anchor = evidence_.anchor.value_or(disk::Anchor());
  const disk::Label& label = anchor.label;
  std::string options;
  if (label.machine != disk::Label::Text::of(applicant_.machine)) {
    options += " --machine " + label.machine.string();
  }
  if (label.node != applicant_.node.value_or(label.node)) {
    options += fmt::format(" --id {}", label.node);
  }
  if (const uint64_t bytes = anchor.shape.regions * anchor.shape.region_bytes;
      anchor.shape != applicant_.shape) {
    options += bytes == kMinRegionBytes
                   ? " --witness"
                   : fmt::format(" --memory-mib {}, and without --witness", anchor.shape.mib());
  }
  return fmt::format("{}. To resume from that, start it with{}", explain(restart(), evidence_),
                     options);
}

// Whether the options are those of a node that the directory has, and the log is of another.
bool Storage::names_another_node() {
  if (restart() != disk::Restart::kRefuseAnotherNode) return false;
  const Answer<std::vector<Registration>> all = directory_->registrations();
  return !all || std::ranges::any_of(*all, [this](const Registration& one) {
    return one.node.id != id_ && one.node.machine == applicant_.machine &&
           one.node.id == applicant_.node.value_or(one.node.id);
  });
}

Answer<void> Storage::check_may_wait() {
  if (StopSignals::pending()) return failure("interrupted");
  return place_.check().and_then([this] { return draft_ ? draft_->check() : Answer<void>(); });
}

void Storage::tell_wait(std::string reason) {
  wait_.reason = may_be_founded_ ? std::move(reason) : "";
  if (bulletin_) bulletin_->post(wait_);
}

recovery::Report Storage::remembered() const {
  std::optional<Archive::Found> found = Archive::read(folder_);
  const bool is_own = found && found->incarnation == owner().value_or(NodeInfo()).incarnation;
  return is_own ? std::move(found->memory) : recovery::Report();
}

Answer<std::unique_ptr<disk::Scribe>> Storage::read_log(fabric::HostGate& gate,
                                                        fabric::NodeMemory& memory,
                                                        recovery::Chronicle& chronicle) {
  FARLIST_CHECK(may_resume() && evidence_.anchor);
  const disk::Anchor& anchor = *evidence_.anchor;
  const disk::Image image{&memory, &gate.ledger()};
  tell_wait("it is reading that");
  const Nanos began = monotonic_now();
  auto read = disk::replay(*found_file_, anchor, image);
  if (!read && !read.error().is_damaged) {
    tell_wait(read.error().text);
    report("it does not start, since " + read.error().text);
    return refuse_unreadable(folder_, read.error().text);
  }
  if (!read) {
    evidence_.has_bad_group = true;
    damage_ = fmt::format(" ({})", read.error().text);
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
              venue_.trusts_disk,
              [this](const Seats& seats) { return whereabouts_of(unvouched_->store(), seats); }};
  signature_ = Signature(id_, gate.ledger().region(0));
  vouching_ = Vouching::in(gate.ledger().region(0));
  if (has_reload_file_ || vouching_.shows_a_reload_before(Vouching::of(gate, process_))) {
    gate.vouch_for(~gate.generation());  // W14. No later load will come to that one.
  }
  return dating_marks(std::make_unique<disk::Scribe>(gate, std::move(found_file_), anchor, image,
                                                     std::move(read->progress)));
}

Answer<void> Storage::await_standing(const Candidate& node,
                                     const std::function<void()>& meanwhile) {
  Tombstone tombstone(venue_.cluster, venue_.settings.cluster_id);
  for (log::RateLimit limit;; std::this_thread::sleep_for(kPauseInDoubt)) {
    FARLIST_TRY(check_may_wait());
    meanwhile();
    const Answer<disk::Standing> standing = find_standing(node);
    evidence_.standing = standing.value_or(disk::Standing::kUnknown);
    if (restart() != disk::Restart::kWait) break;
    if (standing) continue;
    if (tombstone.ends_the_wait()) return failure("{}", standing.error());
    log::warn(limit, "Node {} cannot tell yet that its log is current: {}.", id_, standing.error());
    answer_recover(node);
    tell_wait(reason_to_wait(standing.error()));
  }
  if (!may_resume()) wait_.endpoint.clear();
  tell_wait("");
  if (may_resume()) bulletin_.reset();
  return {};
}

// Once `recover` has asked, the witnesses' word says more than that etcd is behind.
std::string Storage::reason_to_wait(const std::string& obstacle) const {
  if (standing_alone_ == disk::Standing::kOutrun) return "";
  return standing_alone_ ? obstacle
                         : "it cannot report to `recover`, since " + standing_alone_.error();
}

// A state that lacks the node's record, or has an earlier process in it, would cost a good log.
Answer<disk::Standing> Storage::find_standing(const Candidate& node) {
  may_be_here_ = failure("etcd has not answered");
  const Answer<bool> is_ahead = node.chronicle.is_ahead_of(unvouched_->store());
  FARLIST_TRY(is_ahead);
  const disk::Label label = evidence_.anchor.value_or(disk::Anchor()).label;
  Answer<disk::Standing> standing = failure(
      "etcd lacks records that this node remembers. {}Give etcd its true disks, or leave the nodes "
      "running and run `farlist recover`",
      label.url == label_for(node.self).url ? "" : how_to_find(label) + ". ");
  std::string former = label.endpoint.string();
  if (!*is_ahead) {
    if (!standing_alone_) standing_alone_ = disk::Standing::kUnknown;
    standing = resumer_.find_standing(*unvouched_, *directory_, *ledgers_);
    if (standing && *standing > disk::Standing::kCurrent) return standing;
    const Answer<NodeInfo> record = unvouched_->node(id_);
    if (record) former = record->endpoint;
  }
  may_be_here_ = signature_.check_move(node.self, former, *ledgers_);  // W18
  wait_.endpoint = may_be_here_ ? node.self.endpoint : "";
  FARLIST_TRY(may_be_here_);
  if (former == node.self.endpoint) return standing;
  if (!standing) {
    return failure("{}. It was at {}, so check too that {} is meant", standing.error(), former,
                   node.self.endpoint);
  }
  log::warn("Node {} moves from {} to {}.", id_, former, node.self.endpoint);
  return standing;
}

// W15. It then votes, since `recover` must void its mark.
void Storage::answer_recover(const Candidate& node) {
  const auto prove = [&]() -> Answer<LeaseRecord> {
    FARLIST_TRY(may_be_here_);
    standing_alone_ = resumer_.find_standing_alone(*ledgers_);
    FARLIST_TRY(standing_alone_);
    if (*standing_alone_ != disk::Standing::kCurrent) return failure("its log is out of date");
    if (resumer_.beat == Beat()) return failure("it has never served");
    return end_doubt(node.self, node.gate, node.scribe).map([this] { return resumer_.lease(); });
  };
  const Answer<void> answered = node.chronicle.report_from_disk(node.self.endpoint, prove);
  static log::RateLimit limit;
  if (!answered) log::warn(limit, "Node {} cannot report to `recover`: {}.", id_, answered.error());
}

// Its standing may have come from an old etcd, which now keeps it from enrolling.
Answer<void> Storage::tend_enrolment(const Candidate& node) {
  if (resumer_.self.incarnation == 0) return {};  // It has started empty.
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

Answer<void> Storage::end_doubt(const NodeInfo& self, fabric::HostGate& gate,
                                disk::Scribe& scribe) {
  if (gate.is_in_doubt()) FARLIST_TRY(scribe.log().relabel(label_for(self)));
  if (gate.is_in_doubt()) {  // The last process had another clock, and its marks are yet the last.
    scribe.log().put_in_ledger(kTimelinessOffset, std::array<uint64_t, 2>{});
  }
  {
    const std::scoped_lock lock(vouching_mutex_);
    written_log_ = &scribe.log();
  }
  note_vouching(gate);  // Before the first group.
  FARLIST_TRY(scribe.start(place_));
  gate.end_doubt();
  return {};
}

Answer<void> Storage::await_settings() {
  const bool is_whole = restart() == disk::Restart::kEmptyForOtherMemory && !evidence_.is_let_go;
  tell_wait(is_whole ? right_options() : "");
  Tombstone tombstone(venue_.cluster, venue_.settings.cluster_id);
  for (log::RateLimit limit;; std::this_thread::sleep_for(10 * kPauseInDoubt)) {
    FARLIST_TRY(check_may_wait());
    Answer<ClusterSettings> held = directory_->required_settings();
    if (held && held->cluster_id == venue_.settings.cluster_id) {
      if (held->bootstrapped || !remembers_founding_) return {};
      held = failure("etcd is as it was before the founding. Run `farlist recover`");
    }
    if (held || tombstone.is_there()) return failure("its cluster is gone");
    log::warn(limit, "Waiting: {}.", held.error());
  }
}

std::optional<NodeId> Storage::id_to_keep(const std::string& endpoint) {
  if (!owner() || evidence_.is_let_go) return std::nullopt;
  const Answer<NodeInfo> record = directory_->node(id_);
  const bool is_a_copy = record && record->endpoint != endpoint && is_serving(*record, *ledgers_);
  return is_a_copy ? std::nullopt : std::optional(id_);
}

// Without the council a new node would be of no use, and would stay behind as a dead one.
Answer<void> Storage::await_council() {
  const auto may_be_this = [this](const Registration& one) {
    return one.node.machine == applicant_.machine && !one.node.ended;
  };
  if (evidence_.has_log || !venue_.settings.bootstrapped) return {};
  for (log::RateLimit limit;; std::this_thread::sleep_for(10 * kPauseInDoubt)) {
    FARLIST_TRY(check_may_wait());
    const Answer<std::vector<Registration>> all = directory_->registrations();
    FARLIST_TRY(all);
    if (std::ranges::none_of(*all, may_be_this)) return {};
    const Answer<Record> heard = directory_->store().get(kCouncilKey);
    if (heard) return {};
    log::warn(limit, "Waiting: {}. {}.", heard.error(), way_back());
  }
}

std::string Storage::way_back() const {
  if (!wait_.reason.empty()) return "This node need not wait: " + wait_.reason;
  if (evidence_.has_log) return "";
  return fmt::format(
      "{} has no log. If that is the wrong folder, or its drive is not mounted, mend that first",
      folder_);
}

Answer<std::unique_ptr<disk::Scribe>> Storage::draft_log(NodeId id, fabric::HostGate& gate,
                                                         fabric::NodeMemory& memory) {
  FARLIST_CHECK(!may_resume());
  id_ = id;
  resumer_ = {};
  electorate_ = {};
  vouching_ = {};
  written_log_ = nullptr;
  found_file_.reset();
  FARLIST_TRY(check_may_wait());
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
  const Answer<disk::Place> draft = disk::Place::of(path_of(disk::kDraftName));
  FARLIST_TRY(draft);
  draft_ = *draft;
  if (!draft->has_file()) return failure("{} has just been hidden or removed", folder_);
  return dating_marks(std::make_unique<disk::Scribe>(gate, std::move(*file), plan, image));
}

// No home has been given to this process yet, since its log is backed up until it is christened.
Answer<void> Storage::install_log(const NodeInfo& self, disk::Log& log) {
  const bool keeps = evidence_.has_log && !is_old_log_spare();
  const std::string kept = keeps ? fmt::format("log.old-{:016x}", self.incarnation) : "";
  tell_wait("");
  bulletin_.reset();
  const Answer<void> installed = log.christen(label_for(self), [&] {
    return place_.check().and_then([&] { return disk::install_draft(*drive_, kept); });
  });
  if (!installed) {
    report("it cannot make its log: " + installed.error());
    return failure("cannot make a log in {}: {}", folder_, installed.error());
  }
  place_ = std::exchange(draft_, std::nullopt).value_or(disk::Place()).at(path_of(disk::kLogName));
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

// The open file may be the last copy of its homes, if the same has been done on all machines.
Answer<void> Storage::put_back(disk::File& removed) {
  archive_ = {};
  drive_.reset();
  std::error_code error;
  if (!exists(absolute(path_of(""), error).parent_path().parent_path(), error)) {
    return failure("the folder above it is gone");
  }
  const auto drive = disk::open_drive(folder_);
  FARLIST_TRY(drive);
  const Answer<std::unique_ptr<disk::File>> other = (*drive)->open(disk::kLogName);
  FARLIST_TRY(other);
  if (*other) return failure("another has its place");
  return disk::put_log_back(**drive, removed);
}

// The log and the chronicle have their room, so a full disk stops neither. But a new log needs
// more.
void Storage::watch_room() {
  constexpr uintmax_t kLeastRoom = 1 << 20;
  if (!lacks_room_) {
    auto troubles = DiskTrouble::list(directory_->store());
    if (!troubles) return;
    lacks_room_ = (*troubles)[id_].lacks_room;
  }
  std::error_code error;
  const bool is_full = std::filesystem::space(folder_, error).available < kLeastRoom;
  const Answer<void>& saved = archive_.outcome();
  const bool lacks_room = is_full || !saved;
  if (std::exchange(lacks_room_, lacks_room) == lacks_room) return;
  report(!saved    ? "what `recover` would need is not saved: " + saved.error()
         : is_full ? "No space left on device, though the log has the room that it needs"
                   : "it lacked room, and has some again");
}

Answer<bool> Storage::watch(disk::Scribe& scribe) {
  // A node without a lease writes nothing, so its writer would never look.
  if (const Answer<void> sound = scribe.check().and_then([this] { return place_.check(); });
      !sound) {
    scribe.stop();
    std::string why = sound.error();
    if (disk::File& file = scribe.log().file(); file.is_removed()) {
      const Answer<void> saved = put_back(file);
      why = saved ? "its log was removed. It has put that back, for its next start"
                  : fmt::format("{}, and cannot be put back: {}", why, saved.error());
    }
    report("it has stopped, since " + why);
    return failure("the disk of {} is at fault: {}", folder_, why);
  }
  watch_room();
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

void Storage::note_vouching(const fabric::Gate& gate) {
  const std::scoped_lock lock(vouching_mutex_);
  const Vouching now = Vouching::of(gate, process_);
  if (written_log_ != nullptr && std::exchange(vouching_, now) != now) {
    written_log_->put_in_ledger(Vouching::kOffset, std::array{now.boot, now.generation});
  }
  if (now.boot != Vouching::kWithheld) {
    if (std::exchange(has_reload_file_, false)) unlink(path_of(kReloadFile).c_str());
  } else if (written_log_ == nullptr && !has_reload_file_) {
    const Answer<void> saved = write_synced_file(path_of(kReloadFile), "");
    has_reload_file_ = saved.has_value();
    static log::RateLimit limit;
    if (!saved) log::warn(limit, "A reboot would make this node forget a load: {}.", saved.error());
  }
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
  if (!removed) return;
  unlink(path_of(kReloadFile).c_str());
  evidence_ = {};
  place_ = disk::Place().at(path_of(disk::kLogName));
}

// The directory comes first, since this process's own log may be on the same disk.
void Storage::report(const std::string& trouble) {
  unsent_ = {unix_now(), trouble, lacks_room_.value_or(false)};
  send_report();
  log::warn("The disk of node {}, at {}: {}.", id_, folder_, trouble);
}

void Storage::send_report() {
  if (unsent_ && unsent_->put(directory_->store(), id_)) unsent_.reset();
}

}  // namespace farlist
