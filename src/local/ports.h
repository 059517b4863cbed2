// Where the processes of a cluster on this machine listen, if their ports must be known beforehand.
#pragma once

#include <string>
#include <vector>

#include "base/answer.h"
#include "base/descriptor.h"

namespace farlist {

// Ports on the loopback that are free. They lie below those that the kernel deals out, and no other
// `Ports` of any process gives one of them while this object lives.
class Ports {
 public:
  // At 127.0.0.1.
  Ports() = default;
  // At an address that is drawn from 127.0.0.0/8. No other cluster has it, so these ports stay free
  // for as long as their processes are stopped.
  static Ports at_an_own_host();

  // Each is HOST:PORT.
  Answer<std::vector<std::string>> draw(size_t count);
  // Gives `address` if that is free, and otherwise draws another.
  Answer<std::string> keep_or_draw(const std::string& address);

 private:
  bool claim(const std::string& address);

  std::string host_ = "127.0.0.1";
  std::vector<std::string> given_;
  std::vector<Descriptor> claims_;  // The UDP port of the same number stands for a claim.
};

}  // namespace farlist
