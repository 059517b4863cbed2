#include "node/archive.h"

#include "base/trust.h"
#include "directory/records.h"
#include "disk/chronicle_file.h"

namespace farlist {

std::optional<Archive::Found> Archive::read(const std::filesystem::path& folder) {
  std::optional<disk::ChronicleFile> file;
  for (const char* name : disk::kChronicleNames) {
    if (!file) file = disk::ChronicleFile::decode(read_own_file(folder / name).value_or(""));
  }
  if (!file) return std::nullopt;
  Answer<recovery::Report> memory = recovery::Report::decode(file->text);
  if (!memory) return std::nullopt;
  const Answer<ClusterSettings> settings =
      records::decode_settings(memory->latest[std::string(records::kSettingsKey)]);
  if (!settings) return std::nullopt;
  return Found{file->incarnation, *settings, std::move(*memory)};
}

void Archive::keep(disk::Drive& drive, fabric::Incarnation process,
                   const recovery::Report& memory) {
  constexpr Nanos kPausePerByte = kMicrosecond;  // So it takes at most 1 MB/s of the drive.
  if (saving_.valid()) {
    if (saving_.wait_for(std::chrono::seconds(0)) == std::future_status::timeout) return;
    outcome_ = saving_.get();
    if (!outcome_) saved_.clear();
  }
  if (memory.latest.empty() || monotonic_now() < due_at_) return;
  disk::ChronicleFile file{process, memory.encode()};
  due_at_ = monotonic_now() + static_cast<Nanos>(file.text.size()) * kPausePerByte;
  if (std::exchange(saved_, file.text) == file.text) return;
  saving_ = std::async([&drive, file = std::move(file)] { return file.save(drive); });
}

Answer<void> Archive::discard(disk::Drive& drive) {
  saving_ = {};  // That waits for it.
  saved_.clear();
  return disk::ChronicleFile::remove(drive);
}

}  // namespace farlist
