#include "fabric/vmclock.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

#include "base/descriptor.h"

namespace farlist::fabric {

// The page's beginning. It is little-endian, like our own words.
struct Vmclock::Page {
  static constexpr uint32_t kMagic = 0x4B4C4356;
  static constexpr uint64_t kCountsGenerations = uint64_t{1} << 8;

  uint32_t magic;
  uint32_t bytes;
  uint64_t version_and_disruptions[2];
  uint64_t flags;
  uint64_t clock[9];
  // Only its changes matter, so it is read without the page's sequence lock.
  uint64_t generation;
};

Answer<Vmclock> Vmclock::open(const std::string& path) {
  static_assert(offsetof(Page, flags) == 24 && offsetof(Page, generation) == 104);
  const Descriptor device(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  Page head{};
  const ssize_t count = device ? read(device.get(), &head, sizeof head) : -1;
  if (count < 0) return failure("{} cannot be read: {}", path, std::strerror(errno));
  if (count != sizeof head || head.magic != Page::kMagic) return failure("{} is no vmclock", path);
  if (head.bytes < sizeof head || (head.flags & Page::kCountsGenerations) == 0) {
    return failure("{} does not count generations", path);
  }
  const size_t bytes = sysconf(_SC_PAGESIZE);  // The driver maps no other size.
  void* const start = mmap(nullptr, bytes, PROT_READ, MAP_SHARED, device.get(), 0);
  if (start == MAP_FAILED) return failure("{} cannot be mapped: {}", path, std::strerror(errno));
  Vmclock clock;
  std::error_code error;
  clock.device_ = std::filesystem::absolute(path, error);
  clock.page_ = {static_cast<const Page*>(start), [=](auto*) { munmap(start, bytes); }};
  if (error) return failure("{} has no absolute name: {}", path, error.message());
  return clock;
}

uint64_t Vmclock::generation() const { return page_ ? page_->generation : 0; }

}  // namespace farlist::fabric
