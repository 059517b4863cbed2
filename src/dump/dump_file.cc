// The file, with its numbers as little-endian words of 8 bytes:
//
//   | "farlist dump 1\n" | list | list | ... | BLAKE2b-256 of all that precedes |
//   list:  | length of the name | name | number of entries | entry | entry | ... |
//   entry: | price | time | id | value |
//
// The number in the first line is the format's version. Any change to what follows takes a new
// number, and the old ones stay readable: tests/system/dumps holds a file of each.
#include <sodium.h>

#include <algorithm>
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
constexpr uint32_t kVersion = 1;
constexpr size_t kChecksumBytes = crypto_generichash_BYTES;

static_assert(std::endian::native == std::endian::little && sizeof(Entry) == 4 * sizeof(uint64_t),
              "entries are copied as they lie in memory");

std::string checksum_of(std::string_view bytes) {
  FARLIST_CHECK(sodium_init() >= 0);
  std::string sum(kChecksumBytes, '\0');
  crypto_generichash(reinterpret_cast<unsigned char*>(sum.data()), sum.size(),
                     reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), nullptr,
                     0);
  return sum;
}

// A name and the entries have one form: how many, and then the items.
template <typename Items>
void put_counted(std::string& bytes, const Items& items) {
  const uint64_t count = items.size();
  bytes.append(reinterpret_cast<const char*>(&count), sizeof(count));
  bytes.append(reinterpret_cast<const char*>(items.data()), std::span(items).size_bytes());
}

template <typename Items>
bool take_counted(std::string_view& bytes, Items& items) {
  uint64_t count = 0;
  if (bytes.size() < sizeof(count)) return false;
  std::memcpy(&count, bytes.data(), sizeof(count));
  bytes.remove_prefix(sizeof(count));
  if (count > bytes.size() / sizeof(typename Items::value_type)) return false;
  items.resize(count);
  bytes.remove_prefix(
      bytes.copy(reinterpret_cast<char*>(items.data()), std::span(items).size_bytes()));
  return true;
}

template <typename Items, typename Member>
bool is_strictly_ascending(const Items& items, Member member) {
  return std::ranges::adjacent_find(items, std::greater_equal(), member) == items.end();
}

// The checksum shows that the file is undamaged, but anybody could have written it.
Answer<Dump> decode_lists(std::string_view bytes) {
  Dump dump;
  while (!bytes.empty()) {
    DumpedList& list = dump.lists.emplace_back();
    if (!take_counted(bytes, list.name) || !take_counted(bytes, list.entries) ||
        !Name::parse(list.name) || !is_strictly_ascending(list.entries, &Entry::key)) {
      return failure("its list number {} is malformed", dump.lists.size());
    }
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
    put_counted(bytes, list.name);
    put_counted(bytes, list.entries);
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
  if (version != kVersion) {
    return failure("its format has version {}, and this program reads only version {}", version,
                   kVersion);
  }
  const size_t header_bytes = first_line.size() + 1;
  if (bytes.size() < header_bytes + kChecksumBytes) return failure("it is cut short");
  const std::string_view body = bytes.substr(0, bytes.size() - kChecksumBytes);
  if (!bytes.ends_with(checksum_of(body))) {
    return failure("it is damaged or cut short, for its checksum does not match");
  }
  return decode_lists(body.substr(header_bytes));
}

Answer<Dump> load_dump(const std::string& file) {
  const Answer<std::string> bytes = read_file(file);
  FARLIST_TRY(bytes);
  Answer<Dump> dump = decode_dump(*bytes);
  if (!dump) return failure("cannot use {}: {}; nothing changed", file, dump.error());
  return dump;
}

}  // namespace farlist
