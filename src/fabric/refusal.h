// Why a caller and the process at a node's address would not talk to each other.
//
// A refusal comes before either end has proved anything, so anyone can forge one. It only
// chooses the text of an error, and never decides anything about data.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/log.h"

namespace farlist::fabric {

// If several apply, the first is given.
enum class Refusal : uint8_t {
  kOtherVersion,
  kOtherCluster,
  kOtherNode,
  kOtherIncarnation,
  kOtherMachine,
  kCallerHasNoSecret,
  kNodeHasNoSecret,
  kWrongSecret,
  kBadHandshake,  // The other end is not farlist, or the handshake was altered or replayed.
};
constexpr size_t kRefusalKinds = static_cast<size_t>(Refusal::kBadHandshake) + 1;

// Whether the process that refused said that it is the one that the caller meant.
constexpr bool is_about_secret(Refusal refusal) {
  return refusal == Refusal::kCallerHasNoSecret || refusal == Refusal::kNodeHasNoSecret ||
         refusal == Refusal::kWrongSecret;
}

// For the caller to say of a node, as in "node 3 at 10.0.0.7:7400: ...".
std::string_view tell_caller(Refusal refusal);

// For a node, which logs whom it refuses and who refuses it. Each kind of refusal is logged at most
// once in a few seconds, so that an attacker cannot fill a disk.
class RefusalLog {
 public:
  void refused(const std::string& caller, Refusal refusal);
  void was_refused(const std::string& node, Refusal refusal);

 private:
  std::array<log::RateLimit, kRefusalKinds> given_;
  std::array<log::RateLimit, kRefusalKinds> received_;
};

}  // namespace farlist::fabric
