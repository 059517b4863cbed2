#include "directory/files.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

#include <absl/cleanup/cleanup.h>

namespace farlist {

Answer<std::string> read_file(const std::filesystem::path& path) {
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return system_failure("cannot open {}", path.string());
  const absl::Cleanup closer = [file] { close(file); };

  std::string contents;
  std::array<char, 4096> buffer;
  while (const ssize_t bytes = read(file, buffer.data(), buffer.size())) {
    if (bytes < 0) return system_failure("cannot read {}", path.string());
    contents.append(buffer.data(), bytes);
  }
  return contents;
}

Answer<void> write_private_file(const std::filesystem::path& path, std::string_view contents) {
  std::string draft = path.parent_path() / ".draft-XXXXXX";
  const int file = mkostemp(draft.data(), O_CLOEXEC);
  if (file < 0) return system_failure("cannot write {}", path.string());
  const absl::Cleanup closer = [&] {
    close(file);
    unlink(draft.c_str());
  };

  if (write(file, contents.data(), contents.size()) != std::ssize(contents) ||
      rename(draft.c_str(), path.c_str()) != 0) {
    return system_failure("cannot write {}", path.string());
  }
  return {};
}

}  // namespace farlist
