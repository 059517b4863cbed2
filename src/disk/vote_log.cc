#include "disk/vote_log.h"

#include <algorithm>

#include "base/log.h"
#include "base/thread.h"
#include "disk/data_folder.h"
#include "fabric/gate.h"

namespace farlist::disk {
namespace {

constexpr size_t kChangeBytes = 32 << 10;  // The file then has 552 KiB.

}  // namespace

Answer<std::optional<VoteLog::Found>> VoteLog::read(Drive& drive) {
  const Answer<FoundLog> found = find_log(drive);
  FARLIST_TRY(found);
  if (!found->file) return std::nullopt;
  return read(*found->file);
}

Answer<VoteLog::Found> VoteLog::read(File& log) {
  Answer<fabric::NodeMemory> ledger = fabric::NodeMemory::create(1, fabric::kLedgerBytes);
  FARLIST_TRY(ledger);
  const Image image{.ledger = &*ledger};
  const Answer<std::optional<Anchor>> latest = read_anchor(log);
  FARLIST_TRY(latest);
  const std::optional<Anchor>& anchor = *latest;
  if (!anchor || anchor->shape != image.shape()) return failure("it has no sound anchor");
  const auto replayed = replay(log, *anchor, image);
  if (!replayed) return tl::unexpected(replayed.error().text);
  const std::span<const uint64_t> words = ledger->region(0);
  return Found{anchor->label, replayed->progress.beat, {words.begin(), words.end()}};
}

VoteLog::VoteLog(std::unique_ptr<Drive> drive, fabric::NodeMemory& regions,
                 fabric::NodeMemory& ledger, std::function<void()> wake)
    : drive_(std::move(drive)),
      live_{&regions, &ledger},
      wake_(std::move(wake)),
      changes_(sizeof(GroupHeader) + GroupBuilder::kMostBytesOfAMessage) {}

// An earlier log has another incarnation's label, so it may stay.
Answer<void> VoteLog::start(const Label& label) {
  Answer<std::thread> writer =
      make_log(label).and_then([this] { return start_thread([this] { write_groups(); }); });
  if (writer) writer_ = std::move(*writer);
  if (writer) return {};
  if (!log_ || remove_log(*drive_)) {
    go_on_without();
    return tl::unexpected(writer.error());
  }
  busy_since_ = INT64_MIN;  // W13. As beside a disk that has stalled for good, the beats go on.
  wake_();
  return failure("{}, and it has no say about etcd until it is restarted", writer.error());
}

Answer<void> VoteLog::make_log(const Label& label) {
  Answer<fabric::NodeMemory> saved = fabric::NodeMemory::create(1, live_.ledger->region_bytes());
  FARLIST_TRY(saved);
  const Image image{.ledger = &saved_.emplace(std::move(*saved))};
  {
    const std::scoped_lock lock(mutex_);
    std::ranges::copy(live_.ledger->region(0), image.ledger->region(0).begin());
  }
  const Anchor plan = Log::plan(image.shape(), fabric::draw_id(), kChangeBytes);
  Answer<std::unique_ptr<File>> file = make_draft(*drive_, plan, [] { return false; });
  FARLIST_TRY(file);
  Log::Host& host = *this;
  return log_.emplace(host, std::move(*file), plan, image).christen(label, [this] {
    return install_draft(*drive_, "");
  });
}

Answer<void> VoteLog::discard() {
  stop();
  FARLIST_TRY(remove_log(*drive_));
  go_on_without();
  return {};
}

fabric::Disk::Outcome VoteLog::run(Target target, const fabric::CheckedMessage& message,
                                   uint64_t* reply) {
  if (target == Target::kRegions || target == Target::kProbes) {
    return {live_.regions->run(message, reply)};
  }
  const std::scoped_lock lock(mutex_);
  const size_t reply_words = live_.ledger->run(message, reply);
  if (target == Target::kVotes) return {reply_words};
  changes_.clear();
  if (changes_.add_changes(message, reply, live_, /*is_for_the_ledger=*/true)) {
    wanted_ = ledger_needs_ = open_group_ + 1;  // W11
    has_work_.notify_one();
  }
  return {reply_words, ledger_needs_};
}

Group VoteLog::note_beat(uint64_t beat) {
  if (!saves_beats_) return 0;
  const std::scoped_lock lock(mutex_);
  beat_ = beat;
  wanted_ = std::max(wanted_, open_group_);
  has_work_.notify_one();
  return open_group_;
}

void VoteLog::save_soon() {
  const std::scoped_lock lock(mutex_);
  wanted_ = std::max(wanted_, open_group_);
  has_work_.notify_one();
}

// W12
bool VoteLog::may_send_beat(Group saved_in) const {
  return synced() >= saved_in || monotonic_now() - Log::kStallsAfter >= busy_since_;
}

void VoteLog::write_groups() {
  std::vector<uint64_t> words(live_.ledger->region(0).size());
  for (std::unique_lock lock(mutex_);; lock.lock()) {
    has_work_.wait(lock, [this] { return is_stopping_ || wanted_ >= open_group_; });
    if (wanted_ < open_group_) return;
    std::ranges::copy(live_.ledger->region(0), words.begin());
    const Group group = open_group_++;
    const uint64_t beat = beat_;
    lock.unlock();

    busy_since_ = monotonic_now();
    if (const Answer<void> saved = log_.value().save(words, beat); !saved) {
      const bool is_gone = remove_log(*drive_).has_value();  // W13
      log::warn("This node no longer keeps its votes on disk{}: {}.",
                is_gone ? "" : ", and has no say about etcd until it is restarted", saved.error());
      if (is_gone) go_on_without();
      return;
    }
    busy_since_ = INT64_MAX;
    synced_ = group;
    wake_();
  }
}

void VoteLog::go_on_without() {
  synced_ = UINT64_MAX;
  wake_();
}

void VoteLog::stop() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_one();
  if (writer_.joinable()) writer_.join();
}

}  // namespace farlist::disk
