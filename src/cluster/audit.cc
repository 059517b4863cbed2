#include "cluster/audit.h"

#include "base/wait_until.h"

namespace farlist {

Answer<CheckReport> audit(const std::string& cluster, const std::string& secret_file, Nanos grace) {
  constexpr Nanos kPause = 500 * kMillisecond;
  Answer<Observer> observer = Observer::connect(cluster, secret_file);
  FARLIST_TRY(observer);
  std::optional<Answer<CheckReport>> latest;
  const auto no_flaw_persists = [&] {
    Answer<CheckReport> report = MemoryImage::read_and_check(*observer);
    if (report && latest) {
      std::erase_if(report->flaws,
                    [&](const std::string& flaw) { return !(*latest)->flaws.contains(flaw); });
    }
    latest = std::move(report);
    return !*latest || (*latest)->flaws.empty();
  };
  // The grace period begins after the first image has been read, however long that takes.
  if (!no_flaw_persists()) std::ignore = wait_until(grace, no_flaw_persists, kPause);
  return std::move(*latest);
}

}  // namespace farlist
