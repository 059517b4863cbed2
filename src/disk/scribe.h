// The thread that writes a real node's log (log.h). It is neither the server's nor the keeper's, so
// a drive that stalls holds up only those who need it.
#pragma once

#include <condition_variable>
#include <thread>

#include "disk/data_folder.h"
#include "disk/log.h"
#include "fabric/host_gate.h"

namespace farlist::disk {

class Scribe final : private Log::Host {
 public:
  // The gate and the image must outlive it.
  Scribe(fabric::HostGate& gate, std::unique_ptr<File> file, const Anchor& anchor, Image image,
         Progress progress = {})
      : gate_(gate), log_(*this, std::move(file), anchor, image, std::move(progress)) {}
  Scribe(const Scribe&) = delete;
  Scribe& operator=(const Scribe&) = delete;
  ~Scribe() { stop(); }

  Log& log() { return log_; }
  // Until then it writes nothing. It may be repeated. `place` is that of the log's file.
  Answer<void> start(const Place& place);
  // It first saves the latest votes, if it can.
  void stop();
  // Fails once the drive has. The thread has then ended (W4).
  Answer<void> check() const;

 private:
  Nanos now() const override { return monotonic_now(); }
  void wake_writer() override;
  Answer<void> check_found() const override { return place_.check(); }

  bool await_work();
  Answer<void> write_groups();

  fabric::HostGate& gate_;
  Log log_;
  Place place_;
  mutable std::mutex mutex_;  // For what follows.
  std::condition_variable wake_;
  bool is_stopping_ = false;
  Answer<void> outcome_;
  std::thread thread_;
};

}  // namespace farlist::disk
