#include "disk/log.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <utility>

#include "base/check.h"

namespace farlist::disk {

// The ring holds twice one tour, and what is written before an anchor points past that: a sixteenth
// of a tour between two milestones, the headers of the tour's records, and a few groups.
Anchor Log::plan(Shape shape, uint64_t salt, size_t change_bytes) {
  const uint64_t largest = whole_blocks(2 * change_bytes);
  return {.salt = salt,
          .ring_bytes = whole_blocks(shape.bytes() * 9 / 4) + 4 * largest,
          .largest_group_bytes = largest,
          .shape = shape};
}

Log::Log(Host& host, std::unique_ptr<File> file, const Anchor& anchor, Image image,
         Progress progress)
    : host_(host),
      file_(std::move(file)),
      image_(image),
      most_change_bytes_(anchor.largest_group_bytes / 2),
      anchor_(anchor),
      progress_(std::move(progress)),
      sealed_(anchor.largest_group_bytes),
      open_(anchor.largest_group_bytes),
      open_group_(progress_.head.group),
      regions_need_(progress_.stamp),
      beat_(progress_.beat) {
  FARLIST_CHECK(image.shape() == anchor.shape);
  synced_ = open_group_ - 1;
  stamp_ = progress_.stamp;
  is_backed_up_ = anchor.serial == 0;
}

Answer<void> Log::christen(const Label& label, const std::function<Answer<void>()>& install) {
  FARLIST_CHECK(anchor_.serial == 0);
  const size_t step = std::min<size_t>(most_change_bytes_ / 4 / sizeof(uint64_t), Record::kLongest);
  for (uint32_t i = 0; i <= anchor_.shape.regions; ++i) {
    const uint32_t region = i == anchor_.shape.regions ? Record::kLedger : i;
    const std::span<const uint64_t> words = image_.words_of(region);
    for (size_t at = 0; at < words.size(); at += step) {
      const std::span<const uint64_t> piece = words.subspan(at, std::min(step, words.size() - at));
      if (std::reduce(piece.begin(), piece.end(), uint64_t{0}, std::bit_or()) == 0) continue;
      open_.add_words(region, at, piece);
      if (is_full()) FARLIST_TRY(save_now());
    }
  }
  FARLIST_TRY(save_now());
  anchor_.label = label;
  anchor_.least = synced_;
  for (size_t i = 0; i < kAnchors; ++i) FARLIST_TRY(write_anchor());
  FARLIST_TRY(unless_failed(file_->sync().and_then(install)));
  is_backed_up_ = false;
  return {};
}

Answer<void> Log::relabel(const Label& label) {
  FARLIST_CHECK(anchor_.serial != 0 && label.incarnation == anchor_.label.incarnation);
  if (std::exchange(anchor_.label, label) == label) return {};
  return write_anchor().and_then([this] { return unless_failed(file_->sync()); });
}

Answer<void> Log::save(std::span<const uint64_t> ledger, uint64_t beat) {
  const std::span<uint64_t> held = image_.words_of(Record::kLedger);
  FARLIST_CHECK(held.size() == ledger.size());
  for (uint32_t at = 0; at < held.size(); ++at) {
    if (held[at] == ledger[at]) continue;
    held[at] = ledger[at];
    open_.add_words(Record::kLedger, at, ledger.subspan(at, 1));
    if (is_full()) FARLIST_TRY(save_now());
  }
  beat_ = beat;
  return save_now();
}

Answer<void> Log::save_now() {
  seal();
  FARLIST_TRY(write());
  FARLIST_TRY(sync());
  return {};
}

// Each of two threads may yet run a message. Only tests, with short ones, have less room than that.
bool Log::is_full() const {
  const size_t spare = std::min(2 * GroupBuilder::kMostBytesOfAMessage, most_change_bytes_ / 2);
  return open_.bytes() + spare > most_change_bytes_;
}

// Requires the lock. Gives whether the writer is to be woken.
bool Log::hasten(Due due) {
  if (due <= due_) return false;
  due_ = due;
  return true;
}

fabric::Disk::Outcome Log::run(Target target, const fabric::CheckedMessage& message,
                               uint64_t* reply) {
  const bool is_for_the_ledger = target == Target::kLedger || target == Target::kVotes;
  std::unique_lock lock(mutex_);
  Outcome outcome{(is_for_the_ledger ? image_.ledger : image_.regions)->run(message, reply)};
  const bool has_changed = open_.add_changes(message, reply, image_, is_for_the_ledger);
  if (!is_for_the_ledger) {
    if (has_changed) regions_need_ = open_group_;
    outcome.needs = regions_need_;  // W5
  } else if (target == Target::kLedger) {
    if (has_changed) ledger_needs_ = open_group_ + 1;
    if (has_changed && date_offset_)
      add_to_ledger(*date_offset_, std::array{static_cast<uint64_t>(host_.now())});
    outcome.needs = ledger_needs_;  // W6
  } else if (busy_for() >= kStallsAfter) {
    outcome.needs = open_group_;  // W7
  }
  if (target != Target::kRegions && outcome.needs > server_awaits_) server_awaits_ = outcome.needs;
  if (is_full()) is_backed_up_ = true;
  const bool is_awaited = outcome.needs >= open_group_ || is_full();
  const bool wakes = is_awaited ? hasten(Due::kNow) : has_changed && hasten(Due::kWithinTheLag);
  lock.unlock();
  if (wakes) host_.wake_writer();
  return outcome;
}

Group Log::note_beat(uint64_t beat) {
  std::unique_lock lock(mutex_);
  beat_ = beat;
  const Group group = open_group_;
  const bool wakes = hasten(Due::kNow);
  lock.unlock();
  if (wakes) host_.wake_writer();
  return group;
}

// Requires the lock.
void Log::add_to_ledger(uint32_t offset, std::span<const uint64_t> words) {
  const uint32_t index = offset / sizeof(uint64_t);
  std::ranges::copy(words, image_.words_of(Record::kLedger).subspan(index).begin());
  open_.add_words(Record::kLedger, index, words);
}

void Log::put_in_ledger(uint32_t offset, std::span<const uint64_t> words) {
  std::unique_lock lock(mutex_);
  add_to_ledger(offset, words);
  const bool wakes = hasten(Due::kNow);
  lock.unlock();
  if (wakes) host_.wake_writer();
}

Nanos Log::busy_for() const {
  const Nanos since = busy_since_;
  return since == kIdle ? 0 : host_.now() - since;
}

bool Log::seal() {
  FARLIST_CHECK(busy_since_ == kIdle && !has_failed_);
  busy_since_ = host_.now();
  sealed_.clear();
  const Joint& head = progress_.head;
  const std::scoped_lock lock(mutex_);
  FARLIST_CHECK(head.group == open_group_);
  header_ = {.begins_at = head,
             .synced = synced_,
             .stamp = regions_need_,
             .beat = beat_,
             .toured = open_.add_tour(image_, head.toured, whole_blocks(2 * open_.bytes()))};  // W1
  std::swap(open_, sealed_);
  ++open_group_;
  due_ = ledger_needs_ >= open_group_ ? Due::kNow : Due::kNothing;
  return anchor_.serial != 0 && is_backed_up_.exchange(false);
}

// A new anchor counts only on earlier groups, so it can share this one's sync. The group needs the
// room that it frees only after a row of power cuts that have each lost it.
Answer<void> Log::make_room() {
  const Joint& head = progress_.head;
  const auto has_room = [this] {  // W2
    return header_.ends_at().position - anchor_.first.position <= anchor_.ring_bytes;
  };
  const bool had_room = has_room();
  const Group first = anchor_.first.group;
  const uint64_t tour_words = anchor_.shape.bytes() / sizeof(uint64_t);
  std::deque<Joint>& milestones = progress_.milestones;
  while (!milestones.empty() && head.toured >= milestones.front().toured + tour_words) {
    anchor_.first = milestones.front();
    anchor_.least = head.group - 1;
    milestones.pop_front();
  }
  if (anchor_.first.group != first && anchor_.serial != 0) FARLIST_TRY(write_anchor());
  if (!has_room()) return failure("the ring has no room for group {}", head.group);
  return had_room ? Answer<void>() : file_->sync();
}

Answer<void> Log::write() {
  header_ = sealed_.finish(header_, anchor_.salt);
  FARLIST_TRY(unless_failed(make_room()));
  const std::span<const std::byte> blocks = sealed_.blocks();
  const uint64_t in_ring = header_.begins_at.position % anchor_.ring_bytes;
  const size_t before_end = std::min(blocks.size(), anchor_.ring_bytes - in_ring);
  FARLIST_TRY(unless_failed(file_->write(kRingOffset + in_ring, blocks.first(before_end))));
  if (before_end == blocks.size()) return {};
  return unless_failed(file_->write(kRingOffset, blocks.subspan(before_end)));
}

Answer<Log::Awaited> Log::sync() {
  FARLIST_CHECK(!has_failed_);  // W4
  FARLIST_TRY(unless_failed(file_->sync()));
  if (anchor_.serial != 0) FARLIST_TRY(unless_failed(host_.check_found()));  // W19
  const bool is_news = header_.stamp != progress_.stamp || header_.beat != progress_.beat;
  progress_.pass(header_, anchor_);
  busy_since_ = kIdle;
  stamp_ = header_.stamp;
  synced_ = header_.begins_at.group;
  return Awaited{is_news, server_awaits_ >= header_.begins_at.group};
}

Answer<void> Log::write_anchor() {
  ++anchor_.serial;
  const Blocks block(kBlockBytes);
  anchor_.encode(block.bytes());
  return unless_failed(file_->write(anchor_.serial % kAnchors * kBlockBytes, block.bytes()));
}

Answer<void> Log::unless_failed(Answer<void> outcome) {
  if (!outcome) has_failed_ = is_backed_up_ = true;
  return outcome;
}

}  // namespace farlist::disk
