#include "disk/drive.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include "base/descriptor.h"
#include "base/folder_lock.h"
#include "base/log.h"
#include "base/trust.h"
#include "disk/data_folder.h"

namespace farlist::disk {
namespace {

// A process that has just been killed holds the folder until the kernel has freed its memory.
constexpr Nanos kTimeToLetGo = 2 * kSecond;

class HostFile final : public File {
 public:
  // After a failed sync the page cache may show what the drive never took. So it is passed by, and
  // emptied for the sake of file systems that do not allow that.
  HostFile(Descriptor file, uint64_t size) : file_(std::move(file)), size_(size) {
    fcntl(file_.get(), F_SETFL, O_DIRECT);
    posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
  }

  uint64_t size() const override { return size_; }

  std::future<Answer<void>> read(uint64_t offset, std::span<std::byte> into) override {
    return std::async([this, offset, into] { return transfer(pread, "a read", offset, into); });
  }
  Answer<void> write(uint64_t offset, std::span<const std::byte> bytes) override {
    return transfer(pwrite, "a write", offset, bytes);
  }
  Answer<void> sync() override {
    if (fdatasync(file_.get()) != 0) return system_failure("a sync has failed");
    return {};
  }
  bool is_removed() const override {
    struct stat status {};
    return fstat(file_.get(), &status) == 0 && status.st_nlink == 0;
  }

 private:
  template <typename Byte>
  Answer<void> transfer(auto call, const char* what, uint64_t offset, std::span<Byte> bytes) const {
    while (!bytes.empty()) {
      const ssize_t done =
          call(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
      if (done < 0 && errno == EINTR) continue;
      if (done < 0) return system_failure("{} has failed", what);
      if (done == 0) return failure("{} has met the end of the file", what);
      offset += done;
      bytes = bytes.subspan(done);
    }
    return {};
  }

  Descriptor file_;
  uint64_t size_;
};

class HostDrive final : public Drive {
 public:
  HostDrive(std::filesystem::path path, Descriptor folder, std::unique_ptr<FolderLock> lock)
      : path_(std::move(path)), folder_(std::move(folder)), lock_(std::move(lock)) {}
  ~HostDrive() override {
    if (faccessat(folder_.get(), kLogName, F_OK, 0) == 0) lock_->leave_file();
  }

  Answer<std::unique_ptr<File>> open(const std::string& name) override {
    struct stat status {};
    if (fstatat(folder_.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0) {
      if (errno == ENOENT) return nullptr;
      return system_failure("cannot open {}", shown(name));
    }
    return open_own_file(path_ / name, O_RDWR).map([&](Descriptor&& file) {
      return std::make_unique<HostFile>(std::move(file), status.st_size);
    });
  }

  Answer<std::unique_ptr<File>> create(const std::string& name, uint64_t bytes) override {
    FARLIST_TRY(remove(name));
    Answer<Descriptor> file = open_own_file(path_ / name, O_RDWR | O_CREAT);
    FARLIST_TRY(file);
    if (errno = posix_fallocate(file->get(), 0, static_cast<off_t>(bytes)); errno != 0) {
      return system_failure("cannot take {} MiB for {}", bytes >> 20, shown(name));
    }
    return std::make_unique<HostFile>(std::move(*file), bytes);
  }

  Answer<void> rename(const std::string& from, const std::string& to) override {
    if (renameat(folder_.get(), from.c_str(), folder_.get(), to.c_str()) == 0) return {};
    return system_failure("cannot rename {}", shown(from));
  }

  Answer<void> remove(const std::string& name) override {
    if (unlinkat(folder_.get(), name.c_str(), 0) == 0 || errno == ENOENT) return {};
    return system_failure("cannot remove {}", shown(name));
  }

  Answer<void> sync_names() override {
    if (fsync(folder_.get()) != 0) return system_failure("cannot sync {}", path_.string());
    return {};
  }

 private:
  std::string shown(const std::string& name) const { return (path_ / name).string(); }

  std::filesystem::path path_;
  Descriptor folder_;
  std::unique_ptr<FolderLock> lock_;
};

Descriptor open_to_sync(const std::filesystem::path& folder) {
  return Descriptor(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

// Any folder on the way may be new. One that this process cannot write got no new name from it.
Answer<void> sync_way_to(std::filesystem::path folder) {
  while (folder.has_relative_path()) {
    folder = folder.parent_path();
    if (access(folder.c_str(), R_OK | W_OK) != 0) break;
    const Descriptor parent = open_to_sync(folder);
    if (!parent || (fsync(parent.get()) != 0 && errno != EINVAL)) {
      return system_failure("cannot sync {}", folder.string());
    }
  }
  return {};
}

bool is_in_memory(const Descriptor& folder) {
  struct statfs place {};
  if (fstatfs(folder.get(), &place) != 0) return false;
  const auto type = static_cast<uint32_t>(place.f_type);
  return type == TMPFS_MAGIC || type == RAMFS_MAGIC;
}

}  // namespace

Answer<std::unique_ptr<File>> open_to_read(const std::filesystem::path& file) {
  Answer<Descriptor> opened = open_own_file(file, O_RDONLY);
  FARLIST_TRY(opened);
  struct stat status {};
  if (fstat(opened->get(), &status) != 0) return system_failure("cannot open {}", file.string());
  return std::make_unique<HostFile>(std::move(*opened), status.st_size);
}

Answer<std::unique_ptr<Drive>> open_drive(const std::filesystem::path& folder) {
  const Answer<std::filesystem::path> path = trusted_folder(folder, IfMissing::kCreate);
  FARLIST_TRY(path);
  Descriptor opened = open_to_sync(*path);
  if (!opened) return system_failure("cannot open {}", path->string());
  Answer<std::unique_ptr<FolderLock>> lock = FolderLock::take(*path, kTimeToLetGo);
  FARLIST_TRY(lock);
  if (is_in_memory(opened)) {
    log::caution(fmt::format("{} is in memory, and will not outlast a power cut.", path->string()));
  }
  FARLIST_TRY(sync_way_to(*path));
  return std::make_unique<HostDrive>(*path, std::move(opened), std::move(*lock));
}

}  // namespace farlist::disk
