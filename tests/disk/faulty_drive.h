// A drive in memory that does all that disk/drive.h allows a real one to do, and breaks on demand.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <vector>

#include "base/random.h"
#include "disk/drive.h"

namespace farlist::disk {

class FaultyDrive final : public Drive {
 public:
  // Called before each change or sync, with its name. An error fails the step.
  std::function<Answer<void>(std::string_view step)> before_step;
  uint64_t capacity = UINT64_MAX;

  // The drive as it would be found after a power cut now. Of each unsynced write it keeps all,
  // nothing, or some sectors, and of the unsynced changes to names any.
  std::unique_ptr<FaultyDrive> after_power_cut(Random& random) const;
  // As a copy of its files would be.
  std::unique_ptr<FaultyDrive> copy() const;

  bool has(const std::string& name) const { return names_.contains(name); }
  void flip_bit(const std::string& name, uint64_t bit);
  void spoil_block(const std::string& name, uint64_t offset);  // Reading it then fails.
  std::string contents(const std::string& name) const;
  void put(const std::string& name, std::string_view contents);

  Answer<std::unique_ptr<File>> open(const std::string& name) override;
  Answer<std::unique_ptr<File>> create(const std::string& name, uint64_t bytes) override;
  Answer<void> rename(const std::string& from, const std::string& to) override;
  Answer<void> remove(const std::string& name) override;
  Answer<void> sync_names() override;

 private:
  class OpenFile;
  using Block = std::array<std::byte, kBlockBytes>;
  using BlockMap = std::map<uint64_t, std::shared_ptr<const Block>>;  // Missing ones are zeros.
  struct Inode {
    const Block& block_at(uint64_t offset) const;

    uint64_t size = 0;
    BlockMap synced;
    BlockMap cached;
    std::optional<uint64_t> spoilt;
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;
  struct Naming {
    void apply_to(Names& names) const;

    std::string from;  // Empty for a new file.
    std::string to;    // Empty for a removal.
    std::shared_ptr<Inode> inode;
  };

  Answer<void> step(std::string_view name) const;
  void change(Naming naming);

  Names names_;
  Names synced_names_;
  std::vector<Naming> namings_;
};

}  // namespace farlist::disk
