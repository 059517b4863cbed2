#pragma once

#include <cstddef>
#include <memory>

#include "base/answer.h"
#include "base/prefetch.h"

namespace farlist::fabric {

constexpr size_t kSmallPageBytes = 4096;
constexpr size_t kHugePageBytes = size_t{2} << 20;

// Owns a range of addresses, aligned so that huge pages can back it.
class Mapping {
 public:
  Mapping() = default;

  // Private zeros, resident on return.
  static Answer<Mapping> anonymous(size_t bytes);
  // Part of a file, shared with whoever else maps it.
  static Answer<Mapping> of_file(int fd, size_t offset, size_t bytes);

  std::byte* data() const { return data_; }

 private:
  struct Unmap {
    size_t bytes;
    void operator()(std::byte* start) const;
  };

  static Answer<Mapping> reserve(size_t bytes);

  std::unique_ptr<std::byte, Unmap> reserved_{nullptr, Unmap{0}};
  std::byte* data_ = nullptr;
};

}  // namespace farlist::fabric
