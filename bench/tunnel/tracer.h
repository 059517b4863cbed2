// Says where one client's round trips go, by unwinding the tasks that replies have woken. It knows
// no step by name, so it suits any layout of the list.
#pragma once

#include <map>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "base/answer.h"
#include "runtime/scheduler.h"

namespace farlist::tunnel {

// By the place in the program of the code that resumes them.
using CoroutineNames = absl::flat_hash_map<uintptr_t, std::string>;

// Reads the program's symbols with `nm`.
Answer<CoroutineNames> read_coroutine_names();

class Tracer {
 public:
  static constexpr std::string_view kBatches = "batches";  // The one kind that is no update.

  explicit Tracer(const CoroutineNames& names) : names_(names) {}

  void note_reply(TaskFrame task);
  // An update or a batch has ended. `cost` must lie in the frame of the floor's task that made it.
  void note_end(std::string_view kind, const Cost& cost, bool has_failed = false);
  // Forgets what has ended so far.
  void clear();
  // Requires: `other` outlives this tracer.
  void merge(const Tracer& other);
  std::string describe() const;

 private:
  enum class Calls : uint8_t { kAll, kSlow, kVerySlow, kFailed };
  using Steps = std::vector<const std::string*>;
  struct Stack {
    std::string step;
    size_t caller = 0;  // The depth of the floor's task, or zero for background work.
  };
  struct Trail {
    uintptr_t frame_end = 0;
    Steps steps;
  };
  struct Table {
    void merge(const Table& other);
    std::string describe(std::string_view title, uint64_t divisor) const;

    uint64_t calls = 0;
    absl::flat_hash_map<const std::string*, uint64_t> counts;
    std::vector<Steps> examples;  // The latest call of each client.
  };

  Stack name_stack() const;

  const CoroutineNames& names_;
  std::vector<uintptr_t> codes_;  // Of the stack that is being unwound, from the inside.
  absl::node_hash_map<std::vector<uintptr_t>, Stack> stacks_;
  absl::btree_map<uintptr_t, Trail> trails_;  // By where the caller's frame begins.
  std::map<std::pair<std::string_view, Calls>, Table> tables_;  // By kind.
  Table background_;
};

}  // namespace farlist::tunnel
