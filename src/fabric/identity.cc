#include "fabric/identity.h"

#include <random>

#include "base/random.h"

namespace farlist::fabric {

uint64_t draw_id() {
  std::random_device entropy;
  return std::uniform_int_distribution<uint64_t>(1)(entropy);
}

uint64_t Identity::fingerprint() const {
  uint64_t sum = mix(mix(mix(mix(kWireVersion) + cluster) + node) + incarnation);
  for (const char letter : machine) sum = mix(sum + static_cast<uint8_t>(letter));
  return sum;
}

}  // namespace farlist::fabric
