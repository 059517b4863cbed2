#include "base/trust.h"

#include <fcntl.h>
#include <grp.h>
#include <linux/magic.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <optional>
#include <string_view>
#include <vector>

#include "base/files.h"

namespace farlist {
namespace {

using std::filesystem::path;

constexpr int kMostLinks = 40;  // In one path, as in the kernel.
constexpr mode_t kOutputMode = 0666;

// A file, folder or symbolic link, held open so that it stays the one that was examined.
struct Found {
  Descriptor handle;
  path where;
  struct stat status {};
};

std::optional<Found> find_at(int folder, const path& name, path where, int flags = O_PATH) {
  Found found{
      Descriptor(openat(folder, name.c_str(), flags | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR)),
      std::move(where)};
  if (!found.handle || fstat(found.handle.get(), &found.status) != 0) return std::nullopt;
  return found;
}

std::optional<Found> find_in(const Found& folder, const path& name) {
  return find_at(folder.handle.get(), name, (folder.where / name).lexically_normal());
}

bool is_caller_or_root(uid_t user) { return user == geteuid() || user == 0; }

// Whether the file's group is its owner's alone. Systems that give each user such a group, named
// after the user, often set a umask of 002, which lets the group write every new folder.
bool has_private_group(const struct stat& status) {
  std::array<char, 4096> user_text{};
  std::array<char, 4096> group_text{};
  passwd user{};
  group its_group{};
  passwd* known_user = nullptr;
  group* known_group = nullptr;
  getpwuid_r(status.st_uid, &user, user_text.data(), user_text.size(), &known_user);
  getgrgid_r(status.st_gid, &its_group, group_text.data(), group_text.size(), &known_group);
  if (known_user == nullptr || known_group == nullptr || user.pw_gid != status.st_gid) return false;
  const std::string_view name = user.pw_name;
  for (char** member = its_group.gr_mem; *member != nullptr; ++member) {
    if (*member != name) return false;
  }
  return its_group.gr_name == name;
}

// With an access control list, the group's bits stand for every user and group that the list names.
bool others_can_write(const Found& found) {
  if ((found.status.st_mode & S_IWOTH) != 0) return true;
  if ((found.status.st_mode & S_IWGRP) == 0) return false;
  return !has_private_group(found.status) ||
         lgetxattr(found.where.c_str(), "system.posix_acl_access", nullptr, 0) > 0;
}

tl::unexpected<std::string> belongs_to_another(const Found& found) {
  return failure("{} belongs to another user, with the id {}", found.where.string(),
                 found.status.st_uid);
}

tl::unexpected<std::string> open_to_others(const Found& found) {
  return failure("other users can write to {0}, which `chmod go-w {0}` would prevent",
                 found.where.string());
}

Answer<void> check_one_name(const Found& found) {
  if (found.status.st_nlink <= 1) return {};
  return failure("{} is a hard link: the same file has another name", found.where.string());
}

Answer<void> check_own(const Found& found) {
  if (!is_caller_or_root(found.status.st_uid)) return belongs_to_another(found);
  if (others_can_write(found)) return open_to_others(found);
  return {};
}

Answer<void> check_parent(const Found& folder) {
  if (!is_caller_or_system(folder.status.st_uid)) return belongs_to_another(folder);
  if ((folder.status.st_mode & S_ISVTX) == 0 && others_can_write(folder))
    return open_to_others(folder);
  return {};
}

// Follows one path. It goes from the top down, so when a name is looked up, the folder that holds
// it has already passed its check.
class Resolver {
 public:
  enum class Folders : uint8_t { kAnybodys, kTrusted };

  explicit Resolver(Folders folders) : folders_(folders) {}

  Answer<Found> folder(const path& way, IfMissing if_missing = IfMissing::kFail) {
    const path start = way.is_absolute() ? "/" : ".";
    std::optional<Found> found = find_at(AT_FDCWD, start, start);
    if (!found) return system_failure("cannot open {}", start.string());
    return descend(std::move(*found), way.relative_path(), if_missing);
  }

  // Goes from the folder `from` to the folder `way`.
  Answer<Found> descend(Found from, const path& way, IfMissing if_missing = IfMissing::kFail) {
    for (const path& name : way) {
      if (name.empty() || name == ".") continue;
      Answer<Found> next = step(std::move(from), name, if_missing);
      FARLIST_TRY(next);
      from = std::move(*next);
    }
    return from;
  }

  // Where a symbolic link points, if it may be followed.
  Answer<path> target_of(const Found& link, const Found& folder) {
    if (!is_caller_or_system(link.status.st_uid)) return belongs_to_another(link);
    // Some kernels let anybody make a hard link to our symbolic link, and the owner stays ours.
    if (others_can_write(folder)) FARLIST_TRY(check_one_name(link));
    if (++links_ > kMostLinks)
      return failure("{} is a loop of symbolic links", link.where.string());
    std::array<char, PATH_MAX> target{};
    if (readlinkat(link.handle.get(), "", target.data(), target.size() - 1) < 0) {
      return system_failure("cannot read the link {}", link.where.string());
    }
    return path(target.data());
  }

 private:
  Answer<Found> step(Found from, const path& name, IfMissing if_missing) {
    std::optional<Found> next = find_in(from, name);
    if (!next && errno == ENOENT && if_missing == IfMissing::kCreate &&
        (mkdirat(from.handle.get(), name.c_str(), S_IRWXU) == 0 || errno == EEXIST)) {
      next = find_in(from, name);
    }
    if (!next) return system_failure("cannot open {}", (from.where / name).string());
    if (S_ISLNK(next->status.st_mode)) {
      const Answer<path> target = target_of(*next, from);
      FARLIST_TRY(target);
      return descend(std::move(from), *target);
    }
    if (!S_ISDIR(next->status.st_mode)) return failure("{} is not a folder", next->where.string());
    if (folders_ == Folders::kTrusted) FARLIST_TRY(check_parent(*next));
    return std::move(*next);
  }

  Folders folders_;
  int links_ = 0;
};

// Where an output is to be written: under a name in a folder.
struct Destination {
  Found folder;
  path name;
  bool exists = false;
  bool is_stream = false;  // The name is a link in /proc, to a file that the caller has open.
};

bool is_in_proc(const Found& folder) {
  struct statfs file_system {};
  return fstatfs(folder.handle.get(), &file_system) == 0 && file_system.f_type == PROC_SUPER_MAGIC;
}

Answer<void> check_overwritable(const Found& file) {
  const mode_t mode = file.status.st_mode;
  if (S_ISDIR(mode)) return failure("{} is a folder", file.where.string());
  if (S_ISCHR(mode)) return {};  // Only root can make a device, so nobody has planted it.
  if (!is_caller_or_root(file.status.st_uid)) return belongs_to_another(file);
  return check_one_name(file);
}

Answer<Destination> find_destination(path way) {
  Resolver resolver(Resolver::Folders::kAnybodys);
  for (Answer<Found> folder = resolver.folder(way.parent_path());;) {
    FARLIST_TRY(folder);
    const path name = way.has_filename() ? way.filename() : ".";
    const std::optional<Found> file = find_in(*folder, name);
    if (!file && errno != ENOENT) return system_failure("cannot open {}", way.string());
    if (!file) return Destination{std::move(*folder), name};
    if (!S_ISLNK(file->status.st_mode)) {
      FARLIST_TRY(check_overwritable(*file));
      return Destination{std::move(*folder), name, true};
    }
    const Answer<path> target = resolver.target_of(*file, *folder);
    FARLIST_TRY(target);
    if (is_in_proc(*folder)) return Destination{std::move(*folder), name, true, true};
    way = *target;
    folder = resolver.descend(std::move(*folder), way.parent_path());
  }
}

// Whatever goes meanwhile, or cannot be read, is left out.
std::vector<path> names_in(const path& folder) {
  std::vector<path> names;
  std::error_code error;
  for (std::filesystem::directory_iterator at(folder, error); at != end(at); at.increment(error))
    names.push_back(at->path());
  return names;
}

// The same name may stand for another file in another mount namespace, hence the `device`.
Descriptor reopen_deleted(const path& file, dev_t device) {
  const auto leads_to_it = [target = file.string() + " (deleted)"](const path& link) {
    std::error_code error;
    return read_symlink(link, error) == target;
  };
  struct stat status {};
  for (const path& process : names_in("/proc")) {
    if (stat(process.c_str(), &status) != 0 || status.st_uid != geteuid()) continue;
    for (const path& link : names_in(process / "fd")) {
      if (!leads_to_it(link)) continue;
      Descriptor opened(open(link.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK | O_NOCTTY));
      // That process may just have given the number to another file.
      if (opened && leads_to_it(fmt::format("/proc/thread-self/fd/{}", opened.get())) &&
          fstat(opened.get(), &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink == 0 &&
          status.st_dev == device && status.st_uid == geteuid() &&
          (status.st_mode & (S_IRWXG | S_IRWXO)) == 0) {
        return opened;
      }
    }
  }
  return Descriptor();
}

}  // namespace

// In a user namespace the host's root has another id, which the owner of / reveals.
bool is_caller_or_system(uid_t user) {
  struct stat top {};
  return is_caller_or_root(user) || (stat("/", &top) == 0 && user == top.st_uid);
}

Answer<path> trusted_folder(const path& path, IfMissing if_missing) {
  std::error_code error;
  const std::filesystem::path whole = absolute(path, error);
  if (error) return failure("cannot find the folder `{}`: {}", path.string(), error.message());
  return Resolver(Resolver::Folders::kTrusted)
      .folder(whole, if_missing)
      .and_then(
          [](const Found& folder) { return check_own(folder).map([&] { return folder.where; }); })
      .map_error([&](const std::string& why) {
        return fmt::format("cannot use the folder {}: {}", path.string(), why);
      });
}

Answer<Descriptor> open_own_file(const path& path, int flags) {
  // O_NONBLOCK, because opening a planted named pipe would wait for ever.
  std::optional<Found> file = find_at(AT_FDCWD, path, path, flags | O_NONBLOCK);
  if (!file && errno == ELOOP) return failure("{} is a symbolic link", path.string());
  if (!file) return system_failure("cannot open {}", path.string());
  if (!S_ISREG(file->status.st_mode)) return failure("{} is not a regular file", path.string());
  FARLIST_TRY(check_own(*file));
  FARLIST_TRY(check_one_name(*file));
  return std::move(file->handle);
}

Answer<std::string> read_own_file(const path& path) {
  return open_own_file(path, O_RDONLY).and_then([&](const Descriptor& file) {
    return read_all(file.get(), path);
  });
}

Answer<Descriptor> open_shared_memory(const path& path) {
  struct stat status {};
  const bool is_taken = lstat(path.c_str(), &status) == 0;
  const bool is_ours = is_taken && status.st_uid == geteuid();
  if (is_ours || stat(path.parent_path().c_str(), &status) != 0) return open_own_file(path, O_RDWR);
  // Once our file has been deleted, anybody can take its name.
  if (Descriptor held = reopen_deleted(path, status.st_dev)) return held;
  if (is_taken) return open_own_file(path, O_RDWR);
  return failure(
      "{} is gone, as it is after a reboot, and no process that can be seen from here has it open. "
      "`farlist down` clears away the rest of the cluster",
      path.string());
}

Answer<Descriptor> open_folder(const path& path) {
  return Resolver(Resolver::Folders::kAnybodys).folder(path).map([](Found&& folder) {
    return std::move(folder.handle);
  });
}

Answer<Descriptor> open_output(const path& path) {
  const Answer<Destination> to = find_destination(path);
  FARLIST_TRY(to);
  // The name may have changed hands since it was examined, so the file is emptied only once it is
  // open and has passed the check again.
  const int flags = O_WRONLY | O_CLOEXEC | O_NOCTTY | (to->exists ? 0 : O_CREAT | O_EXCL) |
                    (to->is_stream ? 0 : O_NOFOLLOW);
  Found file{Descriptor(openat(to->folder.handle.get(), to->name.c_str(), flags, kOutputMode)),
             path};
  if (!file.handle || fstat(file.handle.get(), &file.status) != 0) {
    return system_failure("cannot open {}", path.string());
  }
  if (to->exists && !to->is_stream) FARLIST_TRY(check_overwritable(file));
  if (S_ISREG(file.status.st_mode) && ftruncate(file.handle.get(), 0) != 0) {
    return system_failure("cannot empty {}", path.string());
  }
  return std::move(file.handle);
}

Answer<OutputPlace> check_output(const path& path) {
  const Answer<Destination> to = find_destination(path);
  FARLIST_TRY(to);
  const int folder = to->folder.handle.get();
  if (faccessat(folder, to->exists ? to->name.c_str() : ".", W_OK, 0) != 0)
    return failure("{}", std::generic_category().message(errno));
  OutputPlace place{to->folder.where / to->name, faccessat(folder, ".", R_OK | W_OK, 0) == 0};
  struct statx status {};
  if (statx(folder, to->name.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE, &status) != 0) return place;
  if (!S_ISREG(status.stx_mode)) return OutputPlace();
  place.is_replaceable &= (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0;
  return place;
}

}  // namespace farlist
