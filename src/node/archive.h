// What a durable node remembers of the directory (recovery/chronicle.h), on its disk. So it knows
// its cluster, and has something to tell `recover`, after a power cut that has lost etcd too.
//
// The file lags behind the log. That is harmless, since a chronicle in memory may lag as well.
#pragma once

#include <future>

#include "disk/drive.h"
#include "recovery/reports.h"

namespace farlist {

class Archive {
 public:
  struct Found {
    fabric::Incarnation incarnation = 0;
    ClusterSettings settings;
    recovery::Report memory;
  };
  // It needs no lock on the folder. Nothing if there is none that can be read.
  static std::optional<Found> read(const std::filesystem::path& folder);

  // Saves it if it has changed. That is done on another thread, so a stalled drive holds nobody up.
  // The drive must outlive this.
  void keep(disk::Drive& drive, fabric::Incarnation process, const recovery::Report& memory);
  // Of the latest try.
  const Answer<void>& outcome() const { return outcome_; }
  Answer<void> discard(disk::Drive& drive);

 private:
  std::future<Answer<void>> saving_;
  std::string saved_;
  Nanos due_at_ = 0;
  Answer<void> outcome_;
};

}  // namespace farlist
