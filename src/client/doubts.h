// The keys whose last update by this client ended `unknown`.
//
// The CAS of such an update may still be on its way. If the next cancel of the key answered
// `absent`, and the insert landed afterwards, the order would stay in the book. So the client's
// next call for the key first *shuts out* that CAS, which then has taken effect or never will (O2).
//
// I1: A key is forgotten only once its CAS has been shut out, or every home refuses it for its age.
#pragma once

#include <map>

#include "list/core/calls.h"

namespace farlist {

class Doubts {
 public:
  Doubts(Memory& memory, Eras& eras, Calls& calls) : memory_(memory), eras_(eras), calls_(calls) {}

  void note(List list, const Key& key);
  size_t size() const { return keys_.size(); }

  // Gives `task`, which is an attempt at a call for the key and has not begun, or else a task that
  // shuts out the key's CAS first.
  template <typename T>
  Task<T> guard(Attempt attempt, List list, const Key& key, Task<T> task) {
    if (keys_.empty() || !has(list, key)) [[likely]]
      return task;
    return after(shut_out(attempt, list, key), std::move(task));
  }

 private:
  template <typename T>
  static Task<T> after(Task<> first, Task<T> task) {
    co_await first;
    co_return co_await task;
  }
  bool has(List list, const Key& key);
  Task<> shut_out(Attempt attempt, List list, Key key);
  Task<> forget_expired(Attempt attempt);

  Memory& memory_;
  Eras& eras_;
  Calls& calls_;
  // By the list's id and the key: an era that is no older than that of the CAS.
  std::map<std::pair<uint32_t, Key>, Era> keys_;
  Era looked_in_ = 0;  // When it last looked for keys to forget.
};

}  // namespace farlist
