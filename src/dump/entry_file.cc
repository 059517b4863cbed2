#include "dump/entry_file.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/check.h"
#include "base/files.h"

namespace farlist {
namespace {

static_assert(std::endian::native == std::endian::little, "words are copied as they lie in memory");

using EntryWords = std::array<uint64_t, 5>;
static_assert(sizeof(EntryWords) == EntryFile::kEntryBytes);

}  // namespace

Answer<std::shared_ptr<EntryFile>> EntryFile::spool_beside(const std::filesystem::path& target) {
  Answer<Descriptor> file = open_scratch_file(target);
  FARLIST_TRY(file);
  return std::make_shared<EntryFile>(std::move(*file), target);
}

Answer<std::shared_ptr<EntryFile>> EntryFile::open(const std::filesystem::path& path) {
  Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!file || fstat(file.get(), &status) != 0) {
    return system_failure("cannot open {}", path.string());
  }
  if (S_ISREG(status.st_mode)) {
    auto opened = std::make_shared<EntryFile>(std::move(file), path);
    opened->size_ = status.st_size;
    opened->modified_ = status.st_mtim;
    return opened;
  }
  Descriptor in_memory(memfd_create("farlist-dump", MFD_CLOEXEC));
  if (!in_memory) return system_failure("cannot read {}", path.string());
  auto copy = std::make_shared<EntryFile>(std::move(in_memory), path);
  std::string beginning;
  for (std::string buffer(1 << 16, '\0'); kMagic.starts_with(beginning);) {
    const ssize_t got = ::read(file.get(), buffer.data(), buffer.size());
    if (got < 0) return system_failure("cannot read {}", path.string());
    if (got == 0) break;
    beginning += buffer.substr(0, std::min<size_t>(got, kMagic.size() - beginning.size()));
    FARLIST_TRY(copy->append(std::string_view(buffer).substr(0, got)));
  }
  return copy;
}

Answer<std::string> EntryFile::read(uint64_t offset, size_t bytes) const {
  FARLIST_CHECK(offset <= size_ && bytes <= size_ - offset);
  std::string contents(bytes, '\0');
  size_t done = 0;
  while (done < bytes) {
    const ssize_t got =
        pread(file_.get(), &contents[done], bytes - done, static_cast<off_t>(offset + done));
    if (got < 0) return system_failure("cannot read {}", name_);
    if (got == 0) break;
    done += got;
  }
  struct stat now {};
  if (modified_ && fstat(file_.get(), &now) != 0) return system_failure("cannot read {}", name_);
  if (done < bytes || (modified_ && (now.st_mtim.tv_sec != modified_->tv_sec ||
                                     now.st_mtim.tv_nsec != modified_->tv_nsec))) {
    return failure("{} was changed while it was being read", name_);
  }
  return contents;
}

Answer<void> EntryFile::append(std::string_view bytes) {
  FARLIST_TRY(write_all(file_.get(), bytes, name_));
  size_ += bytes.size();
  return {};
}

std::string encode_entries(std::span<const Entry> entries) {
  std::string bytes;
  bytes.reserve(entries.size() * sizeof(EntryWords));
  for (const Entry& entry : entries) {
    const Key& key = entry.key;
    const EntryWords words{static_cast<uint64_t>(key.price), key.time, key.id, entry.value,
                           entry.account};
    bytes.append(reinterpret_cast<const char*>(words.data()), sizeof words);
  }
  return bytes;
}

Answer<std::vector<Entry>> StoredEntries::read(size_t first, size_t most) const {
  FARLIST_CHECK(first <= size_);
  const size_t end = first + std::min(most, size_ - first);
  std::vector<Entry> entries;
  entries.reserve(end - first);
  for (auto next = std::ranges::upper_bound(extents_, first, {}, &Extent::first); first < end;) {
    const Extent& extent = *std::prev(next);
    const size_t count = std::min(end, next != extents_.end() ? next++->first : end) - first;
    const Answer<std::string> bytes =
        file_->read(extent.offset + (first - extent.first) * entry_bytes_, count * entry_bytes_);
    FARLIST_TRY(bytes);
    for (size_t at = 0; at < bytes->size(); at += entry_bytes_) {
      EntryWords words{};
      std::memcpy(words.data(), bytes->data() + at, entry_bytes_);
      const auto [price, time, id, value, account] = words;
      if (account > UINT32_MAX) return failure("an account is out of range");
      entries.push_back(
          {{static_cast<int64_t>(price), time, id}, value, static_cast<uint32_t>(account)});
    }
    first += count;
  }
  return entries;
}

Answer<void> StoredEntries::append(const std::shared_ptr<EntryFile>& spool,
                                   std::span<const Entry> entries) {
  FARLIST_CHECK(!file_ || file_ == spool);
  if (entries.empty()) return {};
  const uint64_t offset = spool->size();
  FARLIST_TRY(spool->append(encode_entries(entries)));
  file_ = spool;
  extents_.push_back({size_, offset});
  size_ += entries.size();
  return {};
}

}  // namespace farlist
