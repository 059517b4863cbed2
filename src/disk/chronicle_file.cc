#include "disk/chronicle_file.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cstring>

namespace farlist::disk {
namespace {

constexpr const char* kChronicleDraftName = "chronicle.new";
// Enough for 200 nodes and 10,000 homes. A file that is outgrown makes way for one of twice the
// need.
constexpr uint64_t kLeastChronicleRoom = uint64_t{1} << 20;

struct ChronicleHeader {
  std::array<char, 8> magic{'f', 'a', 'r', 'l', 'i', 's', 't', 'C'};
  uint64_t checksum = 0;
  uint64_t format = kFormat;
  uint64_t incarnation = 0;
  uint64_t bytes = 0;

  // Requires that the file has the whole text.
  uint64_t checksum_of(const void* file) const {
    constexpr size_t kSkipped = offsetof(ChronicleHeader, format);
    return XXH3_64bits(static_cast<const char*>(file) + kSkipped, sizeof *this - kSkipped + bytes);
  }
};

Answer<bool> has_sound_chronicle(Drive& drive, const char* name) {
  const Answer<std::unique_ptr<File>> file = drive.open(name);
  FARLIST_TRY(file);
  if (*file == nullptr || (*file)->size() % kBlockBytes != 0) return false;
  const Blocks blocks((*file)->size());
  const std::string_view bytes(reinterpret_cast<const char*>(blocks.bytes().data()),
                               blocks.bytes().size());
  return (*file)->read(0, blocks.bytes()).get() && ChronicleFile::decode(bytes);
}

Answer<void> write_chronicle(Drive& drive, const char* name, std::span<const std::byte> bytes) {
  const auto write = [&](File& file) {
    return file.write(0, bytes).and_then([&] { return file.sync(); });
  };
  const Answer<std::unique_ptr<File>> held = drive.open(name);
  FARLIST_TRY(held);
  if (*held && (*held)->size() >= std::max<uint64_t>(bytes.size(), kLeastChronicleRoom))
    return write(**held);
  const auto draft =
      drive.create(kChronicleDraftName, std::max<uint64_t>(2 * bytes.size(), kLeastChronicleRoom));
  FARLIST_TRY(draft);
  FARLIST_TRY(write(**draft));
  FARLIST_TRY(drive.rename(kChronicleDraftName, name));
  return drive.sync_names();
}

}  // namespace

std::optional<ChronicleFile> ChronicleFile::decode(std::string_view bytes) {
  ChronicleHeader header;
  if (bytes.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof header);
  const bool is_sound = header.magic == ChronicleHeader().magic && header.format == kFormat &&
                        header.bytes <= bytes.size() - sizeof header &&
                        header.checksum == header.checksum_of(bytes.data());
  if (!is_sound) return std::nullopt;
  return ChronicleFile{header.incarnation, std::string(bytes.substr(sizeof header, header.bytes))};
}

Answer<void> ChronicleFile::save(Drive& drive) const {
  ChronicleHeader header{.incarnation = incarnation, .bytes = text.size()};
  const Blocks blocks(sizeof header + text.size());
  std::byte* const start = blocks.bytes().data();
  std::memcpy(start, &header, sizeof header);
  std::memcpy(start + sizeof header, text.data(), text.size());
  header.checksum = header.checksum_of(start);
  std::memcpy(start, &header, sizeof header);

  // The one that a reader would take comes last, since the other may be torn.
  const Answer<bool> is_first_sound = has_sound_chronicle(drive, kChronicleNames[0]);
  FARLIST_TRY(is_first_sound);
  const size_t spare = *is_first_sound ? 1 : 0;
  FARLIST_TRY(write_chronicle(drive, kChronicleNames[spare], blocks.bytes()));
  return write_chronicle(drive, kChronicleNames[1 - spare], blocks.bytes());
}

Answer<void> ChronicleFile::remove(Drive& drive) {
  for (const char* name : kChronicleNames) FARLIST_TRY(drive.remove(name));
  return drive.remove(kChronicleDraftName);
}

}  // namespace farlist::disk
