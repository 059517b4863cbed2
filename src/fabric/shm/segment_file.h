#pragma once

#include <string>

#include "base/answer.h"
#include "fabric/descriptor.h"
#include "fabric/mapping.h"
#include "fabric/shm/layout.h"

namespace farlist::fabric::shm {

// An open segment, with its lobby mapped.
class SegmentFile {
 public:
  static Answer<SegmentFile> open(const std::string& name);

  Lobby& lobby() const { return *reinterpret_cast<Lobby*>(lobby_.data()); }

  Answer<Mapping> map(size_t offset, size_t bytes) const {
    return Mapping::of_file(file_.get(), offset, bytes);
  }

  // Backs a range with memory, so that a full /dev/shm is an error here and not a SIGBUS later.
  Answer<void> allocate(size_t offset, size_t bytes) const;
  // The same for the huge page around `offset`, which becomes one if the kernel can make it so.
  Answer<void> allocate_huge_page(size_t offset) const;

  // Never waits. The kernel releases a place when this file is closed or its process ends.
  bool try_hold(PlaceId place) const;
  void release(PlaceId place) const;

 private:
  SegmentFile(Descriptor file, Mapping lobby) : file_(std::move(file)), lobby_(std::move(lobby)) {}

  Descriptor file_;
  Mapping lobby_;
};

}  // namespace farlist::fabric::shm
