#include <algorithm>
#include <functional>

#include "base/check.h"
#include "base/for_each_concurrently.h"
#include "cluster/observer.h"
#include "cluster/status.h"
#include "dump/dump.h"
#include "dump/survivors.h"
#include "membership/lease.h"

namespace farlist {
namespace {

constexpr size_t kListsAtOnce = 16;
// A partial dump reads more, since each list that is out of reach takes a deadline. So does one
// whose every round trip waits for etcd.
constexpr size_t kListsAtOnceIfSlow = 128;

// Many walks at once can clog a narrow link until some of them get nothing within a deadline. Those
// go on in another pass, which reads so many times fewer lists at once.
constexpr size_t kFewerInEachPass = 8;
constexpr size_t kEntriesInAllBatches = 262'144;  // Of the lists that are read at once.
constexpr size_t kEntriesOfAProbe = 64;
// Nobody can unlink there, so a walk has to pass a whole run of marked entries in one batch.
constexpr std::chrono::seconds kDeadlineOnTheLastMachine{120};
// A node whose witnesses take longer than this to vouch for it has lost its lease.
constexpr Nanos kWaitForAVote = Lease::kLength;

// A list on its way into the dump.
struct Reading {
  bool is_whole() const { return is_dropped || has_outlasted_its_walk; }
  bool may_go_on() const { return !is_whole() && error == Error::kUnavailable; }

  DumpedList dumped;
  std::optional<List> head{};            // If it is not known, the list is opened by its name.
  std::optional<Key> from = Key::min();  // What is left to read.
  Error error = Error::kUnavailable;     // Why that is left.
  bool is_dropped = false;               // Or is being dropped.
  bool has_outlasted_its_walk = false;
  bool has_failed_by_itself = false;  // And not since others had clogged the link.
};

Answer<AsyncClient> connect_client(const DumpJob& job) {
  Answer<AsyncClient> client = AsyncClient::connect(job.cluster, job.options);
  if (client) client->engine().memory().batcher().wait_at_least(job.least_wait);
  return client;
}

Answer<Observer> connect_observer(const DumpJob& job, Nanos least_wait) {
  Answer<Observer> observer = Observer::connect(job.cluster, job.options.secret_file);
  if (observer) observer->batcher().wait_at_least(least_wait);
  return observer;
}

// By rising number.
std::vector<HomeId> homes_out_of_reach(const Observer& observer) {
  std::vector<HomeId> homes;
  for (size_t home = 0; home < observer.homes().count(); ++home) {
    if (observer.homes().lost(home)) continue;
    const Copies copies = observer.copies(home);
    if ((!copies.primary && !copies.mirror) || observer.protection(home) == Protection::kUnproven) {
      homes.push_back(home);
    }
  }
  return homes;
}

// None if that cannot be found out.
std::vector<HomeId> homes_out_of_reach(const DumpJob& job) {
  Answer<Observer> observer = connect_observer(job, job.least_wait);
  if (!observer || !observer->refresh()) return {};
  return homes_out_of_reach(*observer);
}

// Where only one or two machines are left, a node needs etcd's vote before it answers on an idle
// connection (L1, G2). Beside a slow etcd that takes longer than a client waits, and leaves the
// connection idle again. If that may be so, and every home is in reach of a client that waits, this
// makes the job's next clients wait, and returns true.
bool begin_to_wait_for_votes(DumpJob& job) {
  if (job.least_wait >= kWaitForAVote) return false;
  Answer<Observer> observer = connect_observer(job, kWaitForAVote);
  if (!observer || !observer->has_leases() || !observer->refresh()) return false;
  std::set<std::string> machines;
  for (const Registration& one : observer->nodes()) {
    if (observer->answers(one.node.id)) machines.insert(one.node.machine);
  }
  if (machines.size() > 2 || !homes_out_of_reach(*observer).empty()) return false;
  job.least_wait = kWaitForAVote;
  job.options.deadline = kDeadlineOnTheLastMachine;
  job.progress.tell("The nodes may be waiting for etcd, so they get more time.");
  return true;
}

// It may replace the client.
Result<std::vector<std::string>> read_names(AsyncClient& client, DumpJob& job) {
  Result<std::vector<std::string>> names = client.run(client.names());
  if (names || names.error() != Error::kUnavailable || !begin_to_wait_for_votes(job)) return names;
  Answer<AsyncClient> patient = connect_client(job);
  if (!patient) return names;
  client = std::move(*patient);
  return client.run(client.names());
}

// What all the passes of one dump share.
struct Haul {
  // Gives kInvalid once the spool has failed.
  Result<void> store(Reading& reading, std::span<const Entry> batch) {
    if (spooled) spooled = reading.dumped.entries.append(job.spool, batch);
    if (!spooled) return tl::unexpected(Error::kInvalid);
    entries += batch.size();
    tell_progress();
    return {};
  }
  void tell_progress() {
    job.progress.tell("Read {} entries. {} of {} lists are whole.", entries, whole, lists);
  }

  DumpJob job;
  size_t lists = 0;
  size_t whole = 0;
  size_t entries = 0;
  Answer<void> spooled{};
};

// Takes some readings further, side by side.
struct Pass {
  Task<Result<void>> read(Reading& reading) {
    bool had_company = ++open > 1;  // When the latest call began.
    Nanos called_at = monotonic_now();
    Result<List> list = reading.head.value_or(List());
    if (!reading.head) list = co_await client.open(reading.dumped.name);
    if (list) reading.head = *list;  // By the next pass, its name may be that of a new list.
    Result<void> outcome = list.map([](List) {});
    Cursor cursor{list.value_or(List()), reading.from};
    std::vector<Entry> batch;
    bool got_on = false;
    for (bool goes_on = outcome && reading.from; goes_on;) {
      had_company = open > 1;
      called_at = monotonic_now();
      batch.clear();
      outcome = co_await client.advance(cursor, only_entries.value_or(longest_batch), batch);
      if (const Result<void> stored = haul.store(reading, batch); !stored) co_return stored;
      reading.from = cursor.from;
      // A walk that fails while it delivers has been outrun (H7), and would never end.
      got_on = outcome || (got_on && batch.empty());
      was_outrun |= !outcome && !batch.empty();
      goes_on = outcome && reading.from && !only_entries;
    }
    // This reads the head again. A drop dooms that before it cancels any entry (X3).
    if (outcome && !reading.from) {
      called_at = monotonic_now();
      outcome = co_await client.advance(cursor, 0, batch);
      reading.has_outlasted_its_walk = outcome.has_value();
      got_on |= outcome.has_value();
    }
    has_got_on |= got_on;
    --open;
    reading.is_dropped = !outcome && outcome.error() == Error::kNoSuchList;
    if (outcome || reading.is_dropped) {
      ++succeeded;
      haul.whole += reading.is_whole() ? 1 : 0;
      co_return Result<void>();
    }
    reading.error = outcome.error();
    failed.push_back(&reading);
    may_be_clogged |= (had_company || open > 0) && reading.may_go_on();
    const bool has_waited =
        reading.may_go_on() &&
        std::chrono::nanoseconds(monotonic_now() - called_at) > haul.job.options.deadline / 2;
    reading.has_failed_by_itself |= !has_waited || (!had_company && open == 0);
    if (has_waited && unavailable++ == 0) {
      client.engine().memory().write_off(out_of_reach);
    }
    haul.tell_progress();
    const bool gives_up = !spare_failures || unavailable > succeeded + *spare_failures;
    co_return gives_up ? tl::unexpected(reading.error) : Result<void>();
  }

  // Leaves in `left` those that may go on, and the ones that have just failed at its end.
  void run(std::vector<Reading*>& left, size_t at_once) {
    longest_batch = kEntriesInAllBatches / std::clamp<size_t>(left.size(), 1, at_once);
    std::ignore = for_each_concurrently(client, left.size(), at_once,
                                        [&](size_t i) { return read(*left[i]); });
    const std::set<Reading*> last(failed.begin(), failed.end());
    std::ranges::stable_partition(left, [&](Reading* reading) { return !last.contains(reading); });
    std::erase_if(left, std::not_fn(&Reading::may_go_on));
  }

  AsyncClient& client;
  Haul& haul;
  // No other list is begun once so many more were unavailable than succeeded. A list that needs a
  // home which is lost or written off takes no deadline, and does not count. If none are spare, the
  // first failure of any kind ends it.
  std::optional<size_t> spare_failures;
  std::optional<size_t> only_entries{};  // To read no more of each list.
  // When the pass began. They are written off once one list has waited for them in vain.
  std::vector<HomeId> out_of_reach{};
  size_t longest_batch = 0;
  size_t open = 0;
  size_t succeeded = 0;
  size_t unavailable = 0;
  std::vector<Reading*> failed{};
  bool may_be_clogged = false;
  bool has_got_on = false;
  bool was_outrun = false;
};

// Whether every home is in reach, and none takes writes.
bool only_last_copies_serve(const std::string& cluster, const Options& options) {
  const Answer<ClusterStatus> status =
      StatusReader::connect(cluster, options.secret_file).and_then([](StatusReader reader) {
        return reader.read(StatusDepth::kSampled);
      });
  return status && status->homes_without_mirror + status->homes_lost == status->homes &&
         status->homes_filling + status->homes_out_of_reach + status->homes_unproven == 0;
}

enum class Aim : uint8_t { kAllOrNothing, kPartial };

// Reads all that it can, and gives a reading that failed in the last pass, or null.
const Reading* read_lists(AsyncClient client, Haul& haul, std::vector<Reading>& readings, Aim aim) {
  const std::string& cluster = haul.job.cluster;
  Options& options = haul.job.options;
  haul.lists = readings.size();
  const bool partial = aim == Aim::kPartial;
  std::vector<Reading*> left;
  left.reserve(readings.size());
  for (Reading& reading : readings) left.push_back(&reading);
  size_t at_once = partial || haul.job.least_wait != 0 ? kListsAtOnceIfSlow : kListsAtOnce;
  std::vector<HomeId> out_of_reach;
  if (partial) out_of_reach = homes_out_of_reach(haul.job);
  for (bool is_first = true;; is_first = false) {
    // Each list that really is out of reach takes a deadline, so a narrow pass ends after a few,
    // and the homes are looked at again.
    Pass pass{.client = client, .haul = haul, .spare_failures = std::nullopt};
    if (partial) pass.spare_failures = is_first ? left.size() : at_once;
    pass.out_of_reach = out_of_reach;
    pass.run(left, at_once);
    if (!haul.spooled) return nullptr;
    const auto lost = std::ranges::find_if_not(pass.failed, &Reading::may_go_on);
    if (!partial && lost != pass.failed.end()) return *lost;
    const Reading* failed = pass.failed.empty() ? nullptr : pass.failed.front();
    const bool narrows = pass.may_be_clogged && at_once > 1;
    const bool has_been_patient = options.deadline >= kDeadlineOnTheLastMachine;
    // A silent node makes the look for slow nodes take seconds, so it is not taken after every
    // pass.
    const bool is_stuck = !narrows && !pass.has_got_on;
    const bool waits = !left.empty() && !pass.was_outrun && (is_first || is_stuck) &&
                       begin_to_wait_for_votes(haul.job);
    // A pass that has given up says nothing of the lists that it has not come to.
    const bool owes_a_try = partial && !std::ranges::all_of(left, &Reading::has_failed_by_itself);
    if (!waits && !left.empty() && !has_been_patient && out_of_reach.empty() &&
        only_last_copies_serve(cluster, options)) {
      options.deadline = kDeadlineOnTheLastMachine;
    } else if (!waits && !narrows && !owes_a_try && (left.empty() || !pass.has_got_on)) {
      return failed;
    }

    // The replies that are still on their way end with the old client's connections.
    std::ignore = AsyncClient(std::move(client));
    Answer<AsyncClient> fresh = connect_client(haul.job);
    if (!fresh) return failed;
    client = std::move(*fresh);
    if (partial) {
      const std::vector<HomeId> waited_for =
          std::exchange(out_of_reach, homes_out_of_reach(haul.job));
      if (out_of_reach == waited_for) client.engine().memory().write_off(out_of_reach);
    }

    if (waits) {  // The link is not to blame.
      at_once = kListsAtOnceIfSlow;
      continue;
    }

    // This hardly loads the link, and puts most of those that really are out of reach at the end.
    if (partial && is_first) {
      Pass probe{client, haul, left.size(), kEntriesOfAProbe, out_of_reach};
      probe.run(left, at_once);
    }
    at_once = std::max<size_t>(at_once / kFewerInEachPass, 1);
  }
}

}  // namespace

const DumpedList* Dump::find(const std::string& name) const {
  const auto found = std::ranges::lower_bound(lists, name, {}, &DumpedList::name);
  return found != lists.end() && found->name == name ? &*found : nullptr;
}

Answer<Dump> take_dump(AsyncClient client, DumpJob job) {
  constexpr std::string_view kAdvice =
      "Nothing was written; `dump --partial` saves the lists that are whole";
  const Result<std::vector<std::string>> names = read_names(client, job);
  if (!names)
    return failure("cannot read the names of the lists: {}. {}", explain(names.error()), kAdvice);
  std::vector<Reading> readings;
  for (const std::string& name : *names) readings.push_back({.dumped = {.name = name}});

  Haul haul{std::move(job)};
  const Reading* failed = read_lists(std::move(client), haul, readings, Aim::kAllOrNothing);
  FARLIST_TRY(haul.spooled);
  if (failed != nullptr) {
    return failure("cannot read the list {}: {}. {}", failed->dumped.name, explain(failed->error),
                   kAdvice);
  }
  Dump dump;
  for (Reading& reading : readings) {
    FARLIST_CHECK(reading.is_whole());
    if (!reading.is_dropped) dump.lists.push_back(std::move(reading.dumped));
  }
  return dump;
}

Answer<PartialDump> take_partial_dump(AsyncClient client, DumpJob job, const Dump& earlier) {
  PartialDump partial;
  std::vector<Reading> readings;
  std::set<std::string> only_remembered;
  if (const Result<std::vector<std::string>> names = read_names(client, job)) {
    for (const std::string& name : *names) readings.push_back({.dumped = {.name = name}});
  } else {
    partial.names_unreadable = names.error();
    Answer<Observer> observer = connect_observer(job, job.least_wait);
    FARLIST_TRY(observer);
    const auto survivors = find_surviving_lists(*observer);
    FARLIST_TRY(survivors);
    if (!survivors->all_read) partial.names_unreadable = Error::kUnavailable;
    for (const auto& [name, head] : survivors->lists) {
      readings.push_back({.dumped = {.name = name}, .head = head});
    }
    // The rest of the catalogue may still know that these have been dropped.
    for (const DumpedList& list : earlier.lists) {
      if (survivors->lists.contains(list.name)) continue;
      only_remembered.insert(list.name);
      readings.push_back({.dumped = {.name = list.name}});
    }
    std::ranges::sort(readings, {},
                      [](const Reading& one) { return std::string_view(one.dumped.name); });
  }
  Haul haul{std::move(job)};
  read_lists(std::move(client), haul, readings, Aim::kPartial);
  FARLIST_TRY(haul.spooled);
  for (Reading& reading : readings) {
    if (reading.is_dropped) {
      partial.dropped.insert(reading.dumped.name);
    } else if (reading.is_whole()) {
      partial.whole.lists.push_back(std::move(reading.dumped));
    } else if (!only_remembered.contains(reading.dumped.name)) {
      partial.unreadable[reading.dumped.name] = reading.error;
    }
  }
  return partial;
}

std::vector<DumpedList> PartialDump::only_in(const Dump& earlier) const {
  std::vector<DumpedList> lists;
  for (const DumpedList& list : earlier.lists) {
    const bool may_exist =
        names_unreadable ? !dropped.contains(list.name) : unreadable.contains(list.name);
    if (may_exist && whole.find(list.name) == nullptr) lists.push_back(list);
  }
  return lists;
}

}  // namespace farlist
