// The ledger of a node whose lists are in memory alone, in a log without regions (log.h). Its next
// process can then take over its votes after a reboot (node/vote_folder.h).
//
// W5 to W7 would let a bad disk stop such a node, and so cost lists that never needed the disk. So
// the log only follows the ledger, and these hold instead:
//
// W11: A reply from the ledger needs every earlier change of it but the votes, and one group more,
//      as by W6. No other reply waits. So a disk that stalls silences only the node's seat.
// W12: Votes are saved with each beat. A beat waits for the disk, unless that has stalled. The log
//      then falls behind the witnesses, and nobody will take it over.
// W13: After a failure the node goes on without a log, once that is removed for good. If it
//      cannot be, the disk counts as stalled.
#pragma once

#include <condition_variable>
#include <thread>
#include <vector>

#include "disk/log.h"

namespace farlist::disk {

class VoteLog final : public fabric::Disk, private Log::Host {
 public:
  struct Found {
    Label label;
    uint64_t beat = 0;
    std::vector<uint64_t> ledger;
  };
  // Nothing if there is no log. Fails if it is damaged.
  static Answer<std::optional<Found>> read(Drive& drive);
  static Answer<Found> read(File& log);

  // `wake` wakes the server and the keeper. The memories must outlive this.
  VoteLog(std::unique_ptr<Drive> drive, fabric::NodeMemory& regions, fabric::NodeMemory& ledger,
          std::function<void()> wake);
  // It first saves the latest beat.
  ~VoteLog() override { stop(); }

  // Replaces the drive's log by one of the ledger as it is, and follows that from then on. After a
  // failure it goes on without.
  Answer<void> start(const Label& label);
  // For a log that nobody takes over, and that only shows the mark. Before `start`.
  void leave_out_beats() { saves_beats_ = false; }
  // For words that the node has put into the ledger itself. For any thread.
  void save_soon();
  // For a cluster that has been shut down.
  Answer<void> discard();

  Outcome run(Target target, const fabric::CheckedMessage& message, uint64_t* reply) override;
  Group note_beat(uint64_t beat) override;
  bool may_send_beat(Group saved_in) const override;

 private:
  Nanos now() const override { return monotonic_now(); }
  void wake_writer() override {}

  Answer<void> make_log(const Label& label);
  void write_groups();
  void go_on_without();
  void stop();

  const std::unique_ptr<Drive> drive_;
  const Image live_;
  const std::function<void()> wake_;
  bool saves_beats_ = true;

  // The writer's.
  std::optional<fabric::NodeMemory> saved_;
  std::optional<Log> log_;
  std::atomic<Nanos> busy_since_ = INT64_MAX;

  std::mutex mutex_;  // For what follows, and for every message to the ledger.
  std::condition_variable has_work_;
  GroupBuilder changes_;  // It only tells whether a message has made any.
  Group open_group_ = 1;
  Group ledger_needs_ = 0;
  Group wanted_ = 0;
  uint64_t beat_ = 0;
  bool is_stopping_ = false;
  std::thread writer_;
};

}  // namespace farlist::disk
