#include "local/shared_files.h"

#include <sys/stat.h>
#include <unistd.h>

#include "base/files.h"
#include "cluster/control_block.h"
#include "directory/embedded_store.h"
#include "fabric/segment.h"

namespace farlist {
namespace {

// It holds the `identity` of the folder.
std::string owner_path(const std::string& name) { return "/dev/shm/" + name + ".owner"; }

}  // namespace

Answer<void> make_shared_files(const Folder& folder) {
  const Answer<std::string> name = folder.shared_name();
  const Answer<std::string> identity = folder.identity();
  FARLIST_TRY(name);
  FARLIST_TRY(identity);
  FARLIST_TRY(write_private_file(owner_path(*name), *identity));
  return ControlBlock::create(*name);
}

// A logout removes the record of the owner. One that is refused is another user's.
Answer<bool> remove_shared_files(const Folder& folder) {
  const Answer<std::string> name = folder.shared_name();
  FARLIST_TRY(name);
  const std::string record = owner_path(*name);
  // Not `read_own_file`, which refuses it once anybody has given it a second name.
  if (struct stat file{}; lstat(record.c_str(), &file) == 0) {
    if (!S_ISREG(file.st_mode) || !is_caller_or_system(file.st_uid)) return false;
    if (const auto owner = read_file(record); !owner || owner != folder.identity()) return false;
  }
  fabric::remove_shm_segment(*name);
  ControlBlock::remove(*name);
  remove_embedded_store(embedded_store_path(*name));
  unlink(record.c_str());
  return true;
}

Answer<void> renew_shared_files(const Folder& folder) {
  FARLIST_TRY(remove_shared_files(folder));
  FARLIST_TRY(folder.draw_shared_name());
  return make_shared_files(folder);
}

}  // namespace farlist
