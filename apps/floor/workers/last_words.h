// The end of what a worker wrote to `stderr`, kept in shared memory so that it outlives the worker.
// A failure that is too rare to repeat must be explained from the report alone.
#pragma once

#include <array>
#include <atomic>
#include <string>
#include <string_view>

#include "floor/workload/order_flow.h"

namespace farlist::floor {

class LastWords {
 public:
  // Starts keeping this process's words: what it writes to `stderr`, the library's log unless that
  // goes elsewhere, and the stack at a fatal signal. Call it once, in a newly forked process.
  void listen();

  // These three require that the process has ended.
  std::string text() const;
  // The last line before the fatal signal, which for a failed FARLIST_CHECK names the check.
  std::string last_line() const;
  Nanos died_at() const { return died_at_; }  // kNever if it met no fatal signal.

  void clear();

 private:
  static void on_fatal_signal(int number);
  void add(std::string_view words);
  std::string text_until(size_t end) const;

  std::array<char, 8192> ring_{};
  std::atomic<size_t> written_ = 0;
  size_t written_before_signal_ = 0;
  Nanos died_at_ = kNever;
};

}  // namespace farlist::floor
