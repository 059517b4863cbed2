#include "fabric/serve.h"

#include "fabric/idle_strategy.h"

namespace farlist::fabric {
namespace {

RegionId address_of(std::span<const std::byte> message) {
  ChainHeader first{};
  if (message.size() < sizeof(MessageHeader) + sizeof first) return 0;
  std::memcpy(&first, message.data() + sizeof(MessageHeader), sizeof first);
  return first.region;
}

}  // namespace

Target Service::target_of(std::span<const std::byte> message) const {
  const RegionId first = gate_ != nullptr ? address_of(message) : 0;
  if (first == kToTheLedger || first == kForAVote || first == kEvenInDoubt) return Target::kLedger;
  return first == kOnlyProbes ? Target::kProbes : Target::kRegions;
}

std::optional<CheckedMessage> Service::check(Target target,
                                             std::span<const std::byte> message) const {
  const std::optional<CheckedMessage> checked = memory_of(target).check(message);
  if (checked && target == Target::kProbes && checked->verbs != 0) return std::nullopt;  // G5
  return checked;
}

inline std::unique_lock<std::mutex> Service::take_turn(Target target) {
  std::mutex* const turn = target == Target::kLedger ? &gate_->ledgers_mutex() : turn_;
  return turn != nullptr ? lock_soon(*turn) : std::unique_lock<std::mutex>();
}

Hold Service::hold_without_message() {
  const std::unique_lock turn = take_turn(Target::kRegions);
  return hold();
}

Service::Outcome Service::run(Target target, const CheckedMessage& message, uint64_t* reply) {
  const std::unique_lock turn = take_turn(target);  // F1
  if (gate_ != nullptr && gate_->disk() != nullptr) {
    return run_through(*gate_->disk(), target, message, reply);
  }
  const size_t reply_words = memory_of(target).run(message, reply);
  if (target != Target::kRegions) return {reply_words};  // G4, G5
  counters_->add(1, message.verbs);
  return {reply_words, hold()};  // G7
}

// A batch whose stamp covers a group that is not yet synced is also closed after this message.
Service::Outcome Service::run_through(Disk& disk, Target target, const CheckedMessage& message,
                                      uint64_t* reply) {
  const Disk::Target part = target == Target::kRegions                  ? Disk::Target::kRegions
                            : target == Target::kProbes                 ? Disk::Target::kProbes
                            : address_of(message.bytes) == kToTheLedger ? Disk::Target::kLedger
                                                                        : Disk::Target::kVotes;
  const auto [reply_words, needs] = disk.run(part, message, reply);
  if (target != Target::kRegions) return {reply_words, {.synced = needs}};  // G10
  counters_->add(1, message.verbs);
  return {reply_words, needs > disk.stamp() ? Hold{.stamped = needs} : hold()};  // G11
}

bool Service::takes(std::span<const std::byte> message) const {
  return gate_ == nullptr || !gate_->is_in_doubt() || address_of(message) == kEvenInDoubt;
}

}  // namespace farlist::fabric
