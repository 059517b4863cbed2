// Preloaded into a command by stall.py. It stops the process, once, just before the call named by
// $STALL_CALL on a file whose path contains $STALL_FILE. Of a rename that is the new name, with
// a dollar sign at its end. Of a send it is the text that is sent. It passes over all calls
// until it has seen one with $STALL_AFTER, and then over $STALL_SKIP that it would stop at.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <string>

namespace {

std::atomic<bool> is_armed = false;
std::atomic<int> matches = 0;

bool is_awaited(const char* call) {
  const char* const awaited = std::getenv("STALL_CALL");
  return awaited != nullptr && std::strcmp(call, awaited) == 0;
}

void stall_at(const char* call, const char* path) {
  if (!is_awaited(call)) return;
  if (std::strstr(path, std::getenv("STALL_AFTER")) != nullptr) is_armed = true;
  if (!is_armed || std::strstr(path, std::getenv("STALL_FILE")) == nullptr) return;
  if (matches++ == std::atoi(std::getenv("STALL_SKIP"))) std::raise(SIGSTOP);
}

// With a `name`, the file is the folder that has it.
void stall_at(const char* call, int file, const char* name = nullptr) {
  if (!is_awaited(call)) return;
  std::array<char, 4096> path{};
  const std::string link = "/proc/self/fd/" + std::to_string(file);
  if (readlink(link.c_str(), path.data(), path.size() - 1) <= 0) return;
  stall_at(call, name == nullptr ? path.data() : (std::string(path.data()) + '/' + name).c_str());
}

// The nodes that `up` starts are not to stall.
[[gnu::constructor]] void spare_children() { unsetenv("LD_PRELOAD"); }

}  // namespace

extern "C" {

ssize_t read(int file, void* bytes, size_t count) {
  stall_at("read", file);
  return syscall(SYS_read, file, bytes, count);
}

ssize_t pread(int file, void* bytes, size_t count, off_t offset) {
  stall_at("read", file);
  return syscall(SYS_pread64, file, bytes, count, offset);
}

ssize_t write(int file, const void* bytes, size_t count) {
  stall_at("write", file);
  return syscall(SYS_write, file, bytes, count);
}

ssize_t send(int socket, const void* bytes, size_t count, int flags) {
  stall_at("send", std::string(static_cast<const char*>(bytes), count).c_str());
  return syscall(SYS_sendto, socket, bytes, count, flags, nullptr, 0);
}

int fsync(int file) {
  stall_at("fsync", file);
  return static_cast<int>(syscall(SYS_fsync, file));
}

int flock(int file, int operation) noexcept {
  stall_at("flock", file);
  return static_cast<int>(syscall(SYS_flock, file, operation));
}

int lstat(const char* path, struct stat* status) noexcept {
  stall_at("lstat", path);
  return fstatat(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}

int unlink(const char* path) noexcept {
  stall_at("unlink", path);
  return static_cast<int>(syscall(SYS_unlinkat, AT_FDCWD, path, 0));
}

int unlinkat(int folder, const char* name, int flags) noexcept {
  stall_at("unlink", folder, name);
  return static_cast<int>(syscall(SYS_unlinkat, folder, name, flags));
}

int renameat(int old_folder, const char* old_name, int new_folder, const char* new_name) noexcept {
  stall_at("rename", (std::string(new_name) + '$').c_str());
  return static_cast<int>(syscall(SYS_renameat, old_folder, old_name, new_folder, new_name));
}

}  // extern "C"
