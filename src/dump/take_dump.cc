#include <algorithm>
#include <functional>
#include <iterator>
#include <tuple>

#include "base/check.h"
#include "base/for_each_concurrently.h"
#include "dump/dump.h"
#include "dump/reach.h"
#include "inspect/observer.h"
#include "inspect/survivors.h"
#include "membership/lease.h"
#include "status/status.h"

namespace farlist {
namespace {

constexpr size_t kListsAtOnce = 16;
// A partial dump reads more, since it may meet thousands of lists that are out of reach. So does
// one whose every round trip waits for etcd.
constexpr size_t kListsAtOnceIfSlow = 128;

// Many walks at once can clog a narrow link until some of them get nothing within a deadline. Those
// go on in another pass, which reads so many times fewer lists at once.
constexpr size_t kFewerInEachPass = 8;
constexpr size_t kEntriesInAllBatches = 262'144;  // Of the lists that are read at once.
// One batch can be too much as well. So in those passes they begin short, and double.
constexpr size_t kEntriesOfAShortBatch = 64;
// So that a queue on the link is seldom taken for a silent node.
constexpr Nanos kLeastWait = RttEstimator::timeout_if_at_work();
// Nobody can unlink there, so a walk has to pass a whole run of marked entries in one batch.
constexpr std::chrono::seconds kDeadlineOnTheLastMachine{120};
// A node whose witnesses take longer than this to vouch for it has lost its lease.
constexpr Nanos kWaitForAVote = Lease::kLength;

// A list in which orders were moved is walked again (Z15). The spool keeps what was read in vain.
constexpr uint32_t kMostWalksOfAList = 8;
constexpr size_t kMostEntriesReadInVain = 262'144;

enum class Aim : uint8_t { kAllOrNothing, kPartial };

// A list on its way into the dump.
struct Reading {
  bool is_whole() const { return is_dropped || has_outlasted_its_walk; }
  bool may_go_on() const { return !is_whole() && error == Error::kUnavailable; }

  DumpedList dumped;
  std::optional<List> head{};            // If it is not known, the list is opened by its name.
  std::optional<Key> from = Key::min();  // What is left to read.
  Pointer last_given{};                  // A hint to the entry before that.
  Error error = Error::kUnavailable;     // Why that is left.
  bool is_dropped = false;               // Or is being dropped.
  bool has_outlasted_its_walk = false;
  bool is_given_up = false;      // It has failed, and the dump's own load is not to blame.
  std::optional<Vigil> vigil{};  // Once its walk has begun.
  size_t read_in_vain = 0;
};

Answer<AsyncClient> connect_client(const DumpJob& job) {
  Answer<AsyncClient> client = connect_for(job.purpose, job.cluster, job.options);
  const Nanos wait = std::max(job.least_wait, kLeastWait);
  if (client) client->engine().memory().batcher().wait_at_least(wait);
  return client;
}

bool is_patient(const DumpJob& job) { return job.options.deadline >= kDeadlineOnTheLastMachine; }

Answer<Observer> connect_observer(const DumpJob& job, Nanos least_wait) {
  Answer<Observer> observer = Observer::connect(job.cluster, job.options.secret_file);
  if (observer) observer->batcher().wait_at_least(least_wait);
  return observer;
}

bool sees_every_home(const Observer& observer) {
  for (size_t home = 0; home < observer.homes().count(); ++home) {
    if (observer.homes().lost(home)) continue;
    const Copies copies = observer.copies(home);
    if ((!copies.primary && !copies.mirror) || observer.protection(home) == Protection::kUnproven) {
      return false;
    }
  }
  return true;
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
  if (machines.size() > 2 || !sees_every_home(*observer)) return false;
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

// Takes some readings further, side by side, with a client that nothing else has used.
struct Pass {
  // Whether a call that was made at `called_at` has failed for a home that is written off. Any
  // other cause takes most of a deadline.
  template <typename T>
  bool is_refused(const Result<T>& outcome, Nanos called_at) const {
    const std::chrono::nanoseconds took(monotonic_now() - called_at);
    return has_written_off && !outcome && outcome.error() == Error::kUnavailable &&
           took < haul.job.options.deadline / 2;
  }

  Task<Result<void>> open(Reading& reading) {
    Nanos called_at = monotonic_now();
    Result<List> list = co_await client.open(reading.dumped.name);
    if (is_refused(list, called_at)) {
      called_at = monotonic_now();
      list = co_await open_without_index(client.engine(), *Name::parse(reading.dumped.name));
      reading.is_given_up = is_refused(list, called_at);
    }
    if (list) reading.head = *list;  // By the next pass, its name may be that of a new list.
    co_return list.map([](List) {});
  }

  Task<Result<void>> advance(Reading& reading, Cursor& cursor, size_t limit,
                             std::vector<Entry>& batch) {
    Walker& walker = client.engine().walker();
    batch.clear();
    walker.suggest_last_given(cursor, reading.last_given);
    Nanos called_at = monotonic_now();
    Result<void> outcome =
        co_await advance_in_pass(client.engine(), cursor, limit, batch, *reading.vigil);
    if (batch.empty() && is_refused(outcome, called_at)) {
      walker.forget(cursor);
      walker.suggest_last_given(cursor, reading.last_given);
      called_at = monotonic_now();
      outcome =
          co_await advance_without_index(client.engine(), cursor, limit, batch, *reading.vigil);
      reading.is_given_up = batch.empty() && is_refused(outcome, called_at);
    }
    reading.from = cursor.from;
    if (const Pointer last = walker.last_given(cursor)) reading.last_given = last;
    co_return outcome;
  }

  Task<> begin_first_walk(Reading& reading) {
    Vigil& vigil = reading.vigil.emplace(*reading.head);
    co_await vigil.prepare(client.engine().memory());
    client.engine().lists().begin_pass(client.engine().memory(), vigil);
  }

  Task<> judge(Vigil& vigil, Result<bool>& counts) {
    counts = co_await vigil.counts(client.engine().memory().begin());
  }

  // Reads the head again, since a drop dooms that before it cancels any entry (X3). If orders were
  // moved meanwhile, it may set the reading back to its beginning.
  Task<Result<void>> end_walk(Reading& reading, Cursor& cursor) {
    Vigil& vigil = *reading.vigil;
    Memory& memory = client.engine().memory();
    Result<bool> counts;
    Group beside(memory.scheduler());
    beside.spawn(judge(vigil, counts));
    std::vector<Entry> none;
    const Result<void> standing = co_await advance(reading, cursor, 0, none);
    co_await beside.join();
    if (!standing) co_return standing;
    if (!counts && counts.error() != Error::kLost) co_return tl::unexpected(counts.error());

    const size_t entries = reading.dumped.entries.size();
    reading.read_in_vain += entries;
    reading.dumped.was_in_motion = !counts.value_or(false);
    if (counts.value_or(true) || vigil.failures() + 1 == kMostWalksOfAList ||
        reading.read_in_vain > kMostEntriesReadInVain) {
      co_return standing;
    }
    vigil.note_failure(memory);
    client.engine().lists().begin_pass(memory, vigil);
    haul.entries -= entries;
    reading.dumped.entries = {};
    reading.from = Key::min();
    reading.last_given = {};
    cursor = {*reading.head};
    co_return standing;
  }

  Task<Result<void>> read(Reading& reading, bool is_first) {
    Result<void> outcome;
    if (!reading.head) outcome = co_await open(reading);
    if (outcome && !reading.vigil) co_await begin_first_walk(reading);
    Cursor cursor{reading.head.value_or(List()), reading.from};
    std::vector<Entry> batch;
    bool got_on = false;
    bool is_outrun = false;
    for (bool is_due = true; outcome && is_due; is_due = reading.from.has_value()) {
      size_t limit = std::min(first_batch, longest_batch);
      for (; outcome && reading.from; limit = std::min(2 * limit, longest_batch)) {
        outcome = co_await advance(reading, cursor, limit, batch);
        if (const Result<void> stored = haul.store(reading, batch); !stored) co_return stored;
        got_on |= outcome.has_value();
      }
      // A walk that fails while it delivers has been outrun (H7), and would never end.
      is_outrun = !outcome && !batch.empty();
      if (outcome) outcome = co_await end_walk(reading, cursor);
    }
    if (reading.vigil) {
      reading.vigil->end(client.engine().memory());
      reading.vigil->leave_client();
    }
    reading.has_outlasted_its_walk = outcome.has_value();
    reading.is_dropped = !outcome && outcome.error() == Error::kNoSuchList;
    if (reading.is_whole()) {
      ++haul.whole;
      co_return Result<void>();
    }
    reading.error = outcome.error();
    failed.push_back(&reading);
    was_outrun |= is_outrun;
    // Replies to an earlier list may still be on their way.
    const bool had_a_quiet_link = at_once == 1 && is_first && is_gentle;
    reading.is_given_up |= is_outrun ? at_once == 1 : had_a_quiet_link && !got_on;
    undecided += reading.may_go_on() && !reading.is_given_up ? 1 : 0;
    haul.tell_progress();
    const bool ends = aim == Aim::kAllOrNothing || undecided >= at_once;
    co_return ends ? tl::unexpected(reading.error) : Result<void>();
  }

  // Leaves in `left` those that may go on, and the ones that have just failed at its end.
  void run(std::vector<Reading*>& left) {
    std::vector<Reading*> due = left;
    std::erase_if(due, std::mem_fn(&Reading::is_given_up));
    at_once = std::clamp<size_t>(due.size(), 1, at_once);
    longest_batch = kEntriesInAllBatches / at_once;
    if (is_gentle && !is_patient(haul.job)) first_batch = kEntriesOfAShortBatch;
    std::ignore = for_each_concurrently(client, due.size(), at_once,
                                        [&](size_t i) { return read(*due[i], i == 0); });
    const std::set<Reading*> last(failed.begin(), failed.end());
    std::ranges::stable_partition(left, [&](Reading* reading) { return !last.contains(reading); });
    std::erase_if(left, std::not_fn(&Reading::may_go_on));
  }

  AsyncClient& client;
  Haul& haul;
  Aim aim;
  size_t at_once;
  bool is_gentle;  // No list's first batch is too long for its deadline.
  bool has_written_off;
  size_t first_batch = SIZE_MAX;
  size_t longest_batch = 0;
  std::vector<Reading*> failed{};
  size_t undecided = 0;  // Those of them for which the link may be to blame.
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

// What a dump has found out about the homes.
struct Reach {
  // Gives whether one of them serves again. Each counts only once, so that the dump ends.
  bool look(const DumpJob& job) {
    Answer<AsyncClient> client = connect_client(job);
    if (!client) return false;
    const std::vector<HomeId> before = std::exchange(missing, homes_out_of_reach(client->engine()));
    const size_t known = returned.size();
    std::ranges::set_difference(before, missing, std::inserter(returned, returned.end()));
    return returned.size() > known;
  }

  std::vector<HomeId> missing;
  std::set<HomeId> returned;
};

// Reads all that it can, and gives a reading that is not whole, or null.
//
// It gives up a list only if that needs a home which was out of reach both before and after the
// try, or if it got nowhere with the link to itself.
const Reading* read_lists(AsyncClient client, Haul& haul, std::vector<Reading>& readings, Aim aim) {
  DumpJob& job = haul.job;
  haul.lists = readings.size();
  const bool partial = aim == Aim::kPartial;
  std::vector<Reading*> left;
  left.reserve(readings.size());
  for (Reading& reading : readings) left.push_back(&reading);
  const auto try_all_again = [&] {
    for (Reading* reading : left) reading->is_given_up = false;
  };
  const auto is_stuck = [&] {
    return partial ? std::ranges::all_of(left, &Reading::is_given_up)
                   : std::ranges::any_of(left, &Reading::is_given_up);
  };
  size_t at_once = partial || job.least_wait != 0 ? kListsAtOnceIfSlow : kListsAtOnce;
  Reach reach;
  for (bool is_first = true; !left.empty(); is_first = false) {
    if (is_first && partial && !is_patient(job)) {
      reach.look(job);
      // If etcd has gone meanwhile, the client that read the names still serves.
      if (Answer<AsyncClient> fresh = connect_client(job)) client = std::move(*fresh);
      write_off(client.engine(), reach.missing);
    } else if (!is_first) {
      // The replies that are still on their way end with the old client's connections.
      std::ignore = AsyncClient(std::move(client));
      if (reach.look(job)) try_all_again();
      if (is_stuck()) break;
      Answer<AsyncClient> fresh = connect_client(job);
      if (!fresh) break;
      client = std::move(*fresh);
      write_off(client.engine(), reach.missing);
    }
    Pass pass{client, haul, aim, at_once, !is_first, !reach.missing.empty()};
    pass.run(left);
    if (!haul.spooled || left.empty()) break;
    if (!partial && !std::ranges::all_of(pass.failed, &Reading::may_go_on)) break;

    // A silent node makes the look for slow nodes take seconds, so it is not taken after every
    // pass.
    if (!pass.was_outrun && (is_first || is_stuck()) && begin_to_wait_for_votes(job)) {
      at_once = kListsAtOnceIfSlow;  // The link is not to blame.
      try_all_again();
      continue;
    }
    if (!is_patient(job) && reach.missing.empty() &&
        only_last_copies_serve(job.cluster, job.options)) {
      job.options.deadline = kDeadlineOnTheLastMachine;
      try_all_again();
    }
    if (is_stuck() && reach.missing.empty()) break;
    if (pass.undecided != 0) at_once = std::max<size_t>(pass.at_once / kFewerInEachPass, 1);
  }
  // The one that tells most of why.
  const auto rank = [](const Reading& one) {
    return std::tuple(!one.is_whole(), !one.may_go_on(), one.is_given_up);
  };
  const auto worst = std::ranges::max_element(readings, {}, rank);
  return worst == readings.end() || worst->is_whole() ? nullptr : &*worst;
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
    Answer<Observer> observer = connect_observer(job, std::max(job.least_wait, kLeastWait));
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
    } else if (reading.head || !only_remembered.contains(reading.dumped.name)) {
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
