// Small files, read and written whole.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/answer.h"

namespace farlist {

Answer<std::string> read_file(const std::filesystem::path& path);
// Leaves a file that only its owner can read. Others see the old contents or the new, never a part.
Answer<void> write_private_file(const std::filesystem::path& path, std::string_view contents);

}  // namespace farlist
