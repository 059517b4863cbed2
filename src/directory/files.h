// Files, read and written whole, and the variables that name them.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/answer.h"

namespace farlist {

enum class Durability : uint8_t {
  kCached,
  kSynced,  // The file and its name are on disk, and survive a loss of power.
};

// On an open file. `name` is for the error.
Answer<std::string> read_all(int file, const std::filesystem::path& name);
Answer<void> write_all(int file, std::string_view bytes, const std::filesystem::path& name);

Answer<std::string> read_file(const std::filesystem::path& path);
// Without its trailing white space. Refuses a file that everybody can read or write.
Answer<std::string> read_secret_file(const std::filesystem::path& path);
// Leaves a file that only its owner can read. Others see the old contents or the new, never a part.
// A link at `path` is replaced, and no link of another user's is followed on the way there.
Answer<void> write_private_file(const std::filesystem::path& path, std::string_view contents,
                                Durability durability = Durability::kCached);

// The value of a variable, or else empty.
std::string environment(const char* name);

}  // namespace farlist
