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

Answer<std::string> read_file(const std::filesystem::path& path);
// Without its trailing white space. Refuses a file that everybody can read.
Answer<std::string> read_secret_file(const std::filesystem::path& path);
// Leaves a file that only its owner can read. Others see the old contents or the new, never a part.
Answer<void> write_private_file(const std::filesystem::path& path, std::string_view contents,
                                Durability durability = Durability::kCached);
// Makes a folder that only its owner can enter, and its parents. One that exists is left as it is.
Answer<void> make_private_folder(const std::filesystem::path& path);

// The value of a variable, or else empty.
std::string environment(const char* name);

}  // namespace farlist
