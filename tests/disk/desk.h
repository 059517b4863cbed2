// A log with its memory, which a test drives a step at a time.
#pragma once

#include <map>
#include <vector>

#include "base/random.h"
#include "disk/data_folder.h"
#include "disk/log.h"

namespace farlist::disk {

// Builds a message as in fabric/wire.h.
class Message {
 public:
  Message& chain(fabric::RegionId region, uint64_t fence_key = 0);
  Message& verb(fabric::Verb verb, const std::vector<uint64_t>& operands = {});
  Message& write(uint32_t offset, uint64_t value) {
    return verb({fabric::Verb::kWrite, offset}, {value});
  }
  std::span<const std::byte> bytes() const { return bytes_; }

 private:
  void append(const void* from, size_t count);

  std::vector<std::byte> bytes_{std::byte{}, std::byte{}, std::byte{},  std::byte{},
                                std::byte{}, std::byte{}, std::byte{1}, std::byte{}};  // 64 KiB
  size_t chain_at_ = 0;
};

class Desk final : private Log::Host {
 public:
  using Words = std::vector<uint64_t>;
  using Target = fabric::Disk::Target;

  static constexpr Shape kShape{.regions = 3, .region_bytes = 8 << 10, .ledger_bytes = 1 << 10};
  static constexpr size_t kChangeBytes = 8 << 10;
  static Label label();

  explicit Desk(Shape shape = kShape);

  Answer<void> begin(Drive& drive, const std::string& keep_as = "",
                     size_t change_bytes = kChangeBytes);
  // Fails if the log is missing or damaged, or has another shape.
  Answer<Replay> resume(Drive& drive);

  Log& log() { return *log_; }
  const Anchor& anchor() const { return anchor_; }  // As first found or planned.
  Image image() { return {regions_ ? &*regions_ : nullptr, &ledger_}; }
  Words words();

  fabric::Disk::Group run(Target target, const Message& message);
  // A short one with verbs of all kinds, of which some fail or are refused.
  fabric::Disk::Group run_any(Random& random);
  // One group, which `states` then has.
  Answer<void> save();
  // Some messages, a beat, and `save`.
  Answer<void> work(Random& random);

  std::map<Group, Words> states;  // The memory as each group was sealed.
  Nanos time = 0;
  size_t wakes = 0;

 private:
  Nanos now() const override { return time; }
  void wake_writer() override { ++wakes; }

  std::optional<fabric::NodeMemory> regions_;
  fabric::NodeMemory ledger_;
  Anchor anchor_;
  std::optional<Log> log_;
};

}  // namespace farlist::disk
