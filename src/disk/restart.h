// What a node does with the log that it finds when it starts.
//
// W10: It *resumes* only as the incarnation that the directory names, from a sound log, and once a
//     quorum has shown no later beat or stamp. To all others it has then only paused. Otherwise it
//     starts empty, as an heir (node/succession.h), and gets fresh copies.
// W17: The label says which node it is. Options that contradict the label are *refused* until the
//     cluster has *let go* of that log (node/log_owner.h). An address is no part of that: a node
//     may resume at another (W18 of membership/resumption.h).
#pragma once

#include "disk/format.h"

namespace farlist::disk {

// What the directory and the witnesses say about the log's incarnation (membership/resumption.h).
enum class Standing : uint8_t { kUnknown, kCurrent, kOutrun, kSuperseded, kRetired };

// The node that the process has been told to be.
struct Applicant {
  uint64_t cluster = 0;
  std::optional<uint64_t> node;
  std::string machine;
  Shape shape;
};

// All that is known so far.
struct Evidence {
  bool has_log = false;
  std::optional<Anchor> anchor;
  bool has_bad_group = false;
  Standing standing = Standing::kUnknown;
  bool is_let_go = false;
};

enum class Restart : uint8_t {
  kResume,
  kWait,
  kRefuseAnotherCluster,
  kRefuseAnotherNode,
  kRefuseLessMemory,
  kEmptyForNoLog,
  kEmptyForDamage,
  kEmptyForAnotherNode,
  kEmptyForOtherMemory,
  kEmptyForAge,
  kEmptyForASuccessor,
  kEmptyForRetirement,
};

constexpr bool starts_empty(Restart restart) { return restart >= Restart::kEmptyForNoLog; }
constexpr bool is_refused(Restart restart) {
  return restart > Restart::kWait && !starts_empty(restart);
}

// More evidence never turns an empty start into another kind.
Restart decide_restart(const Applicant& applicant, const Evidence& evidence);
// The reason, as a clause about "its log".
std::string explain(Restart restart, const Evidence& evidence);

}  // namespace farlist::disk
