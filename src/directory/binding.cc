#include "directory/binding.h"

#include <atomic>

namespace farlist {
namespace {

std::atomic<bool> process_is_bound = false;
std::atomic<fabric::ClusterId> first_cluster = 0;  // No cluster has this id.

}  // namespace

void bind_process_to_first_cluster() { process_is_bound = true; }

void release_binding() { first_cluster = 0; }

Answer<void> check_binding(fabric::ClusterId found) {
  if (!process_is_bound) return {};
  fabric::ClusterId first = 0;
  if (first_cluster.compare_exchange_strong(first, found) || first == found) return {};
  return failure("the cluster that this command began with is gone, and another has its name");
}

}  // namespace farlist
