#include "disk/faulty_drive.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace farlist::disk {

class FaultyDrive::OpenFile final : public File {
 public:
  OpenFile(const FaultyDrive& drive, std::shared_ptr<Inode> inode)
      : drive_(drive), inode_(std::move(inode)) {}

  uint64_t size() const override { return inode_->size; }

  std::future<Answer<void>> read(uint64_t offset, std::span<std::byte> into) override {
    std::promise<Answer<void>> done;
    done.set_value(read_now(offset, into));
    return done.get_future();
  }

  Answer<void> write(uint64_t offset, std::span<const std::byte> bytes) override {
    FARLIST_CHECK(is_aligned(offset, bytes) && offset + bytes.size() <= size());
    FARLIST_TRY(drive_.step("write"));
    for (size_t at = 0; at < bytes.size(); at += kBlockBytes) {
      if (std::memcmp(&bytes[at], &inode_->block_at(offset + at), kBlockBytes) == 0) continue;
      const auto block = std::make_shared<Block>();
      std::memcpy(block.get(), &bytes[at], kBlockBytes);
      inode_->cached[offset + at] = block;
    }
    return {};
  }

  // Like Linux, it drops the writes if it fails, so that the next succeeds without them.
  Answer<void> sync() override {
    const Answer<void> outcome = drive_.step("sync");
    for (const auto& [offset, block] : std::exchange(inode_->cached, {})) {
      if (outcome) inode_->synced[offset] = block;
    }
    return outcome;
  }

 private:
  static bool is_aligned(uint64_t offset, std::span<const std::byte> bytes) {
    return (offset | bytes.size() | reinterpret_cast<uintptr_t>(bytes.data())) % kBlockBytes == 0;
  }

  Answer<void> read_now(uint64_t offset, std::span<std::byte> into) const {
    FARLIST_CHECK(is_aligned(offset, into));
    if (offset + into.size() > size()) return failure("a read has met the end of the file");
    for (size_t at = 0; at < into.size(); at += kBlockBytes) {
      if (inode_->spoilt == offset + at) return failure("a read has failed");
      std::memcpy(&into[at], &inode_->block_at(offset + at), kBlockBytes);
    }
    return {};
  }

  const FaultyDrive& drive_;
  std::shared_ptr<Inode> inode_;
};

const FaultyDrive::Block& FaultyDrive::Inode::block_at(uint64_t offset) const {
  static const Block kZeros{};
  for (const BlockMap* blocks : {&cached, &synced}) {
    if (const auto found = blocks->find(offset); found != blocks->end()) return *found->second;
  }
  return kZeros;
}

void FaultyDrive::Naming::apply_to(Names& names) const {
  if (const auto old = names.find(from); old != names.end() && old->second == inode) {
    names.erase(old);
  }
  if (!to.empty()) names[to] = inode;
}

std::unique_ptr<FaultyDrive> FaultyDrive::after_power_cut(Random& random) const {
  constexpr size_t kSectorBytes = 512;
  auto found = std::make_unique<FaultyDrive>();
  found->capacity = capacity;
  found->names_ = synced_names_;
  for (const Naming& naming : namings_) {
    if (random.one_in(2)) naming.apply_to(found->names_);
  }
  for (auto& [name, inode] : found->names_) {
    inode = std::make_shared<Inode>(*inode);
    const uint64_t kept_in_four = std::array{0, 2, 3, 4}[random.below(4)];
    for (const auto& [offset, written] : std::exchange(inode->cached, {})) {
      const auto block = std::make_shared<Block>(inode->block_at(offset));
      for (size_t at = 0; at < kBlockBytes; at += kSectorBytes) {
        if (random.below(4) < kept_in_four)
          std::memcpy(&(*block)[at], &(*written)[at], kSectorBytes);
      }
      inode->synced[offset] = block;
    }
  }
  found->synced_names_ = found->names_;
  return found;
}

std::unique_ptr<FaultyDrive> FaultyDrive::copy() const {
  auto made = std::make_unique<FaultyDrive>();
  made->capacity = capacity;
  made->names_ = names_;
  for (auto& [name, inode] : made->names_) {
    inode = std::make_shared<Inode>(*inode);
    for (const auto& [offset, block] : std::exchange(inode->cached, {})) {
      inode->synced[offset] = block;
    }
  }
  made->synced_names_ = made->names_;
  return made;
}

void FaultyDrive::flip_bit(const std::string& name, uint64_t bit) {
  Inode& inode = *names_.at(name);
  const uint64_t offset = bit / 8 / kBlockBytes * kBlockBytes;
  const auto block = std::make_shared<Block>(inode.block_at(offset));
  (*block)[bit / 8 % kBlockBytes] ^= std::byte{1} << bit % 8;
  inode.cached.erase(offset);
  inode.synced[offset] = block;
}

void FaultyDrive::spoil_block(const std::string& name, uint64_t offset) {
  names_.at(name)->spoilt = offset;
}

std::string FaultyDrive::contents(const std::string& name) const {
  const Inode& inode = *names_.at(name);
  std::string bytes(whole_blocks(inode.size), '\0');
  for (size_t at = 0; at < bytes.size(); at += kBlockBytes) {
    std::memcpy(&bytes[at], &inode.block_at(at), kBlockBytes);
  }
  return bytes.substr(0, inode.size);
}

void FaultyDrive::put(const std::string& name, std::string_view contents) {
  const auto inode = std::make_shared<Inode>(Inode{.size = contents.size()});
  for (size_t at = 0; at < contents.size(); at += kBlockBytes) {
    const auto block = std::make_shared<Block>();
    contents.copy(reinterpret_cast<char*>(block.get()), kBlockBytes, at);
    inode->synced[at] = block;
  }
  synced_names_[name] = names_[name] = inode;
}

Answer<std::unique_ptr<File>> FaultyDrive::open(const std::string& name) {
  if (!has(name)) return nullptr;
  return std::make_unique<OpenFile>(*this, names_.at(name));
}

Answer<std::unique_ptr<File>> FaultyDrive::create(const std::string& name, uint64_t bytes) {
  FARLIST_TRY(remove(name));
  FARLIST_TRY(step("create"));
  uint64_t used = bytes;
  for (const auto& [other, inode] : names_) used += inode->size;
  change({"", name, std::make_shared<Inode>(Inode{.size = used <= capacity ? bytes : 0})});
  if (used > capacity) return failure("No space left on device");
  return open(name);
}

Answer<void> FaultyDrive::rename(const std::string& from, const std::string& to) {
  FARLIST_TRY(step("rename"));
  if (!has(from)) return failure("there is no {}", from);
  change({from, to, names_.at(from)});
  return {};
}

Answer<void> FaultyDrive::remove(const std::string& name) {
  FARLIST_TRY(step("remove"));
  if (has(name)) change({name, "", names_.at(name)});
  return {};
}

Answer<void> FaultyDrive::sync_names() {
  FARLIST_TRY(step("sync_names"));
  synced_names_ = names_;
  namings_.clear();
  return {};
}

Answer<void> FaultyDrive::step(std::string_view name) const {
  return before_step ? before_step(name) : Answer<void>();
}

void FaultyDrive::change(Naming naming) {
  naming.apply_to(names_);
  namings_.push_back(std::move(naming));
}

}  // namespace farlist::disk
