#include "membership/beat_log.h"

#include "base/check.h"
#include "base/decimal.h"

namespace farlist {
namespace {

std::string log_key(const NodeInfo& self) { return fmt::format("beats/{}", self.id); }

// Zero if the record is absent, or is an earlier process's.
Beat logged_beat(const Record& record, const NodeInfo& self) {
  const std::string own = fmt::format("{}\t", self.incarnation);
  Beat beat;
  const bool is_own = record.value.starts_with(own) &&
                      parse_decimal(std::string_view(record.value).substr(own.size()), beat.word);
  return is_own ? beat : Beat();
}

}  // namespace

void BeatLog::offer_if_due(Beat carried) {
  constexpr uint64_t kBeatsBetweenWrites = 10;
  if (offered_ != found_) return;
  if (Beat::Serial::of(carried.word) >= Beat::Serial::of(found_.word) + kBeatsBetweenWrites) {
    offered_ = carried;
  }
}

void BeatLog::hear(Beat logged) {
  FARLIST_CHECK(!is_foreign(logged));
  if (logged == offered_) found_ = logged;
}

Answer<Beat> BeatLog::visit(Store& store, const NodeInfo& self) const {
  Answer<Record> record = store.get(log_key(self));
  FARLIST_TRY(record);
  const Beat logged = logged_beat(*record, self);
  if (offered_ == found_ || logged == offered_ || is_foreign(logged)) return logged;
  record->value = fmt::format("{}\t{}", self.incarnation, offered_.word);
  if (!store.put_untraced(*record)) return logged;
  return read(store, self).value_or(logged);  // Another copy may have won.
}

Answer<Beat> BeatLog::read(Store& store, const NodeInfo& self) {
  return store.get(log_key(self)).map([&](const Record& held) { return logged_beat(held, self); });
}

}  // namespace farlist
