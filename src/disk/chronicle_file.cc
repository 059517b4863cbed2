#include "disk/chronicle_file.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstring>

namespace farlist::disk {
namespace {

constexpr const char* kChronicleDraftName = "chronicle.new";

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

  const auto file = drive.create(kChronicleDraftName, blocks.bytes().size());
  FARLIST_TRY(file);
  FARLIST_TRY((*file)->write(0, blocks.bytes()));
  FARLIST_TRY((*file)->sync());
  FARLIST_TRY(drive.rename(kChronicleDraftName, kChronicleName));
  return drive.sync_names();
}

}  // namespace farlist::disk
