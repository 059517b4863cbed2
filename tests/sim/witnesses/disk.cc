#include "sim/witnesses/disk.h"

#include "disk/data_folder.h"

namespace farlist::witnesses {

std::shared_ptr<Platter> Platter::after_power_cut(Random& random) const {
  const auto left = std::make_shared<Platter>(*this);
  left->drive = drive->after_power_cut(random);
  return left;
}

std::shared_ptr<Platter> Platter::copy() const {
  const auto made = std::make_shared<Platter>(*this);
  made->drive = drive->copy();
  made->is_a_copy = true;
  made->stalls = made->fails = false;
  return made;
}

// In one of the last groups, each of which nearly always has one block.
std::shared_ptr<Platter> Platter::with_a_flipped_bit(Random& random) const {
  const std::shared_ptr<Platter> made = copy();
  made->current_as_of = earlier_as_of;
  const disk::FoundLog found = disk::find_log(*made->drive).value();
  if (!found.anchor) return made;
  auto regions = fabric::NodeMemory::create(1, found.anchor->shape.region_bytes).value();
  auto ledger = fabric::NodeMemory::create(1, found.anchor->shape.ledger_bytes).value();
  const auto read = disk::replay(*found.file, *found.anchor, {&regions, &ledger});
  if (!read) return made;
  const uint64_t back = disk::kBlockBytes * (1 + random.below(2));
  const uint64_t ring = found.anchor->ring_bytes;
  const uint64_t at = disk::kRingOffset + (read->progress.head.position + ring - back) % ring;
  made->drive->flip_bit(disk::kLogName, 8 * at + random.below(8 * disk::kBlockBytes));
  return made;
}

void Scribe::start() {
  parts_.stage.spawn(parts_.process, [this] {
    using Due = disk::Log::Due;
    for (;;) {
      idle_writer_ = Fiber::current();
      while (log_.due() == Due::kNothing) Fiber::wait(100 * kSecond);
      if (log_.due() != Due::kNow) Fiber::wait(disk::Log::kLongestLag);
      idle_writer_ = nullptr;
      if (const Answer<void> written = write_group(); !written) return parts_.fail(written.error());
    }
  });
}

void Scribe::wake_writer() {
  if (idle_writer_ != nullptr) parts_.stage.timeline.wake(*idle_writer_, 0);
}

// The process may end, or the power go, in each of the pauses.
Answer<void> Scribe::write_group() {
  Timeline& timeline = parts_.stage.timeline;
  Platter& platter = parts_.platter;
  const Nanos sealed_at = timeline.now();
  const uint64_t changes = changes_;
  if (log_.seal()) parts_.wake({.by_server = true});
  Fiber::sleep(timeline.dice().spread(kMicrosecond, 100 * kMicrosecond));
  FARLIST_TRY(log_.write());
  Fiber::sleep(timeline.dice().spread(20 * kMicrosecond, platter.most_sync_time));
  while (platter.stalls) Fiber::sleep(50 * kMillisecond);
  if (platter.fails) {
    platter.drive->before_step = [](std::string_view) -> Answer<void> { return failure("EIO"); };
  }
  const Answer<disk::Log::Awaited> awaited = log_.sync();
  platter.drive->before_step = nullptr;
  FARLIST_TRY(awaited);
  platter.earlier_as_of = std::exchange(platter.current_as_of, sealed_at);
  saved_changes_ = changes;
  parts_.wake(*awaited);
  return {};
}

}  // namespace farlist::witnesses
