#include "cluster/panel.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/check.h"
#include "directory/files.h"
#include "directory/trust.h"

namespace farlist {
namespace {

constexpr size_t kFirstJanitor = fabric::kMaxNodes + 1;
constexpr size_t kBytes =
    (kFirstJanitor + Panel::kMaxJanitors) * sizeof(Instruments);  // Whole pages.

std::string path_of(const std::string& shm_name) { return "/dev/shm/" + shm_name + ".panel"; }

}  // namespace

Answer<void> Panel::create(const std::string& shm_name) {
  return write_private_file(path_of(shm_name), std::string(kBytes, '\0'));
}

Answer<Panel> Panel::open(const std::string& shm_name) {
  const Answer<fabric::Descriptor> file = open_own_file(path_of(shm_name), O_RDWR);
  FARLIST_TRY(file);
  Answer<fabric::Mapping> mapping = fabric::Mapping::of_file(file->get(), 0, kBytes);
  FARLIST_TRY(mapping);
  return Panel(std::move(*mapping));
}

void Panel::remove(const std::string& shm_name) { unlink(path_of(shm_name).c_str()); }

Answer<Panel> Panel::unshared() {
  Answer<fabric::Mapping> mapping = fabric::Mapping::anonymous(kBytes);
  FARLIST_TRY(mapping);
  return Panel(std::move(*mapping));
}

Instruments& Panel::of(fabric::NodeId node) const {
  FARLIST_CHECK(node < fabric::kMaxNodes);
  return reinterpret_cast<Instruments*>(mapping_.data())[node];
}

Instruments& Panel::of_janitor(size_t index) const {
  FARLIST_CHECK(index < kMaxJanitors);
  return reinterpret_cast<Instruments*>(mapping_.data())[kFirstJanitor + index];
}

}  // namespace farlist
