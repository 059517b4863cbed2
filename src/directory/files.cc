#include "directory/files.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

namespace farlist {
namespace {

bool write_all(int file, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written = write(file, bytes.data(), bytes.size());
    if (written < 0) return false;
    bytes.remove_prefix(written);
  }
  return true;
}

bool sync_folder_of(const std::filesystem::path& path) {
  const int folder = open((path.parent_path() / ".").c_str(), O_RDONLY | O_CLOEXEC);
  if (folder < 0) return false;
  const absl::Cleanup closer = [folder] { close(folder); };
  return fsync(folder) == 0;
}

}  // namespace

Answer<std::string> read_file(const std::filesystem::path& path) {
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return system_failure("cannot open {}", path.string());
  const absl::Cleanup closer = [file] { close(file); };

  std::string contents;
  std::array<char, 4096> buffer;
  while (const ssize_t bytes = read(file, buffer.data(), buffer.size())) {
    if (bytes < 0) return system_failure("cannot read {}", path.string());
    contents.append(buffer.data(), bytes);
  }
  return contents;
}

Answer<std::string> read_secret_file(const std::filesystem::path& path) {
  using std::filesystem::perms;
  Answer<std::string> secret = read_file(path);
  FARLIST_TRY(secret);
  if (std::error_code error;
      (status(path, error).permissions() & perms::others_read) != perms::none) {
    return failure("everybody can read {0}; make it private with `chmod o= {0}`", path.string());
  }
  absl::StripTrailingAsciiWhitespace(&*secret);
  return secret;
}

Answer<void> write_private_file(const std::filesystem::path& path, std::string_view contents,
                                Durability durability) {
  std::string draft = path.parent_path() / ".draft-XXXXXX";
  const int file = mkostemp(draft.data(), O_CLOEXEC);
  if (file < 0) return system_failure("cannot write {}", path.string());
  const absl::Cleanup closer = [&] {
    close(file);
    unlink(draft.c_str());
  };

  const bool synced = durability == Durability::kSynced;
  if (!write_all(file, contents) || (synced && fsync(file) != 0) ||
      rename(draft.c_str(), path.c_str()) != 0 || (synced && !sync_folder_of(path))) {
    return system_failure("cannot write {}", path.string());
  }
  return {};
}

Answer<void> make_private_folder(const std::filesystem::path& path) {
  std::error_code error;
  if (create_directories(path, error)) permissions(path, std::filesystem::perms::owner_all, error);
  if (error) return failure("cannot make the folder {}: {}", path.string(), error.message());
  return {};
}

std::string environment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

}  // namespace farlist
