#include "disk/data_folder.h"

#include <sys/stat.h>

#include <algorithm>

#include "disk/reader.h"

namespace farlist::disk {
namespace {

constexpr uint64_t kBytesAtOnce = uint64_t{8} << 20;

Answer<void> fill_with_zeros(File& file, const std::function<bool()>& is_cancelled) {
  const Blocks zeros(std::min(file.size(), kBytesAtOnce));
  for (uint64_t at = 0; at < file.size(); at += zeros.bytes().size()) {
    if (is_cancelled()) return failure("interrupted");
    FARLIST_TRY(
        file.write(at, zeros.bytes().first(std::min(zeros.bytes().size(), file.size() - at))));
  }
  return file.sync();
}

}  // namespace

Answer<FoundLog> find_log(Drive& drive) {
  FARLIST_TRY(drive.remove(kDraftName));
  FARLIST_TRY(drive.sync_names());  // W9
  Answer<std::unique_ptr<File>> file = drive.open(kLogName);
  FARLIST_TRY(file);
  if (*file == nullptr) return FoundLog();
  FARLIST_TRY((*file)->sync());
  const Answer<std::optional<Anchor>> anchor = read_anchor(**file);
  FARLIST_TRY(anchor);
  return FoundLog{std::move(*file), *anchor};
}

Answer<std::unique_ptr<File>> make_draft(Drive& drive, const Anchor& plan,
                                         const std::function<bool()>& is_cancelled) {
  Answer<std::unique_ptr<File>> file = drive.create(kDraftName, kRingOffset + plan.ring_bytes);
  if (file) file = fill_with_zeros(**file, is_cancelled).map([&] { return std::move(*file); });
  if (!file) std::ignore = drive.remove(kDraftName);
  return file;
}

Answer<void> install_draft(Drive& drive, const std::string& keep_as) {
  if (!keep_as.empty()) {
    FARLIST_TRY(drive.rename(kLogName, keep_as));
    FARLIST_TRY(drive.sync_names());
  }
  FARLIST_TRY(drive.rename(kDraftName, kLogName));
  return drive.sync_names();
}

Answer<void> remove_log(Drive& drive) {
  FARLIST_TRY(drive.remove(kLogName));
  return drive.sync_names();
}

Answer<void> put_log_back(Drive& drive, File& removed) {
  const Answer<std::unique_ptr<File>> copy = drive.create(kDraftName, removed.size());
  FARLIST_TRY(copy);
  const Blocks room(kBytesAtOnce);
  for (uint64_t at = 0; at < removed.size(); at += kBytesAtOnce) {
    const std::span<std::byte> piece =
        room.bytes().first(std::min(kBytesAtOnce, removed.size() - at));
    FARLIST_TRY(removed.read(at, piece).get());
    FARLIST_TRY((*copy)->write(at, piece));
  }
  FARLIST_TRY((*copy)->sync());
  return install_draft(drive, "");
}

Answer<Place> Place::of(std::filesystem::path path) {
  struct stat status {};
  if (stat(path.c_str(), &status) == 0) {
    return Place(std::move(path),
                 Identity{status.st_dev, status.st_ino, static_cast<uint64_t>(status.st_size)});
  }
  if (errno == ENOENT) return Place(std::move(path), std::nullopt);
  return system_failure("cannot find {}", path.string());
}

Answer<void> Place::check() const {
  const Answer<Place> now = of(path_);
  FARLIST_TRY(now);
  if (now->file_ == file_) return {};
  return failure("{} {}, as by a late mount", path_.string(),
                 !has_file()       ? "has appeared"
                 : now->has_file() ? "has been replaced or hidden"
                                   : "has been removed, moved or hidden");
}

}  // namespace farlist::disk
