// Inserts a *run* of sorted entries that belong into one gap of a list. They are written with links
// to each other, and one CAS links them all. That takes about a dozen round trips, whatever their
// number. Other clients may use the list meanwhile.
//
// I1: Every entry of the run is on two machines before the CAS, and is present from then on. A
//     crash before it leaves slots that no search leads to, which the sweep recovers (E4).
// I2: An entry's link at that moment is its first link (H6).
// I3: Claims, writes and the CAS all carry the era of one attempt (E3).
#pragma once

#include <span>
#include <vector>

#include "client/engine.h"
#include "farlist/async_client.h"

namespace farlist {

class RunLoader {
 public:
  explicit RunLoader(AsyncClient& client);

  // How long a run should be, if so many are loaded at once. It shrinks while attempts fail, as
  // they do on a narrow link.
  size_t good_length(size_t runs_at_once) const;
  // Inserts a beginning of `entries`, which must rise strictly, and gives its length. That is zero
  // if the first key is present, if memory is nearly full, or after a lost race: ordinary inserts
  // are then the way. After kUnknown or kLost some beginning may have been in the list, and the
  // cluster cannot tell. After any other error nothing has changed.
  Task<Result<size_t>> load(List list, std::span<const Entry> entries, bool beside_head);

 private:
  struct Run {
    List list;
    std::span<const Entry> entries;
    bool beside_head;
    std::vector<Slot> slots;  // Those that are claimed.
  };

  Task<Result<void>> try_to_load(Attempt attempt, Run& run);
  Task<Change> link(Attempt attempt, Run& run);
  std::optional<HomeId> choose_home(const Run& run);
  Task<> claim(Attempt attempt, HomeId home, size_t wanted, Run& run);
  void set_linked_bits(Era era, std::span<const Slot> slots);
  Task<Result<void>> store_hints(Attempt attempt, std::span<const Slot>& slots);

  AsyncClient& client_;
  Engine& engine_;
  Memory& memory_;
  // By home: how many of its slots have been looked at. None is looked at twice.
  std::vector<uint32_t> looked_at_ = std::vector<uint32_t>(kMaxHomes);
  uint32_t setbacks_ = 0;  // Of late.
};

}  // namespace farlist
