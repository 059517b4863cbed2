// What a cluster holds and how it is faring, as a client sees it. Changes nothing.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/answer.h"
#include "directory/cluster_directory.h"
#include "fabric/refusal.h"

namespace farlist {

// Slots that can hold an entry: total = live + awaiting_reuse + free. Exact on an idle cluster.
struct SlotCounts {
  uint64_t total = 0;
  uint64_t live = 0;  // Entries of lists. The lists' own heads and names are not counted anywhere.
  uint64_t awaiting_reuse = 0;  // Also those that a client has claimed and not yet used.
  uint64_t free = 0;
};

struct NodeSurvey {
  Registration registration;
  bool up = false;
  uint32_t homes = 0;                      // Of which it holds either copy.
  uint64_t live_entries = 0;               // Whose primary copy it holds.
  std::optional<fabric::Refusal> refusal;  // By whatever is at its address.
};

struct Survey {
  std::vector<NodeSurvey> nodes;
  uint32_t homes = 0;
  uint32_t homes_without_mirror = 0;
  uint32_t homes_lost = 0;
  uint64_t repairs = 0;  // Epochs that homes have had since their first, so moves count too.
  SlotCounts slots;
  std::vector<std::string> lists_affected;  // By lost homes. A sampled survey leaves this empty.
  bool list_names_lost = false;  // Then lists that can no longer be named may be affected too.
};

enum class SurveyDepth : uint8_t {
  kFull,     // Reads every slot.
  kSampled,  // Reads some thousands and scales up, so that it can run beside a measurement.
};

class Observer;

// A connection for surveys. Dead and stopped nodes delay each by a bounded time.
class Surveyor {
 public:
  static Answer<Surveyor> connect(const std::string& cluster, const std::string& secret_file = "");

  Surveyor(Surveyor&&) noexcept;
  ~Surveyor();

  Answer<Survey> survey(SurveyDepth depth);

 private:
  explicit Surveyor(std::unique_ptr<Observer> observer);

  std::unique_ptr<Observer> observer_;
};

}  // namespace farlist
