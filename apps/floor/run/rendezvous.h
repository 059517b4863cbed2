// How the parts of a floor keep in step: through records in the directory's store.
//
//   floor/run           its version numbers the run that part 0 opened last
//   floor/RUN/STEP/I    part I has reached this step
//   floor/RUN/STEP      all have, and what part 0 has to tell them
//   floor/RUN/failed    why some part gave up
#pragma once

#include <functional>
#include <string>

#include "directory/store.h"
#include "floor/report/findings.h"
#include "floor/workers/stage.h"

namespace farlist::floor {

// A floor of one part never touches the store.
class Rendezvous {
 public:
  Rendezvous(Store& store, Part part) : store_(store), part_(part) {}

  // Returns the run's number once every part is there. They must all bring the same `terms`.
  Answer<uint64_t> join(const std::string& terms);
  Answer<void> meet(std::string_view step);
  // Returns the number that part 0 brought.
  Answer<int64_t> follow_first(std::string_view step, int64_t number);
  // Meets, and returns when trading starts, on this machine's clock.
  Answer<Nanos> agree_on_start(Host& host);
  // Meets, and widens the clock's error by however far it has drifted since the start.
  Answer<void> agree_on_end(Host& host);
  // Spares the others their wait.
  void give_up(std::string_view why);

 private:
  // This machine's clock is ahead of part 0's by at least `least` and at most `most`.
  struct Offset {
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
  Answer<void> open_run(const std::string& terms);
  Answer<void> enter_run(const std::string& terms);
  Answer<Offset> compare_clocks(std::string_view step);
  Answer<Offset> send_beats(const std::string& beats);
  Answer<Offset> watch_beats(const std::string& beats);

  Store& store_;
  Part part_;
  uint64_t run_ = 0;
  Nanos offset_ = 0;
};

}  // namespace farlist::floor
