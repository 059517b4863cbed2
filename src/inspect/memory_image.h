// A copy in this process of every slot and fan that is in use, on which `farlist check` follows the
// lists' links. It is not a snapshot. On a busy cluster, a flaw means something only if later
// images show it too. Of most entries it keeps only a word (sound_runs.h).
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <map>
#include <set>
#include <string>

#include "base/progress.h"
#include "inspect/sound_runs.h"

namespace farlist {

struct CheckReport {
  uint64_t lists = 0;
  uint64_t entries = 0;
  // A flaw's identity quotes the words concerned, so two images give the same one only if those
  // have not changed. It rests on no others, whose changes would make it pass for work in progress.
  std::set<std::string> flaws;
  // Those of `flaws` that say that a home is lost, out of reach or unprotected. One image proves
  // them, since neither the clients' work nor the janitors' looks like that.
  std::set<std::string> flaws_of_homes;
  // Those of `flaws` that may be what a dead client has left, and that the sweep would then clear.
  std::set<std::string> leftovers;
  // Whether all flaws are such, and the upkeep has had no chance at them. Only `audit` sets it.
  bool awaits_upkeep = false;
  // For those of `flaws` that are breaks, the link alone. The rest of the text says what the link's
  // target holds, and that changes as other lists take a slot which the link should have left.
  std::map<std::string, std::string> links_of_breaks;
  uint32_t homes_unread = 0;             // Which the image lacks, though they are not lost.
  std::set<std::string> lists_affected;  // The lists that need a lost home.
  // Part of the catalogue is lost. A list that has lost its head as well can no longer be named.
  bool names_lost = false;

  // What two images have in common if they show the same flaw.
  const std::string& identity_of(const std::string& flaw) const {
    const auto link = links_of_breaks.find(flaw);
    return link != links_of_breaks.end() ? link->second : flaw;
  }
};

struct ImageOptions {
  Progress progress;
  // Up to so many slots all are kept whole, which saves reading their successors.
  size_t slots_kept_whole = 100'000;
};

class MemoryImage {
 public:
  static Answer<CheckReport> read_and_check(Observer& observer,
                                            const ImageOptions& options = ImageOptions());

 private:
  enum class Outcome : uint8_t { kWhole, kLost, kFlawed };

  // How far the links of one list have been followed.
  struct Trail {
    List list;
    std::vector<const Slot*>& entries;  // Those that are present, and are kept whole.
    std::optional<Key> passed;          // The key of the last node.
  };

  MemoryImage(Observer& observer, const ImageOptions& options)
      : observer_(observer), options_(options), runs_(observer) {}

  // A slot as the primary has it, whose link differs on the mirror.
  struct Fork {
    Slot slot;
    Pointer on_mirror;
  };

  Task<bool> take(HomeId home);
  void add_ends_of_runs();
  void compare(std::span<const Slot> on_primary, std::span<const Slot> on_mirror);
  void check_fork(const Fork& fork);
  void check_placement(HomeId home);
  void note_flaw_of_home(const std::string& flaw);
  void note_leftover(const std::string& flaw);

  void trace_catalogue(uint32_t part);
  void trace_list(const Name& name, List list);
  bool has_stone_before_a_loss(List list) const;
  // Follows a list's links from its head, and appends the entries that are present.
  Outcome trace(List list, std::vector<const Slot*>& entries);
  // Goes on from `start` to the list's end, or to a *break*, which is a link that is flawed.
  Outcome follow(Trail& trail, Pointer start);
  bool needs_a_lost_slip(const Slot& member);
  // The slots that are written as entries of the list and are not marked, by key.
  const std::vector<const Slot*>& candidates_of(List list);
  // A slot in use or a stone of a fan in use, or null.
  const Slot* node_at(Pointer node);
  void check_for_leak(const Slot& slot);
  void check_for_leak(const Fan& fan);
  Outcome outcome_of(List list) const;

  Observer& observer_;
  ImageOptions options_;
  SoundRuns runs_;
  size_t homes_read_ = 0;
  absl::node_hash_map<uint32_t, Slot> slots_;   // By block.
  absl::flat_hash_map<uint32_t, Fan> fans_;     // Likewise.
  absl::node_hash_map<uint64_t, Slot> stones_;  // Those that links have led to, by pointer.
  absl::flat_hash_set<const Slot*> reached_;
  absl::flat_hash_map<uint32_t, Outcome> outcomes_;                     // By list.
  absl::flat_hash_map<uint32_t, std::vector<const Slot*>> candidates_;  // Likewise.
  std::vector<Fork> forks_;
  CheckReport report_;
};

}  // namespace farlist
