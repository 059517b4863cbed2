// All that the log needs of a drive: one folder with some files. Tests give it one that fails.
//
// A write is safe from a power cut once its file has been synced, and a name once the folder has.
// Until then a cut may keep any of the blocks and of the changes to names, and lose the others.
#pragma once

#include <cstddef>
#include <filesystem>
#include <future>
#include <memory>
#include <span>
#include <string>

#include "base/answer.h"

namespace farlist::disk {

// Every transfer is of whole blocks, to or from a `Blocks`.
constexpr size_t kBlockBytes = 4096;

constexpr uint64_t whole_blocks(uint64_t bytes) {
  return (bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
}

// Memory that a drive can reach directly. It begins as zeros.
class Blocks {
 public:
  explicit Blocks(size_t bytes)
      : bytes_(whole_blocks(bytes)), blocks_(std::make_unique<Block[]>(bytes_ / kBlockBytes)) {}

  std::span<std::byte> bytes() const {
    return {reinterpret_cast<std::byte*>(blocks_.get()), bytes_};
  }
  std::span<uint64_t> words() const {
    return {reinterpret_cast<uint64_t*>(blocks_.get()), bytes_ / sizeof(uint64_t)};
  }

 private:
  struct alignas(kBlockBytes) Block {
    uint64_t words[kBlockBytes / sizeof(uint64_t)];
  };

  size_t bytes_;
  std::unique_ptr<Block[]> blocks_;
};

class File {
 public:
  virtual ~File() = default;

  virtual uint64_t size() const = 0;
  // Several reads may be under way. The future waits for its own when it is destroyed.
  virtual std::future<Answer<void>> read(uint64_t offset, std::span<std::byte> into) = 0;
  virtual Answer<void> write(uint64_t offset, std::span<const std::byte> bytes) = 0;
  // After a failure, no later success says anything about the writes before it.
  virtual Answer<void> sync() = 0;
  // Whether it has no name left, and so ends with this object.
  virtual bool is_removed() const { return false; }
};

class Drive {
 public:
  virtual ~Drive() = default;

  // Null if there is none of that name.
  virtual Answer<std::unique_ptr<File>> open(const std::string& name) = 0;
  // Replaces any of that name, and takes all the room at once.
  virtual Answer<std::unique_ptr<File>> create(const std::string& name, uint64_t bytes) = 0;
  virtual Answer<void> rename(const std::string& from, const std::string& to) = 0;
  // Succeeds if there is none.
  virtual Answer<void> remove(const std::string& name) = 0;
  virtual Answer<void> sync_names() = 0;
};

// For reading what a process has left that has ended. It takes no lock.
Answer<std::unique_ptr<File>> open_to_read(const std::filesystem::path& file);

// Makes the folder if it is missing. Fails if another process has it, or another user could change
// it (base/trust.h).
Answer<std::unique_ptr<Drive>> open_drive(const std::filesystem::path& folder);

}  // namespace farlist::disk
