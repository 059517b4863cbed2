// Says where round trips go, by unwinding the tasks that replies have woken, as
// bench/rehearsal/tracer.h does. It knows no step by name, so it suits any layout of the list.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <map>
#include <string>
#include <vector>

#include "runtime/scheduler.h"

namespace farlist::tunnel {

class Tracer {
 public:
  Tracer();  // Reads the program's symbols with `nm`.

  void note_reply(TaskFrame task);
  // A call has ended. `cost` must lie in the frame of the tunnel's task that made it.
  void note_end(std::string_view kind, const Cost& cost);
  void clear();
  void print(uint64_t updates) const;

 private:
  using Steps = std::vector<const std::string*>;
  struct Stack {
    std::string step;
    size_t caller = 0;  // The depth of the tunnel's own task, or zero for background work.
  };
  struct Trail {
    uintptr_t frame_end = 0;
    Steps steps;
  };
  struct Table {
    void print(std::string_view title, uint64_t calls) const;

    uint64_t calls = 0;
    absl::flat_hash_map<const std::string*, uint64_t> counts;
    std::vector<Steps> examples;
  };

  Stack describe(const std::vector<uintptr_t>& codes);

  absl::flat_hash_map<uintptr_t, std::string> names_;
  absl::node_hash_map<std::vector<uintptr_t>, Stack> stacks_;
  absl::btree_map<uintptr_t, Trail> trails_;  // By where the caller's frame begins.
  std::map<std::pair<std::string_view, bool>, Table>
      tables_;  // By kind, and whether only the slow.
  Table background_;
  std::vector<uintptr_t> codes_;
};

}  // namespace farlist::tunnel
