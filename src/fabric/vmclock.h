// The hypervisor's count of the times that this virtual machine was loaded from a snapshot. It has
// changed before a loaded machine runs. Linux shows it in a page of the device /dev/vmclock0
// (linux/vmclock-abi.h), if the hypervisor has one.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

#include "base/answer.h"

namespace farlist::fabric {

class Vmclock {
 public:
  static constexpr const char* kDevice = "/dev/vmclock0";

  Vmclock() = default;  // Its generation never changes.
  // Fails unless the device counts generations.
  static Answer<Vmclock> open(const std::string& path);

  uint64_t generation() const;
  const std::filesystem::path& device() const { return device_; }  // Absolute, or else empty.

 private:
  struct Page;

  std::filesystem::path device_;
  std::shared_ptr<const volatile Page> page_;
};

}  // namespace farlist::fabric
