// Keeps the parts of a floor in step, with barriers made of records in the directory's store.
//
//   floor/run           its version is the number of the run that part 0 opened last
//   floor/RUN/STEP/I    part I has reached this step
//   floor/RUN/STEP      all parts have reached it; the value is part 0's message to them
//   floor/RUN/failed    why some part gave up
#pragma once

#include <functional>
#include <string>

#include "directory/store.h"
#include "floor/report/results.h"
#include "floor/workers/shared_state.h"

namespace farlist::floor {

// A floor of one part never touches the store.
class Rendezvous {
 public:
  Rendezvous(Store& store, Part part) : store_(store), part_(part) {}

  // Returns the run's number once every part has joined. All must pass the same workload text.
  Answer<uint64_t> join(const std::string& canonical_text);
  Answer<void> meet(std::string_view step);
  // A barrier like `meet`, which returns the time at which trading starts, on this machine's clock.
  Answer<Nanos> agree_on_start(HostInfo& host);
  // A barrier like `meet`, which adds to the clock's error whatever it has drifted since the start.
  Answer<void> agree_on_end(HostInfo& host);
  // Tells the other parts that this one has failed, so that they stop waiting for it.
  void give_up(std::string_view why);

 private:
  // This machine's clock is ahead of part 0's by at least `least` and at most `most`.
  struct ClockOffset {
    Nanos least = 0;
    Nanos most = 0;
    Nanos wall = 0;    // What to add to part 0's monotonic clock for its wall clock.
    Nanos finish = 0;  // When part 0 sent its last beat, on its own clock.
  };

  std::string key(std::string_view step) const;
  Nanos polling_period() const;
  Answer<void> poll(std::string_view step, const std::function<bool()>& done);
  Answer<Record> set(const std::string& key, std::string_view value);
  Answer<std::vector<Record>> await_arrivals(std::string_view step);
  Answer<void> open_run(const std::string& canonical_text);
  Answer<void> enter_run(const std::string& canonical_text);
  Answer<ClockOffset> compare_clocks(std::string_view step);
  Answer<ClockOffset> send_beats(const std::string& beats);
  Answer<ClockOffset> watch_beats(const std::string& beats);

  Store& store_;
  Part part_;
  uint64_t run_ = 0;
  Nanos offset_ = 0;
};

}  // namespace farlist::floor
