#include "cluster/audit.h"

#include "cluster/patience.h"

namespace farlist {

Answer<Diagnosis> audit(const std::string& cluster, const std::string& secret_file,
                        Nanos patience) {
  constexpr Nanos kPause = 500 * kMillisecond;
  Answer<Observer> observer = Observer::connect(cluster, secret_file);
  FARLIST_TRY(observer);
  std::optional<Answer<Diagnosis>> latest;
  const auto nothing_stays = [&] {
    Answer<Diagnosis> diagnosis = Picture::take_and_study(*observer);
    if (diagnosis && latest) {
      std::erase_if(diagnosis->flaws,
                    [&](const std::string& flaw) { return !(*latest)->flaws.contains(flaw); });
    }
    latest = std::move(diagnosis);
    return !*latest || (*latest)->flaws.empty();
  };
  // The patience begins after the first picture, however long that takes.
  if (!nothing_stays()) std::ignore = wait_until(patience, nothing_stays, kPause);
  return std::move(*latest);
}

}  // namespace farlist
