#include "disk/data_folder.h"

#include <algorithm>

#include "disk/reader.h"

namespace farlist::disk {
namespace {

Answer<void> fill_with_zeros(File& file, const std::function<bool()>& is_cancelled) {
  const Blocks zeros(std::min(file.size(), uint64_t{8} << 20));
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

}  // namespace farlist::disk
