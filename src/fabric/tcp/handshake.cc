#include "fabric/tcp/handshake.h"

#include <sodium.h>

namespace farlist::fabric::tcp {
namespace {

static_assert(sizeof(Proof) == crypto_auth_BYTES);

Nonce fresh_nonce() {
  Nonce nonce;
  randombytes_buf(nonce.data(), nonce.size());
  return nonce;
}

bool same_in_constant_time(const Proof& a, const Proof& b) {
  return crypto_verify_32(a.data(), b.data()) == 0;
}

}  // namespace

Answer<Secret> Secret::from(const std::string& text) {
  static_assert(sizeof(key_) == crypto_auth_KEYBYTES);
  if (sodium_init() < 0) return failure("cannot start libsodium");
  Secret secret;
  crypto_generichash(secret.key_.data(), secret.key_.size(),
                     reinterpret_cast<const uint8_t*>(text.data()), text.size(), nullptr, 0);
  return secret;
}

Challenge Secret::challenge() { return {Challenge::kMagic, fresh_nonce()}; }

Response Secret::respond(const Challenge& challenge) const {
  const Nonce nonce = fresh_nonce();
  return {nonce, prove(Role::kClient, challenge.nonce, nonce)};
}

std::optional<Admission> Secret::admit(const Challenge& challenge, const Response& response) const {
  const Proof expected = prove(Role::kClient, challenge.nonce, response.nonce);
  if (!same_in_constant_time(response.proof, expected)) return std::nullopt;
  return Admission{prove(Role::kNode, challenge.nonce, response.nonce)};
}

bool Secret::trusts(const Challenge& challenge, const Response& response,
                    const Admission& admission) const {
  return same_in_constant_time(admission.proof,
                               prove(Role::kNode, challenge.nonce, response.nonce));
}

Proof Secret::prove(Role role, const Nonce& node, const Nonce& client) const {
  const struct {
    Role role;
    Nonce node;
    Nonce client;
  } claim{role, node, client};
  static_assert(sizeof(claim) == sizeof(Role) + 2 * sizeof(Nonce), "padding would be signed too");
  Proof proof;
  crypto_auth(proof.data(), reinterpret_cast<const uint8_t*>(&claim), sizeof(claim), key_.data());
  return proof;
}

}  // namespace farlist::fabric::tcp
