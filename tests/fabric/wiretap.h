#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "rig.h"

namespace farlist::fabric {

// A man in the middle who does not know the secret: a process that passes each connection on to
// `target`, records all bytes, and meddles when told to.
class Wiretap {
 public:
  enum Direction : uint8_t { kToNode, kToCaller };
  enum class Meddling : uint8_t {
    kNone,
    kFlipBit,  // In the last word of the message or the reply.
    kRepeat,
    kSubstitute,  // By a plain frame that writes `kForged` at offset 64 of region 0.
    kDrip,        // In their place a long record, a byte at a time, until the other end hangs up.
  };
  static constexpr uint64_t kForged = 666;

  explicit Wiretap(const std::string& target, uint16_t port = 0);

  const std::string& endpoint() const { return endpoint_; }
  std::string recorded() const;
  // With the next bytes that pass in this direction.
  void meddle(Direction direction, Meddling meddling) { orders_[direction] = meddling; }

 private:
  [[noreturn]] void run(const Descriptor& listener, const std::string& target) const;
  bool pass(const Descriptor& from, const Descriptor& to, Direction direction) const;

  std::string endpoint_;
  Descriptor tape_;
  std::atomic<Meddling>* orders_;
  std::optional<Child> process_;
};

}  // namespace farlist::fabric
