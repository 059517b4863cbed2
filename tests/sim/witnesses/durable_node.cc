// What a simulated node does that has a disk, as node/storage.h does for a real one.
#include "base/check.h"
#include "disk/data_folder.h"
#include "membership/resumption.h"
#include "sim/witnesses/node.h"

namespace farlist::witnesses {

constexpr size_t kElectorateWords = 64;

void Node::give_disk(std::shared_ptr<Platter> platter, disk::Evidence known,
                     std::function<void(disk::Evidence)> start_over) {
  platter_ = std::move(platter);
  evidence_ = std::move(known);
  start_over_ = std::move(start_over);
  info_.is_durable = true;
  has_lock_file_ = false;
}

disk::Restart Node::restart() const {
  const disk::Shape shape{1, memory_.region_bytes(), gate_.words().region_bytes()};
  return decide_restart({Stage::kCluster, info_.id, info_.machine, shape}, evidence_);
}

void Node::make_scribe(std::unique_ptr<disk::File> file, const disk::Anchor& anchor,
                       disk::Progress progress) {
  const auto wake = [this](disk::Log::Awaited awaited) {
    if (awaited.by_server) gate_.wake_server();
    if (awaited.by_keeper) gate_.wake_keeper();
  };
  const auto fail = [this](const std::string& why) { exit(why); };
  scribe_.emplace(Scribe::Parts{stage_, *this, *platter_, wake, fail}, std::move(file), anchor,
                  disk::Image{&memory_, &gate_.ledger()}, std::move(progress));
}

bool Node::starts_empty() {
  disk::FoundLog found = disk::find_log(*platter_->drive).value();
  evidence_.has_log = found.file != nullptr;
  evidence_.anchor = found.anchor;
  if (!disk::starts_empty(restart())) {
    resume(std::move(found));
    return false;
  }
  const disk::Anchor plan = disk::Log::plan(disk::Image{&memory_, &gate_.ledger()}.shape(),
                                            timeline().dice().next(), Scribe::kChangeBytes);
  make_scribe(disk::make_draft(*platter_->drive, plan, [] { return false; }).value(), plan, {});
  gate_.use(scribe_->log(), /*is_in_doubt=*/false);
  has_server_ = false;  // The judge would miss what waits for the log.
  return true;
}

void Node::resume(disk::FoundLog found) {
  const disk::Anchor& anchor = found.anchor.value();
  info_.incarnation = anchor.label.incarnation;
  info_.ledger = anchor.label.ledger;
  name_ = fmt::format("node {} (process {}, for {})", info_.id, serial_, info_.incarnation);
  has_server_ = false;
  Fiber::sleep(timeline().dice().spread(kMillisecond, 500 * kMillisecond));
  const auto read = disk::replay(*found.file, anchor, {&memory_, &gate_.ledger()});
  evidence_.has_bad_group = !read;
  Judge::Question asked;
  if (read) {
    const Beat beat{read->progress.beat};
    if (read->has_torn_tail) ++stage_.tally[Rare::kTornTail];
    beats_ = {platter_->beats.begin(), platter_->beats.upper_bound(beat.word)};
    beats_.insert(beat.word);
    lease_ = Lease(info_.id, beat);
    if (platter_->is_a_copy) {
      copied_at_ = platter_->current_as_of;
      stage_.judge.note_copied_disk(info_);
    }
    woken_at_ = timeline().now();
    make_scribe(std::move(found.file), anchor, read->progress);
    gate_.use(scribe_->log(), /*is_in_doubt=*/true);
    has_server_ = true;
    stage_.judge.note_lag(*this, gate_.ledger().region(0));
    electorate_ = Electorate::decode(
        gate_.ledger().region(0).subspan(kElectorateOffset / sizeof(uint64_t), kElectorateWords));
    resumer_ = {info_, beat, scribe_->log().stamp(), electorate_};
    asked = await_standing();
  }
  if (restart() != disk::Restart::kResume) {
    stage_.judge.check_refusal(*this, restart(), platter_->is_a_copy);
    exit(explain(restart(), evidence_));
    return start_over_(evidence_);
  }
  timeline().trace("{} resumes", name_);
  end_doubt(asked);
  has_joined_ = true;
  sightings().allow_turns();
  begin_keeping();
  stage_.spawn(*this, [this] { tend_enrolment(); });
  if (anchor.label.endpoint.string() != info_.endpoint)
    stage_.spawn(*this, [this] { tend_address(); });
}

// W18. Here a call reaches a node at any of its addresses, but each has a connection of its own.
void Node::tend_address() {
  const Stage::Directory directory = stage_.open_directory(*this);
  for (;; Fiber::sleep(500 * kMillisecond)) {
    const Answer<NodeInfo> record = directory->node(info_.id);
    if (!record || record->incarnation != info_.incarnation || record->ended) continue;
    if (record->endpoint == info_.endpoint || !directory->check_not_gone_back()) continue;
    std::ignore = directory->put_node({info_, {"sim", 1, 1}}, &*record);
  }
}

void Node::end_doubt(const Judge::Question& asked) {
  if (!gate_.is_in_doubt()) return;
  stage_.judge.check_resumption(asked, *this, gate_.ledger().region(0),
                                memory_.region(0)[kWordOffset / sizeof(uint64_t)],
                                {resumer_.beat, resumer_.stamp});
  platter_->beats = beats_;
  platter_->is_a_copy = false;
  scribe_->start();
  gate_.end_doubt();
}

Judge::Question Node::await_standing() {
  const Stage::Directory unvouched = stage_.open_directory(*this, Heed::kObjections);
  const Stage::Directory vouched = stage_.open_directory(*this);
  const std::unique_ptr<Ledgers> ledgers = stage_.open_ledgers(*this);
  for (; !vouched->required_settings(); Fiber::sleep(500 * kMillisecond)) answer_recover(*ledgers);
  for (;; Fiber::sleep(50 * kMillisecond)) {
    const Judge::Swap asked = stage_.judge.begin_swap(info_.incarnation);
    const auto standing = resumer_.find_standing(*unvouched, *vouched, *ledgers);
    evidence_.standing = standing.value_or(disk::Standing::kUnknown);
    if (restart() != disk::Restart::kWait) return {asked, *unvouched.latest_lease};
    answer_recover(*ledgers);
  }
}

void Node::answer_recover(Ledgers& ledgers) {
  if (!stage_.is_recovery_asked || report_) return;
  const Judge::Swap asked = stage_.judge.begin_swap(info_.incarnation);
  if (resumer_.find_standing_alone(ledgers) != disk::Standing::kCurrent) return;
  end_doubt({asked});
  report_ = resumer_.lease();
}

void Node::tend_enrolment() {
  constexpr Nanos kPause = 500 * kMillisecond;
  const Stage::Directory unvouched = stage_.open_directory(*this, Heed::kObjections);
  const std::unique_ptr<Ledgers> ledgers = stage_.open_ledgers(*this);
  for (Fiber::sleep(kPause); lease_.beat() == Beat(); Fiber::sleep(kPause)) {
    answer_recover(*ledgers);
    const auto standing = resumer_.settle_hearsay(unvouched->store(), *ledgers);
    if (standing && *standing == disk::Standing::kOutrun) return exit("its log is out of date");
  }
}

void Node::save_electorate(const Electorate& electorate) {
  if (std::exchange(electorate_, electorate) == electorate) return;
  scribe_->log().put_in_ledger(kElectorateOffset, electorate.encode(kElectorateWords));
}

void Node::install_log() {
  const disk::Label label{.cluster = Stage::kCluster,
                          .node = info_.id,
                          .incarnation = info_.incarnation,
                          .ledger = info_.ledger,
                          .machine = disk::Label::Text::of(info_.machine),
                          .endpoint = disk::Label::Text::of(info_.endpoint)};
  const auto install = [this] { return install_draft(*platter_->drive, ""); };
  FARLIST_CHECK(scribe_->log().christen(label, install));
  platter_->beats.clear();
  platter_->is_a_copy = false;
  platter_->current_as_of = platter_->earlier_as_of = timeline().now();
  scribe_->start();
  has_server_ = true;
}

}  // namespace farlist::witnesses
