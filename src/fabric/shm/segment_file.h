#pragma once

#include <span>
#include <string>

#include "base/answer.h"
#include "base/descriptor.h"
#include "fabric/mapping.h"
#include "fabric/shm/layout.h"

namespace farlist::fabric::shm {

// An open segment, with its header mapped.
class SegmentFile {
 public:
  static Answer<SegmentFile> open(const std::string& name);

  SegmentHeader& header() const { return *reinterpret_cast<SegmentHeader*>(header_.data()); }

  Answer<Mapping> map(size_t offset, size_t bytes) const {
    return Mapping::of_file(file_.get(), offset, bytes);
  }

  // Backs a range with memory, so that a full /dev/shm is an error here and not a SIGBUS later.
  // The caller has the range mapped at `mapped`.
  Answer<void> allocate(size_t offset, std::span<std::byte> mapped) const;
  // The same for the huge page around `offset`, which becomes one if the kernel can make it so.
  Answer<void> allocate_huge_page(size_t offset) const;
  // Lengthens the file by a hole, unless it is so long already.
  Answer<void> grow_to(size_t bytes) const;

  // Never waits. The kernel releases an area when this file is closed or its process ends.
  bool try_hold(AreaId area) const;
  void release(AreaId area) const;
  // The same for the right to begin a node's next generation (S6).
  bool try_hold_start(NodeId node) const { return try_hold(kMaxAreas + node); }
  void release_start(NodeId node) const { release(kMaxAreas + node); }

 private:
  SegmentFile(Descriptor file, Mapping header)
      : file_(std::move(file)), header_(std::move(header)) {}

  Descriptor file_;
  Mapping header_;
};

}  // namespace farlist::fabric::shm
