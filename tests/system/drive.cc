// Preloaded into a node by test_disks.py, to give its log a drive with a write cache. Only a random
// half of each write's blocks reaches the file before the sync. So SIGKILL is a power cut.
//
// While a file of one of these names lies beside the data folder, the drive is at fault:
// `fails`, `stalls`, `unreadable`, or `full`, which leaves room for one log.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <map>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

namespace {

constexpr size_t kBlock = 4096;

struct Cached {
  char bytes[kBlock];
  off_t offset;
};

std::mutex mutex;
std::map<int, std::vector<Cached>> cache;

// Empty unless the file is a log or its draft.
std::filesystem::path folder_of(int file) {
  std::error_code error;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), error);
  return path.stem() == "log" ? path.parent_path() : "";
}

bool has(const std::filesystem::path& folder, const char* name) {
  return access((folder.parent_path() / name).c_str(), F_OK) == 0;
}

void put_down(int file, const Cached& block) {
  fcntl(file, F_SETFL, 0);  // A block at a time would be slow with O_DIRECT.
  if (syscall(SYS_pwrite64, file, block.bytes, kBlock, block.offset) != kBlock) std::abort();
}

}  // namespace

extern "C" {

ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  if (folder_of(file).empty()) return syscall(SYS_pwrite64, file, bytes, count, offset);
  const std::scoped_lock lock(mutex);
  for (size_t at = 0; at < count; at += kBlock) {
    Cached block{{}, static_cast<off_t>(offset + at)};
    std::copy_n(static_cast<const char*>(bytes) + at, kBlock, block.bytes);
    std::rand() % 2 == 0 ? put_down(file, block) : cache[file].push_back(block);
  }
  return static_cast<ssize_t>(count);
}

// It spares the anchors, unless the mark is not empty.
ssize_t pread(int file, void* bytes, size_t count, off_t offset) {
  const std::filesystem::path folder = folder_of(file);
  if (!folder.empty() && has(folder, "unreadable") &&
      (offset >= static_cast<off_t>(2 * kBlock) ||
       !is_empty(folder.parent_path() / "unreadable"))) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, file, bytes, count, offset);
}

int statvfs(const char* path, struct statvfs* room) noexcept {
  const int result = reinterpret_cast<decltype(&statvfs)>(dlsym(RTLD_NEXT, "statvfs"))(path, room);
  if (has(path, "full")) room->f_bavail = 0;
  return result;
}

// The machine's own power stays on, so nothing need reach its real drive.
int fdatasync(int file) {
  const std::filesystem::path folder = folder_of(file);
  if (folder.empty()) return static_cast<int>(syscall(SYS_fdatasync, file));
  do usleep(2000);
  while (has(folder, "stalls"));
  const std::scoped_lock lock(mutex);
  const bool fails = has(folder, "fails");
  for (const Cached& block : std::exchange(cache[file], {})) {
    if (!fails) put_down(file, block);
  }
  if (fails) errno = EIO;
  return fails ? -1 : 0;
}

int posix_fallocate(int file, off_t offset, off_t count) {
  const std::filesystem::path folder = folder_of(file);
  if (!folder.empty() && has(folder, "full") && exists(folder / "log")) return ENOSPC;
  return ftruncate(file, offset + count) == 0 ? 0 : errno;
}

}  // extern "C"
