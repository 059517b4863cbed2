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
#include <array>
#include <bit>
#include <cstring>
#include <span>

#include "base/check.h"
#include "base/decimal.h"
#include "base/files.h"
#include "dump/dump.h"
#include "list/catalogue.h"

namespace farlist {
namespace {

constexpr std::string_view kMagic = "farlist dump ";
constexpr uint32_t kVersion = 2;
constexpr size_t kChecksumBytes = crypto_generichash_BYTES;

static_assert(std::endian::native == std::endian::little, "words are copied as they lie in memory");

using EntryWords = std::array<uint64_t, 5>;

std::string checksum_of(std::string_view bytes) {
  FARLIST_CHECK(sodium_init() >= 0);
  std::string sum(kChecksumBytes, '\0');
  crypto_generichash(reinterpret_cast<unsigned char*>(sum.data()), sum.size(),
                     reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), nullptr,
                     0);
  return sum;
}

void put(std::string& bytes, std::span<const uint64_t> words) {
  bytes.append(reinterpret_cast<const char*>(words.data()), words.size_bytes());
}

void put_count(std::string& bytes, uint64_t count) { put(bytes, std::span(&count, 1)); }

// Takes a count, and gives the bytes of so many items.
std::optional<std::string_view> take_counted(std::string_view& bytes, size_t item_bytes) {
  uint64_t count = 0;
  if (bytes.size() < sizeof(count)) return std::nullopt;
  std::memcpy(&count, bytes.data(), sizeof(count));
  bytes.remove_prefix(sizeof(count));
  if (count > bytes.size() / item_bytes) return std::nullopt;
  const std::string_view items = bytes.substr(0, count * item_bytes);
  bytes.remove_prefix(items.size());
  return items;
}

std::optional<DumpedList> take_list(std::string_view& bytes, uint32_t version) {
  const size_t entry_bytes = sizeof(EntryWords) - (version == 1 ? sizeof(uint64_t) : 0);
  const std::optional<std::string_view> name = take_counted(bytes, 1);
  const std::optional<std::string_view> entries = take_counted(bytes, entry_bytes);
  if (!name || !entries) return std::nullopt;
  DumpedList list{.name = std::string(*name)};
  list.entries.reserve(entries->size() / entry_bytes);
  for (size_t at = 0; at < entries->size(); at += entry_bytes) {
    EntryWords words{};
    std::memcpy(words.data(), entries->data() + at, entry_bytes);
    const auto [price, time, id, value, account] = words;
    if (account > UINT32_MAX) return std::nullopt;
    list.entries.push_back(
        {{static_cast<int64_t>(price), time, id}, value, static_cast<uint32_t>(account)});
  }
  return list;
}

template <typename Items, typename Member>
bool is_strictly_ascending(const Items& items, Member member) {
  return std::ranges::adjacent_find(items, std::greater_equal(), member) == items.end();
}

// The checksum shows that the file is undamaged, but anybody could have written it.
Answer<Dump> decode_lists(std::string_view bytes, uint32_t version) {
  Dump dump;
  while (!bytes.empty()) {
    std::optional<DumpedList> list = take_list(bytes, version);
    if (!list || !Name::parse(list->name) || !is_strictly_ascending(list->entries, &Entry::key)) {
      return failure("its list number {} is malformed", dump.lists.size() + 1);
    }
    dump.lists.push_back(std::move(*list));
  }
  if (!is_strictly_ascending(dump.lists, &DumpedList::name)) {
    return failure("its lists are out of order");
  }
  return dump;
}

}  // namespace

std::string encode_dump(const Dump& dump) {
  std::string bytes = fmt::format("{}{}\n", kMagic, kVersion);
  for (const DumpedList& list : dump.lists) {
    put_count(bytes, list.name.size());
    bytes += list.name;
    put_count(bytes, list.entries.size());
    for (const Entry& entry : list.entries) {
      const auto price = static_cast<uint64_t>(entry.key.price);
      put(bytes, EntryWords{price, entry.key.time, entry.key.id, entry.value, entry.account});
    }
  }
  bytes += checksum_of(bytes);
  return bytes;
}

Answer<Dump> decode_dump(std::string_view bytes) {
  const std::string_view first_line = bytes.substr(0, bytes.find('\n'));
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
  if (bytes.size() < header_bytes + kChecksumBytes) return failure("it is cut short");
  const std::string_view body = bytes.substr(0, bytes.size() - kChecksumBytes);
  if (!bytes.ends_with(checksum_of(body))) {
    return failure("it is damaged or cut short, for its checksum does not match");
  }
  return decode_lists(body.substr(header_bytes), version);
}

Answer<Dump> load_dump(const std::string& file) {
  const Answer<std::string> bytes = read_file(file);
  FARLIST_TRY(bytes);
  Answer<Dump> dump = decode_dump(*bytes);
  if (!dump) return failure("cannot use {}: {}; nothing changed", file, dump.error());
  return dump;
}

}  // namespace farlist
