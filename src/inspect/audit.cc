#include "inspect/audit.h"

#include <algorithm>

#include "base/wait_until.h"

namespace farlist {
namespace {

// Twice as many as the sweep waits before it takes a fan back, which is longest.
constexpr Era kErasForASweep = 48;

// I4 of slots/eras.h. Zero if it cannot be read.
Task<Era> read_safe_era(Observer& observer) {
  const std::optional<Copy> copy = observer.copies(0).primary;
  if (!copy) co_return 0;
  Era era = 0;
  Batch batch(observer.batcher());
  batch.add(*copy, kTimeless, &era).read(header::kSafeEra);
  const bool served = co_await batch.run();
  co_return served ? era : 0;
}

}  // namespace

Answer<CheckReport> audit(const std::string& cluster, const std::string& secret_file, Nanos grace,
                          ImageOptions options) {
  constexpr Nanos kPause = 500 * kMillisecond;
  Answer<Observer> observer = Observer::connect(cluster, secret_file);
  FARLIST_TRY(observer);
  Answer<CheckReport> latest;
  // The identities of the flaws that every image has shown. One that lacks a home cannot say that a
  // flaw is gone.
  std::optional<std::set<std::string>> lasting;
  std::set<Era> eras;  // As of each image.
  const auto eras_passed = [&] { return eras.empty() ? 0 : *eras.rbegin() - *eras.begin(); };
  const auto no_flaw_persists = [&] {
    latest = MemoryImage::read_and_check(*observer, options);
    if (!latest) return true;
    if (const Era era = observer->run(read_safe_era(*observer)); era != 0) eras.insert(era);
    if (lasting) {
      std::erase_if(latest->flaws, [&](const std::string& flaw) {
        return !lasting->contains(latest->identity_of(flaw)) &&
               !latest->flaws_of_homes.contains(flaw);
      });
    }
    if (latest->homes_unread == 0) {
      std::set<std::string>& identities = lasting.emplace();
      for (const std::string& flaw : latest->flaws) identities.insert(latest->identity_of(flaw));
    }
    return latest->flaws.empty();
  };
  // The grace period begins after an image has been read, however long that takes.
  bool is_over = no_flaw_persists();
  while (!is_over) {
    const size_t fewest = latest->flaws.size();
    const auto has_headway = [&] {
      options.progress.tell("{} flaws may be work in progress. Looking again.", fewest);
      is_over = no_flaw_persists();
      return is_over || (grace != 0 && latest->flaws.size() < fewest);
    };
    const Era before = eras_passed();
    if (wait_until(grace, has_headway, kPause)) continue;
    latest->awaits_upkeep = grace != 0 && eras_passed() < kErasForASweep &&
                            std::ranges::includes(latest->leftovers, latest->flaws);
    is_over = !latest->awaits_upkeep || eras_passed() == before;
    if (grace != 0 && eras_passed() == 0 && !latest->awaits_upkeep) {
      for (const std::string& unswept : latest->leftovers) latest->flaws.erase(unswept);
    }
  }
  return latest;
}

}  // namespace farlist
