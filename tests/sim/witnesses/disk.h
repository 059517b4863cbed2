// A simulated node's drive, and the writer of its log. The log, its reader and the decision at a
// restart are the shipped ones. This stands in for disk/scribe.h.
#pragma once

#include <set>

#include "disk/faulty_drive.h"
#include "disk/log.h"
#include "fabric/gate.h"
#include "sim/witnesses/stage.h"

namespace farlist::witnesses {

// A drive, and what the judge must know of its past.
struct Platter {
  std::shared_ptr<Platter> after_power_cut(Random& random) const;
  // These two do not have all that the node has synced, or soon will not.
  std::shared_ptr<Platter> copy() const;
  std::shared_ptr<Platter> with_a_flipped_bit(Random& random) const;

  std::shared_ptr<disk::FaultyDrive> drive = std::make_shared<disk::FaultyDrive>();
  std::set<uint64_t> beats;  // That its processes have sent.
  // When the last synced group was sealed, and the one before it.
  Nanos current_as_of = 0;
  Nanos earlier_as_of = 0;
  bool is_a_copy = false;

  // These last until they are taken back.
  Nanos most_sync_time = kMillisecond;
  bool stalls = false;
  bool fails = false;
};

class Scribe final : private disk::Log::Host {
 public:
  static constexpr size_t kChangeBytes = 32 << 10;

  struct Parts {
    Stage& stage;
    Process& process;
    Platter& platter;
    std::function<void(disk::Log::Awaited)> wake;
    std::function<void(const std::string&)> fail;
  };

  Scribe(Parts parts, std::unique_ptr<disk::File> file, const disk::Anchor& anchor,
         disk::Image image, disk::Progress progress = {})
      : parts_(std::move(parts)),
        log_(*this, std::move(file), anchor, image, std::move(progress)) {}

  disk::Log& log() { return log_; }
  void start();

  // S7 of judge.h. Numbers the changes of the ledger that are no votes.
  uint64_t count_change() { return ++changes_; }
  uint64_t changes() const { return changes_; }
  bool has_saved(uint64_t change) const { return saved_changes_ >= change; }

 private:
  Nanos now() const override { return parts_.process.now(); }
  void wake_writer() override;
  Answer<void> write_group();

  const Parts parts_;
  disk::Log log_;
  Fiber* idle_writer_ = nullptr;
  uint64_t changes_ = 0;
  uint64_t saved_changes_ = 0;
};

}  // namespace farlist::witnesses
