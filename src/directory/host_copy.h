// What takes the council's place (council.h) in a cluster on shared memory and etcd. All of its
// processes are on one host, so they share an embedded store that lasts as long as the nodes do. It
// has the mark, and a copy of each record, from which `recover` rebuilds etcd.
//
// C8: There an answer about any record counts only once the host has its mark, as by C1, C2 and C6,
//     and has each of its records in that version or a later one.
// C9: The host takes nothing from a generation (J5) before its own. So once `recover` has raised
//     that, the copy holds still, and has all that anybody has acted on.
#pragma once

#include "directory/council.h"
#include "directory/store.h"

namespace farlist {

class HostCopy {
 public:
  static Answer<HostCopy> open(const std::string& shm_name);

  explicit HostCopy(std::unique_ptr<Store> store) : store_(std::move(store)) {}

  // These two are as in Hearing.
  Answer<Hearing::Verdict> hold(const etcd::Sighting& write, const Hearing::Read& read);
  void forget_history() { known_ = {}; }
  // For a record of the answer that `hold` has last found current.
  Answer<void> keep(const Record& record);

  Answer<uint64_t> read_generation();
  // Fails if it has changed since this object read it.
  Answer<void> raise_generation(uint64_t generation);
  Answer<std::vector<Record>> records();

 private:
  std::unique_ptr<Store> store_;
  Record generation_;  // As last read. It guards every put.
  Mark known_;         // One that the caller's history has.
};

}  // namespace farlist
