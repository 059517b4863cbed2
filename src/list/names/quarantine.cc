#include "list/names/quarantine.h"

#include <algorithm>

namespace farlist {
namespace {

constexpr Nanos kTimeBetweenCohorts = 50 * kMillisecond;
constexpr Nanos kLongestStandstill = 2 * kSecond;  // Of the safe era, while all is well.
constexpr size_t kHeadsReadAtOnce = 512;
constexpr size_t kHomesSearchedAtOnce = 16;
constexpr int kMostScansOfAHome = 4;

Task<Result<BlockScan>> scan_pages(Attempt attempt, HomeId home) {
  const BlockRange& pages = attempt.memory().geometry().pages();
  co_return co_await BlockScan::take(attempt, home, pages, BlockScan::kStates);
}

}  // namespace

void Quarantine::admit(const Slot& head) {
  FARLIST_CHECK(head.link.marked() && head.claim.held());
  if (!lists_.insert(head.headed_list().number()).second) return;
  arrivals_.push_back(head);
  if (!std::exchange(runs_, true)) memory_.scheduler().spawn(run());
}

Task<> Quarantine::run() {
  const auto read_era = [this](Attempt attempt) { return eras_.read(attempt); };
  while (!arrivals_.empty() || !cohorts_.empty()) {
    co_await memory_.scheduler().sleep(kTimeBetweenCohorts);
    Heads heads = std::exchange(arrivals_, {});
    Result<void> announced;
    if (!heads.empty()) announced = co_await announce_drop();
    // No reading of the count that missed the announcement began in a later era than this.
    const Step<EraWord> now = co_await memory_.try_once(Urgency::kNow, kTimeless, read_era);
    if (!announced || !now) {
      arrivals_.insert(arrivals_.end(), heads.begin(), heads.end());
    } else if (!heads.empty()) {
      cohorts_.push_back({std::move(heads), now->era() + Sightings::kEras});
    }

    Cohort due;
    for (; !cohorts_.empty() && cohorts_.front().until < eras_.safe_era(); cohorts_.pop_front()) {
      const Cohort& oldest = cohorts_.front();
      due.heads.insert(due.heads.end(), oldest.heads.begin(), oldest.heads.end());
      due.until = oldest.until;
    }
    if (!due.heads.empty()) co_await release(std::move(due));
  }
  runs_ = false;
}

Task<Result<void>> Quarantine::announce_drop() {
  return memory_.retry(memory_.begin(), [this](Attempt attempt) { return raise_count(attempt); });
}

Task<Result<void>> Quarantine::outlast_sightings() {
  const Result<void> announced = co_await announce_drop();
  if (!announced) co_return announced;
  Scheduler& scheduler = memory_.scheduler();
  const auto read_era = [this](Attempt attempt) { return eras_.read(attempt); };
  Era until = kTimeless;
  Era safe = eras_.safe_era();
  for (Nanos rose_at = scheduler.active_time(); safe <= until;) {
    if (scheduler.active_time() - rose_at > kLongestStandstill)
      co_return tl::unexpected(Error::kUnavailable);
    co_await scheduler.sleep(kTimeBetweenCohorts);
    const Step<EraWord> now = co_await memory_.try_once(Urgency::kNow, kTimeless, read_era);
    if (now) until = std::min(until, now->era() + Sightings::kEras);
    if (std::exchange(safe, eras_.safe_era()) < eras_.safe_era()) rose_at = scheduler.active_time();
  }
  co_return Result<void>();
}

// Once the count is lost, it renews nobody's sightings.
Task<Result<void>> Quarantine::raise_count(Attempt attempt) {
  while (!memory_.homes().lost(kCountOfDrops.home)) {
    const uint64_t count = co_await memory_.read(attempt, kCountOfDrops);
    CasRequest request{kCountOfDrops, count, count + 1};
    const Step<void> step = co_await memory_.cas_all(attempt, std::span(&request, 1));
    if (request.won) break;
    if (!step) co_await attempt.interrupt(step.error());
  }
  co_return Result<void>();
}

// What is out of reach is left to the sweep, which admits those heads again.
Task<> Quarantine::release(Cohort cohort) {
  Heads now = cohort.heads;
  std::ranges::sort(now, {}, [](const Slot& head) { return head.self.bits(); });
  Ids unfreed;
  Result<void> done;
  for (std::span<Slot> rest = now; done && !rest.empty();) {
    const std::span<Slot> some = rest.first(std::min(rest.size(), kHeadsReadAtOnce));
    rest = rest.subspan(some.size());
    const auto body = [&](Attempt attempt) { return find_unfreed(attempt, some, unfreed); };
    done = co_await memory_.retry(memory_.begin(), body);
  }
  // Even a head without a root may have had an index, whose root reached only one copy.
  if (done && !unfreed.empty()) done = co_await retire_pages(unfreed, cohort.until);
  for (const Slot& head : cohort.heads) {
    if (done) slots_.retire(head.held());
    lists_.erase(head.headed_list().number());
  }
}

Task<Result<void>> Quarantine::find_unfreed(Attempt attempt, std::span<Slot> heads, Ids& unfreed) {
  Round round(attempt);
  read_hinted(round, heads);
  co_await round.run();
  for (const Slot& head : heads) {
    if (head.heads({head.self.block()}) && has(head)) unfreed.insert(head.self.block());
  }
  co_return Result<void>();
}

Task<Result<void>> Quarantine::retire_pages(const Ids& lists, Era until) {
  Result<void> outcome;
  Group group(memory_.scheduler());
  // The list may have had pages in a home that is newer than this client knows.
  const auto read_era = [this](Attempt attempt) { return eras_.read(attempt); };
  const Step<EraWord> now = co_await memory_.try_once(Urgency::kNow, kTimeless, read_era);
  if (now && now->homes() > memory_.homes().count()) co_await memory_.homes().reload();
  if (!now || now->homes() > memory_.homes().count()) co_return tl::unexpected(Error::kUnavailable);
  for (size_t home = 0; outcome && home < memory_.homes().count(); ++home) {
    group.spawn(retire_pages_in(static_cast<HomeId>(home), lists, until, outcome));
    if (group.size() >= kHomesSearchedAtOnce) co_await group.join();
  }
  co_await group.join();
  co_return outcome;
}

// A page that was claimed after `until` may be of the next list with the id, if another client has
// freed the head meanwhile. If a late split has made it for this one, the sweep frees it (X6).
Task<> Quarantine::retire_pages_in(HomeId home, const Ids& lists, Era until,
                                   Result<void>& outcome) {
  const auto body = [home](Attempt attempt) { return scan_pages(attempt, home); };
  // A retirement that cannot be written is given up, so only a scan that finds no page counts.
  for (int scans = 0; scans < kMostScansOfAHome; ++scans) {
    const Result<BlockScan> scan = co_await memory_.retry(memory_.begin(), body);
    if (!scan && scan.error() == Error::kLost) co_return;
    if (!scan) break;
    bool found_any = false;
    for (size_t i = 0; i < scan->size(); ++i) {
      const Held page = scan->block(i);
      const Owner owner = scan->owner(i);
      const bool is_theirs = owner.written_under(page.claim) && lists.contains(owner.list().id);
      if (!page.claim.held() || page.claim.era() > until || !is_theirs) continue;
      pages_.retire(page);
      found_any = true;
    }
    if (!found_any) co_return;
    co_await pages_.flush_retired();
  }
  outcome = tl::unexpected(Error::kUnavailable);
}

}  // namespace farlist
