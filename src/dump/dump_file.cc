// The file, with its numbers as little-endian words of 8 bytes:
//
//   | "farlist dump 2\n" | list | list | ... | BLAKE2b-256 of all that precedes |
//   list:  | length of the name | name | number of entries | entry | entry | ... |
//   entry: | price | time | id | value | account |
//
// In version 1 an entry has no account.
//
// The number in the first line is the format's version. Any change to what follows takes a new
// number, and the old ones stay readable: tests/system/dumps holds a file of each.
#include <sodium.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/decimal.h"
#include "base/files.h"
#include "dump/dump.h"
#include "list/names/catalogue.h"

namespace farlist {
namespace {

constexpr std::string_view kMagic = EntryFile::kMagic;
constexpr uint32_t kVersion = 2;
constexpr size_t kChecksumBytes = crypto_generichash_BYTES;

constexpr size_t kBytesAtOnce = size_t{1} << 20;

class Checksum {
 public:
  Checksum() {
    FARLIST_CHECK(sodium_init() >= 0);
    crypto_generichash_init(&state_, nullptr, 0, kChecksumBytes);
  }

  void add(std::string_view bytes) {
    crypto_generichash_update(&state_, reinterpret_cast<const unsigned char*>(bytes.data()),
                              bytes.size());
  }
  std::string finish() {
    std::string sum(kChecksumBytes, '\0');
    crypto_generichash_final(&state_, reinterpret_cast<unsigned char*>(sum.data()), sum.size());
    return sum;
  }

 private:
  crypto_generichash_state state_{};
};

void put_count(std::string& bytes, uint64_t count) {
  bytes.append(reinterpret_cast<const char*>(&count), sizeof count);
}

Answer<void> write_lists(const Dump& dump, int file, const std::string& name, Progress& progress) {
  Checksum checksum;
  std::string bytes = fmt::format("{}{}\n", kMagic, kVersion);
  const size_t total = dump.entries();
  size_t written = 0;
  for (const DumpedList& list : dump.lists) {
    put_count(bytes, list.name.size());
    bytes += list.name;
    put_count(bytes, list.entries.size());
    for (size_t first = 0; first < list.entries.size(); first += StoredEntries::kReadAtOnce) {
      const auto entries = list.entries.read(first, StoredEntries::kReadAtOnce);
      FARLIST_TRY(entries);
      bytes += encode_entries(*entries);
      written += entries->size();
      if (bytes.size() < kBytesAtOnce) continue;
      checksum.add(bytes);
      FARLIST_TRY(write_all(file, bytes, name));
      bytes.clear();
      progress.tell("Wrote {} of {} entries.", written, total);
    }
  }
  checksum.add(bytes);
  return write_all(file, bytes + checksum.finish(), name);
}

// Of the first `length` bytes.
Answer<std::string> checksum_of(const EntryFile& file, uint64_t length, Progress& progress) {
  Checksum checksum;
  for (uint64_t at = 0; at < length; at += kBytesAtOnce) {
    const Answer<std::string> bytes = file.read(at, std::min(kBytesAtOnce, length - at));
    FARLIST_TRY(bytes);
    checksum.add(*bytes);
    progress.tell("Verified {} of {} MiB.", at >> 20, length >> 20);
  }
  return checksum.finish();
}

// The part of a file that is yet to be decoded.
struct Undecoded {
  std::shared_ptr<EntryFile> file;
  uint64_t at;
  uint64_t end;
};

// Takes a count, and sees that so many items can follow.
Answer<uint64_t> take_count(Undecoded& rest, size_t item_bytes) {
  uint64_t count = 0;
  if (rest.end - rest.at < sizeof count) return failure("it is cut short");
  const Answer<std::string> bytes = rest.file->read(rest.at, sizeof count);
  FARLIST_TRY(bytes);
  std::memcpy(&count, bytes->data(), sizeof count);
  rest.at += sizeof count;
  if (count > (rest.end - rest.at) / item_bytes) return failure("it is cut short");
  return count;
}

template <typename Items, typename Member>
bool is_strictly_ascending(const Items& items, Member member) {
  return std::ranges::adjacent_find(items, std::greater_equal(), member) == items.end();
}

Answer<DumpedList> take_list(Undecoded& rest, size_t entry_bytes) {
  const Answer<uint64_t> name_bytes = take_count(rest, 1);
  FARLIST_TRY(name_bytes);
  const Answer<std::string> name = rest.file->read(rest.at, std::min(*name_bytes, kBytesAtOnce));
  FARLIST_TRY(name);
  if (!Name::parse(*name)) return failure("its name is not allowed");
  rest.at += *name_bytes;
  const Answer<uint64_t> count = take_count(rest, entry_bytes);
  FARLIST_TRY(count);
  DumpedList list{*name, StoredEntries(rest.file, rest.at, *count, entry_bytes)};
  rest.at += *count * entry_bytes;
  for (size_t first = 0; first < *count; first += StoredEntries::kReadAtOnce) {
    const auto entries = list.entries.read(first, StoredEntries::kReadAtOnce + 1);  // They overlap.
    FARLIST_TRY(entries);
    if (!is_strictly_ascending(*entries, &Entry::key)) return failure("its keys are out of order");
  }
  return list;
}

// The checksum shows that the file is undamaged, but anybody could have written it.
Answer<Dump> decode_lists(Undecoded rest, uint32_t version) {
  const size_t entry_bytes =
      version == 1 ? EntryFile::kEntryBytesWithoutAccount : EntryFile::kEntryBytes;
  Dump dump;
  while (rest.at != rest.end) {
    Answer<DumpedList> list = take_list(rest, entry_bytes);
    if (!list) {
      return failure("its list number {} is malformed: {}", dump.lists.size() + 1, list.error());
    }
    dump.lists.push_back(std::move(*list));
  }
  if (!is_strictly_ascending(dump.lists, &DumpedList::name)) {
    return failure("its lists are out of order");
  }
  return dump;
}

}  // namespace

Answer<void> save_dump(const Dump& dump, const WatchedPath& file, Progress progress) {
  return file.replace([&](int draft) { return write_lists(dump, draft, file.path(), progress); });
}

Answer<Dump> decode_dump(const std::shared_ptr<EntryFile>& file, Progress progress) {
  const Answer<std::string> beginning = file->read(0, std::min<uint64_t>(file->size(), 64));
  FARLIST_TRY(beginning);
  const std::string first_line = beginning->substr(0, beginning->find('\n'));
  uint32_t version = 0;
  if (!first_line.starts_with(kMagic) ||
      !parse_decimal(first_line.substr(kMagic.size()), version)) {
    return failure("it is not a farlist dump");
  }
  if (version == 0 || version > kVersion) {
    return failure("its format has version {}, and this program reads only versions 1 to {}",
                   version, kVersion);
  }
  const size_t header_bytes = first_line.size() + 1;
  if (file->size() < header_bytes + kChecksumBytes) return failure("it is cut short");
  const uint64_t end = file->size() - kChecksumBytes;
  const Answer<std::string> stated = file->read(end, kChecksumBytes);
  FARLIST_TRY(stated);
  const Answer<std::string> computed = checksum_of(*file, end, progress);
  FARLIST_TRY(computed);
  if (*stated != *computed) {
    return failure("it is damaged or cut short, for its checksum does not match");
  }
  return decode_lists({file, header_bytes, end}, version);
}

Answer<Dump> load_dump(const std::string& file, Progress progress) {
  const auto opened = EntryFile::open(file);
  FARLIST_TRY(opened);
  Answer<Dump> dump = decode_dump(*opened, progress);
  if (!dump) return failure("cannot use {}: {}; nothing changed", file, dump.error());
  return dump;
}

}  // namespace farlist
