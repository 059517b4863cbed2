#include "client/doubts.h"

namespace farlist {
namespace {

// Usually every home refuses a CAS after half as many.
constexpr Era kErasBetweenLooks = 2 * (kLag + 2);

}  // namespace

void Doubts::note(List list, const Key& key) {
  const Era era = memory_.homes().era();
  if (keys_.empty()) looked_in_ = era;
  keys_[{list.id, key}] = era;
}

// Many keys never see another call, so the calls for other keys have them forgotten.
bool Doubts::has(List list, const Key& key) {
  if (const Era era = memory_.homes().era(); era >= looked_in_ + kErasBetweenLooks) {
    looked_in_ = era;
    memory_.try_in_background(Urgency::kSoon, kTimeless,
                              [this](Attempt attempt) { return forget_expired(attempt); });
  }
  return keys_.contains({list.id, key});
}

// No update of the key can end meanwhile, and so be forgotten by mistake (O1).
Task<> Doubts::shut_out(Attempt attempt, List list, Key key) {
  co_await calls_.outcomes().shut_out_late_changes(attempt, list, key);
  keys_.erase({list.id, key});
}

Task<> Doubts::forget_expired(Attempt attempt) {
  co_await eras_.read(attempt);
  std::erase_if(keys_, [this](const auto& doubt) { return doubt.second < eras_.safe_era(); });
}

}  // namespace farlist
