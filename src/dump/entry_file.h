// Entries in a file, so that a dump of any size takes little memory.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/answer.h"
#include "base/descriptor.h"
#include "farlist/types.h"

namespace farlist {

// A dump that is being read, or a *spool*: a file without a name, in which entries wait for their
// place in a dump.
class EntryFile {
 public:
  static constexpr std::string_view kMagic = "farlist dump ";  // How every dump begins.
  static constexpr size_t kEntryBytes = 40;
  static constexpr size_t kEntryBytesWithoutAccount = 32;

  // The spool is on the file system of `target`.
  static Answer<std::shared_ptr<EntryFile>> spool_beside(const std::filesystem::path& target);
  // A pipe is first read into memory: to its end, unless it begins as no dump does.
  static Answer<std::shared_ptr<EntryFile>> open(const std::filesystem::path& path);

  EntryFile(Descriptor file, std::string name) : file_(std::move(file)), name_(std::move(name)) {}

  uint64_t size() const { return size_; }
  // Requires that the file had those bytes. Fails if somebody has changed it since it was opened.
  Answer<std::string> read(uint64_t offset, size_t bytes) const;
  Answer<void> append(std::string_view bytes);

 private:
  Descriptor file_;
  std::string name_;  // For errors.
  uint64_t size_ = 0;
  std::optional<timespec> modified_;  // Unless the file is this process's own.
};

std::string encode_entries(std::span<const Entry> entries);

// A sequence of entries that lie in one file.
class StoredEntries {
 public:
  static constexpr size_t kReadAtOnce = 16'384;  // A good length for `read`.

  StoredEntries() = default;
  // So many, which lie one after another from `offset` on.
  StoredEntries(std::shared_ptr<EntryFile> file, uint64_t offset, size_t count, size_t entry_bytes)
      : file_(std::move(file)), extents_{{0, offset}}, size_(count), entry_bytes_(entry_bytes) {}

  size_t size() const { return size_; }
  // Gives `most` entries from the place `first` on, or as many as there are.
  Answer<std::vector<Entry>> read(size_t first, size_t most) const;
  // Requires that all earlier ones are in that spool too.
  Answer<void> append(const std::shared_ptr<EntryFile>& spool, std::span<const Entry> entries);

 private:
  // It reaches up to the next one's `first`.
  struct Extent {
    size_t first;
    uint64_t offset;
  };

  std::shared_ptr<EntryFile> file_;
  std::vector<Extent> extents_;
  size_t size_ = 0;
  size_t entry_bytes_ = EntryFile::kEntryBytes;
};

}  // namespace farlist
