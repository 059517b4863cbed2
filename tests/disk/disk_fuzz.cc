// Spoils a log as the input says, and reads it. The input is a byte of flags, and then edits of
// four bytes each: a block, a place in it, and a value.
//
// Without checksums, no spoilt log may yield a state that the memory never had. With checksums that
// are made to fit again, anything may come out, but nothing may crash, nor when the log goes on.
#include <cstring>

#include "base/check.h"
#include "disk/desk.h"
#include "disk/faulty_drive.h"

namespace farlist::disk {
namespace {

constexpr Shape kSmall{.regions = 3, .region_bytes = 2048, .ledger_bytes = 1024};

struct Original {
  Original() {
    Random random(1);
    FARLIST_CHECK(desk.begin(drive));
    for (int group = 0; group < 40; ++group) FARLIST_CHECK(desk.work(random));
    bytes = drive.contents(kLogName);
  }

  FaultyDrive drive;
  Desk desk{kSmall};
  std::string bytes;
};

// The anchors are taken as they now are, and each group behind `first` is chained anew.
void forge_checksums(std::span<std::byte> file) {
  constexpr size_t kPreambleBytes = 24;
  Anchor latest;
  for (size_t i = 0; i < kAnchors; ++i) {
    const std::span<std::byte> block = file.subspan(i * kBlockBytes, kBlockBytes);
    Anchor anchor;
    std::memcpy(static_cast<void*>(&anchor), &block[kPreambleBytes], sizeof anchor);
    anchor.encode(block);
    if (anchor.serial >= latest.serial) latest = anchor;
  }
  const std::span<std::byte> ring = file.subspan(kRingOffset);
  Joint head = latest.first;
  for (size_t groups = 0; groups < ring.size() / kBlockBytes; ++groups) {
    const size_t at = head.position % ring.size() / kBlockBytes * kBlockBytes;
    GroupHeader header{};
    std::memcpy(static_cast<void*>(&header), &ring[at], sizeof header);
    if (header.words < kHeaderWords || header.bytes() > ring.size()) return;
    if (header.begins_at.group != head.group) return;
    header.begins_at = head;
    std::memcpy(&ring[at], &header, sizeof header);
    std::vector<uint64_t> words(header.words);
    for (size_t i = 0; i < words.size(); ++i) {
      std::memcpy(&words[i], &ring[(at + 8 * i) % ring.size()], 8);
    }
    header.checksum = checksum_of_group(words, latest.salt);
    std::memcpy(&ring[at], &header, sizeof header);
    head = header.ends_at();
  }
}

void spoil_and_read(std::span<const uint8_t> input) {
  static const Original original;
  const bool forges = (input[0] & 1) != 0;
  std::string bytes = original.bytes;
  for (size_t i = 1; i + 4 <= input.size(); i += 4) {
    // Half of the edits go to a block's start, where the headers are.
    const size_t place = input[i + 1] < 128 ? input[i + 2] : input[i + 1] % 16 * 256 + input[i + 2];
    bytes[(input[i] * kBlockBytes + place) % bytes.size()] = static_cast<char>(input[i + 3]);
  }
  if (forges) forge_checksums(std::as_writable_bytes(std::span(bytes)));
  if (input[0] >= 0xF0) bytes.resize(bytes.size() * (input[0] % 16) / 16);

  FaultyDrive drive;
  drive.put(kLogName, bytes);
  Desk desk(kSmall);
  if (!desk.resume(drive)) return;
  FARLIST_CHECK(forges || desk.words() == original.desk.states.at(desk.log().synced()));
  Random random(2);
  for (int group = 0; group < 3 && desk.work(random); ++group) continue;
}

}  // namespace
}  // namespace farlist::disk

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size != 0) farlist::disk::spoil_and_read({data, size});
  return 0;
}
