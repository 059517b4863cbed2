// Before any message, client and node prove to each other that they have the cluster's secret:
//
//   node    Challenge   a fresh nonce
//   client  Response    a fresh nonce, and a MAC of both as the client
//   node    Admission   a MAC of both as the node, or zeros for a refusal
//
// The client goes first, so that a stranger who merely connects gets nothing to guess against. An
// empty secret takes the same steps. What follows is neither encrypted nor signed: this keeps out
// whoever can reach the port, and not whoever can tamper with the network.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>

#include "base/answer.h"

namespace farlist::fabric::tcp {

using Nonce = std::array<uint8_t, 32>;
using Proof = std::array<uint8_t, 32>;

struct Challenge {
  static constexpr uint64_t kMagic = 0x31'7063'746c'7261'66;  // "farltcp1"

  uint64_t magic;
  Nonce nonce;
};

struct Response {
  Nonce nonce;
  Proof proof;
};

struct Admission {
  Proof proof;
};

class Secret {
 public:
  static Answer<Secret> from(const std::string& text);

  static Challenge challenge();
  Response respond(const Challenge& challenge) const;
  // Nothing if the response proves nothing.
  std::optional<Admission> admit(const Challenge& challenge, const Response& response) const;
  bool trusts(const Challenge& challenge, const Response& response,
              const Admission& admission) const;

 private:
  // Part of each proof, so that one cannot be sent back as the other.
  enum class Role : uint8_t { kClient, kNode };

  Proof prove(Role role, const Nonce& node, const Nonce& client) const;

  std::array<uint8_t, 32> key_{};
};

// Each step of the handshake is one frame.
template <typename Step>
std::span<const std::byte> encode(const Step& step) {
  return std::as_bytes(std::span(&step, 1));
}

template <typename Step>
std::optional<Step> decode(std::span<const std::byte> frame) {
  if (frame.size() != sizeof(Step)) return std::nullopt;
  Step step;
  std::memcpy(&step, frame.data(), sizeof(Step));
  return step;
}

}  // namespace farlist::fabric::tcp
