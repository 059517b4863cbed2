#include "floor/run/evidence.h"

#include <cstdio>
#include <cstdlib>
#include <string>
#include <tuple>

#include "base/files.h"
#include "base/remark.h"

namespace farlist::floor {

Evidence::~Evidence() {
  if (!empty()) remark("The files of this run are kept in {}\n", folder_.string());
}

bool Evidence::make_folder() {
  if (empty() && !discarded_) {
    std::error_code error;
    std::string name = std::filesystem::temp_directory_path(error) / "farlist-failed-XXXXXX";
    if (!error && mkdtemp(name.data()) != nullptr) folder_ = name;
  }
  return !empty();
}

void Evidence::add(const std::filesystem::path& name, std::string_view contents) {
  if (contents.empty() || !make_folder()) return;
  std::ignore = write_private_file(folder_ / name, contents);
}

void Evidence::add_violations(const std::filesystem::path& name, std::string_view contents) {
  shows_a_violation_ |= !contents.empty();
  add(name, contents);
}

void Evidence::add_copies_of_files_in(const std::filesystem::path& folder) {
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator(folder, ignored)) {
    if (make_folder()) copy_file(file.path(), folder_ / file.path().filename(), ignored);
  }
}

void Evidence::discard() {
  std::error_code ignored;
  if (!empty()) std::filesystem::remove_all(folder_, ignored);
  folder_.clear();
  discarded_ = true;
}

}  // namespace farlist::floor
