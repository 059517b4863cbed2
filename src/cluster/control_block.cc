#include "cluster/control_block.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/check.h"
#include "base/files.h"
#include "base/trust.h"

namespace farlist {
namespace {

constexpr size_t kFirstJanitor = fabric::kMaxNodes + 1;
constexpr size_t kBytes =
    (kFirstJanitor + ControlBlock::kMaxJanitors) * sizeof(ProcessControl);  // Whole pages.

std::string path_of(const std::string& shm_name) { return "/dev/shm/" + shm_name + ".panel"; }

}  // namespace

Answer<void> ControlBlock::create(const std::string& shm_name) {
  return write_private_file(path_of(shm_name), std::string(kBytes, '\0'));
}

Answer<ControlBlock> ControlBlock::open(const std::string& shm_name) {
  Answer<Descriptor> file = open_shared_memory(path_of(shm_name));
  FARLIST_TRY(file);
  Answer<fabric::Mapping> mapping = fabric::Mapping::of_file(file->get(), 0, kBytes);
  FARLIST_TRY(mapping);
  return ControlBlock(std::move(*mapping), std::move(*file));
}

void ControlBlock::remove(const std::string& shm_name) { unlink(path_of(shm_name).c_str()); }

Answer<ControlBlock> ControlBlock::unshared() {
  Answer<fabric::Mapping> mapping = fabric::Mapping::anonymous(kBytes);
  FARLIST_TRY(mapping);
  return ControlBlock(std::move(*mapping));
}

ProcessControl& ControlBlock::of_node(fabric::NodeId node) const {
  FARLIST_CHECK(node < fabric::kMaxNodes);
  return reinterpret_cast<ProcessControl*>(mapping_.data())[node];
}

ProcessControl& ControlBlock::of_janitor(size_t index) const {
  FARLIST_CHECK(index < kMaxJanitors);
  return reinterpret_cast<ProcessControl*>(mapping_.data())[kFirstJanitor + index];
}

}  // namespace farlist
