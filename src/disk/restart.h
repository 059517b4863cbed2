// What a node does with the log that it finds when it starts.
//
// W10: It *resumes* only as the incarnation that the directory names, from a sound log, at the same
//     address, and once a quorum has shown no later beat or stamp. To all others it has then only
//     paused. Otherwise it starts empty, as an heir (node/succession.h), and gets fresh copies.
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
  std::string endpoint;
  Shape shape;
};

// All that is known so far.
struct Evidence {
  bool has_log = false;
  std::optional<Anchor> anchor;
  bool has_bad_group = false;
  Standing standing = Standing::kUnknown;
};

enum class Restart : uint8_t {
  kResume,
  kWait,
  kEmptyForNoLog,
  kEmptyForDamage,
  kEmptyForAnotherCluster,
  kEmptyForAnotherNode,
  kEmptyForOtherOptions,
  kEmptyForAge,
  kEmptyForASuccessor,
  kEmptyForRetirement,
};

constexpr bool starts_empty(Restart restart) { return restart >= Restart::kEmptyForNoLog; }

// More evidence never turns an empty start into another kind.
Restart decide_restart(const Applicant& applicant, const Evidence& evidence);
// The reason, as a clause about "its log".
std::string explain(Restart restart, const Evidence& evidence);

}  // namespace farlist::disk
