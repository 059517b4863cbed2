#include "base/no_fork.h"

#include <array>
#include <atomic>
#include <chrono>
#include <thread>

#include <pthread.h>

namespace farlist {
namespace {

// Not a shared mutex, which lets readers starve a fork, and which the child could not unlock. A
// thread takes a place and puts its name there in one step. So a fork() in a signal's handler can
// tell the hold that it has interrupted, for which it must not wait.
struct alignas(64) Place {
  std::atomic<const int*> holder = nullptr;  // The address of that thread's `depth`.
};
std::array<Place, 64> places;
std::atomic<int> forks = 0;
thread_local int depth = 0;
thread_local size_t own_place = 0;

void wait_a_little() { std::this_thread::sleep_for(std::chrono::microseconds(50)); }

bool is_anothers(const Place& place) {
  const int* const holder = place.holder;
  return holder != nullptr && holder != &depth;
}

void take_a_place() {
  for (const int* none = nullptr; !places[own_place].holder.compare_exchange_strong(none, &depth);
       none = nullptr) {
    own_place = (own_place + 1) % places.size();
    if (own_place == 0) wait_a_little();
  }
}

void before_fork() {
  ++forks;
  for (const Place& place : places) {
    while (is_anothers(place)) wait_a_little();
  }
}

void in_child() {
  forks = 0;
  for (Place& place : places) {
    if (is_anothers(place)) place.holder = nullptr;
  }
}

// At the program's start, since a fork could catch a later registration half done.
[[maybe_unused]] const int kRegistered = pthread_atfork(
    before_fork, [] { --forks; }, in_child);

}  // namespace

NoFork::NoFork() {
  if (depth++ != 0) return;
  for (take_a_place(); forks != 0; take_a_place()) {
    places[own_place].holder = nullptr;
    while (forks != 0) wait_a_little();
  }
}

NoFork::~NoFork() {
  if (--depth == 0) places[own_place].holder = nullptr;
}

}  // namespace farlist
