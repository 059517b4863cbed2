#include "disk/restart.h"

namespace farlist::disk {

Restart decide_restart(const Applicant& applicant, const Evidence& evidence) {
  if (!evidence.has_log) return Restart::kEmptyForNoLog;
  if (!evidence.anchor) return Restart::kEmptyForDamage;
  const Label& label = evidence.anchor->label;
  if (label.cluster != applicant.cluster) return Restart::kRefuseAnotherCluster;
  if (label.node != applicant.node.value_or(label.node) ||
      label.machine != Label::Text::of(applicant.machine)) {
    return evidence.is_let_go ? Restart::kEmptyForAnotherNode : Restart::kRefuseAnotherNode;
  }
  if (const Shape& shape = evidence.anchor->shape; shape != applicant.shape) {
    const bool may_follow = evidence.is_let_go || applicant.shape.bytes() > shape.bytes();
    return may_follow ? Restart::kEmptyForOtherMemory : Restart::kRefuseLessMemory;
  }
  if (evidence.has_bad_group) return Restart::kEmptyForDamage;
  switch (evidence.standing) {
    case Standing::kCurrent:
      return Restart::kResume;
    case Standing::kOutrun:
      return Restart::kEmptyForAge;
    case Standing::kSuperseded:
      return Restart::kEmptyForASuccessor;
    case Standing::kRetired:
      return Restart::kEmptyForRetirement;
    case Standing::kUnknown:
      break;
  }
  return Restart::kWait;
}

std::string explain(Restart restart, const Evidence& evidence) {
  const Anchor anchor = evidence.anchor.value_or(Anchor());
  const Label& label = anchor.label;
  switch (restart) {
    case Restart::kResume:
      return "its log is current";
    case Restart::kWait:
      return "its log may be out of date";
    case Restart::kEmptyForNoLog:
      return "its log is missing";
    case Restart::kEmptyForDamage:
      return "its log is damaged";
    case Restart::kRefuseAnotherCluster:
      return "its log is of another cluster";
    case Restart::kRefuseAnotherNode:
    case Restart::kEmptyForAnotherNode:
      return fmt::format("its log is that of node {} of machine {}", label.node,
                         label.machine.string());
    case Restart::kRefuseLessMemory:
    case Restart::kEmptyForOtherMemory:
      return fmt::format("its log is for {} MiB", anchor.shape.mib());
    case Restart::kEmptyForAge:
      return "its log is out of date, as its witnesses or etcd show";
    case Restart::kEmptyForASuccessor:
      return "its log is out of date: another process has followed";
    case Restart::kEmptyForRetirement:
      return "its log is of a process that has been retired";
  }
  return {};
}

}  // namespace farlist::disk
