#include "fabric/shm/segment_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <utility>

#include "base/trust.h"
#include "fabric/segment.h"

namespace farlist::fabric {
namespace {

constexpr int kAdviseCollapse = 25;  // MADV_COLLAPSE, of Linux 6.1, which glibc 2.36 does not name.

using Preamble = std::array<uint64_t, 2>;
constexpr Preamble kPreamble = {shm::SegmentHeader::kMagic, kWireVersion};

std::string path_of(const std::string& name) { return "/dev/shm/" + name; }

bool set_lock(const Descriptor& file, shm::AreaId area, short type) {
  struct flock range = {.l_type = type, .l_whence = SEEK_SET, .l_start = area, .l_len = 1};
  return fcntl(file.get(), F_OFD_SETLK, &range) == 0;
}

// Anybody can make a file of this name once ours has gone, as it has after a reboot.
bool is_our_segment(const Descriptor& file) {
  struct stat status = {};
  Preamble preamble{};
  return fstat(file.get(), &status) == 0 &&
         std::cmp_greater_equal(status.st_size, shm::kLeastSegmentBytes) &&
         status.st_uid == geteuid() && (status.st_mode & (S_IRWXG | S_IRWXO)) == 0 &&
         pread(file.get(), &preamble, sizeof(preamble), 0) == sizeof(preamble) &&
         preamble == kPreamble;
}

}  // namespace

Answer<void> create_shm_segment(const std::string& name) {
  const Descriptor file(shm_open(name.c_str(), O_RDWR | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR));
  if (!file) return system_failure("cannot create {}", path_of(name));
  if (ftruncate(file.get(), shm::kLeastSegmentBytes) != 0 ||
      fallocate(file.get(), 0, 0, offsetof(shm::SegmentHeader, inboxes)) != 0 ||
      pwrite(file.get(), &kPreamble, sizeof(kPreamble), 0) != sizeof(kPreamble)) {
    auto failed = system_failure("cannot set up {}", path_of(name));
    remove_shm_segment(name);
    return failed;
  }
  return {};
}

// Without its magic, nobody joins it by way of a process that still has it open.
void remove_shm_segment(const std::string& name) {
  constexpr uint64_t kNoMagic = 0;
  const Answer<Descriptor> file = open_shared_memory(path_of(name));
  if (file && is_our_segment(*file))
    std::ignore = pwrite(file->get(), &kNoMagic, sizeof kNoMagic, 0);
  shm_unlink(name.c_str());
}

namespace shm {

Answer<SegmentFile> SegmentFile::open(const std::string& name) {
  Answer<Descriptor> file = open_shared_memory(path_of(name));
  FARLIST_TRY(file);
  if (!is_our_segment(*file)) {
    return failure("{} is not a private segment of this version of farlist", path_of(name));
  }
  Answer<Mapping> header = Mapping::of_file(file->get(), 0, sizeof(SegmentHeader));
  FARLIST_TRY(header);
  return SegmentFile(std::move(*file), std::move(*header));
}

// fallocate locks the file, which all clients share. On crowded cores they would wait for that lock
// for seconds (journal/crowded-cores.md), so it is only for kernels before 5.14, and for the error.
Answer<void> SegmentFile::allocate(size_t offset, std::span<std::byte> mapped) const {
  const size_t into_page = reinterpret_cast<uintptr_t>(mapped.data()) % getpagesize();
  for (;;) {
    int result = madvise(mapped.data() - into_page, mapped.size() + into_page, MADV_POPULATE_WRITE);
    if (result != 0 && errno != EINTR) {
      result = fallocate(file_.get(), 0, static_cast<off_t>(offset), std::ssize(mapped));
    }
    if (result == 0) return {};
    if (errno != EINTR) {
      return system_failure("/dev/shm needs 2 MiB for each client and 4 to spare");
    }
  }
}

Answer<void> SegmentFile::allocate_huge_page(size_t offset) const {
  offset -= offset % kHugePageBytes;
  const Answer<Mapping> page = map(offset, kHugePageBytes);
  FARLIST_TRY(page);
  FARLIST_TRY(allocate(offset, {page->data(), kHugePageBytes}));
  madvise(page->data(), kHugePageBytes, kAdviseCollapse);  // If refused, it is only slower.
  return {};
}

// Unlike ftruncate, fallocate never undoes what another process has just added.
Answer<void> SegmentFile::grow_to(size_t bytes) const {
  struct stat status = {};
  if (fstat(file_.get(), &status) == 0 && std::cmp_greater_equal(status.st_size, bytes)) return {};
  rlimit limit{};
  if (getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < bytes) {
    return failure("this node needs {} bytes in a sparse file; raise `ulimit -Hf`", bytes);
  }
  while (fallocate(file_.get(), 0, static_cast<off_t>(bytes - 1), 1) != 0) {
    if (errno != EINTR) return system_failure("cannot enlarge the cluster's file in /dev/shm");
  }
  return {};
}

bool SegmentFile::try_hold(AreaId area) const { return set_lock(file_, area, F_WRLCK); }

void SegmentFile::release(AreaId area) const { set_lock(file_, area, F_UNLCK); }

}  // namespace shm
}  // namespace farlist::fabric
