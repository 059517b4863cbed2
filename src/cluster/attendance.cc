#include "cluster/attendance.h"

#include <unistd.h>

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include "base/decimal.h"
#include "base/log.h"
#include "base/thread.h"
#include "cluster/control_block.h"
#include "cluster/process.h"
#include "cluster/removal.h"
#include "directory/council.h"
#include "membership/lease_record.h"

namespace farlist {
namespace {

constexpr std::string_view kJanitorPrefix = "janitors/";
constexpr Nanos kTimeBetweenSigns = 500 * kMillisecond;
constexpr int kSignsBetweenLooks = 4;  // At the directory.
constexpr Nanos kTimeForALedger = 300 * kMillisecond;
constexpr UnixTime kOldestSignOfLife = 3;
// In this time a living janitor's sign changes, whatever its clock says.
constexpr Nanos kTimeToWatchSigns = 2 * kSecond;

static_assert(ledger::sign_of_janitor(ledger::kJanitors) <= fabric::kLedgerBytes);

struct Enrolled {
  JanitorStatus status;
  UnixTime at = 0;
  Record record;

  bool is_forgotten() const { return record.value.empty(); }
};

Answer<Enrolled> decode_janitor(const Record& record) {
  Enrolled one{.record = record};
  const std::vector<std::string> fields = absl::StrSplit(record.value, '\t');
  const bool has_id = parse_decimal(record.key.substr(kJanitorPrefix.size()), one.status.id) &&
                      one.status.id < ledger::kJanitors;
  if (has_id && one.is_forgotten()) return one;
  const auto process = fields.size() >= 3 ? ProcessIdentity::parse(fields[1]) : std::nullopt;
  if (!has_id || !process || !parse_decimal(fields[2], one.at) ||
      !std::ranges::all_of(fields[0], absl::ascii_isprint)) {
    return failure("a record under {} in the directory is damaged", kJanitorPrefix);
  }
  one.status.host = fields[0];
  one.status.process = *process;
  return one;
}

Answer<Seats> council_of(Store& store) {
  return store.get(kCouncilKey).and_then(Council::decode).map(&Council::members);
}

bool is_recent(UnixTime sign) {
  const UnixTime now = unix_now();
  return std::max(sign, now) - std::min(sign, now) <= kOldestSignOfLife;
}

// What shows that a janitor is up. One that has just died still has a recent sign, which must not
// keep its successor from its place.
enum class ProofOfLife : uint8_t { kRecentSign, kChangingSign };

// A sign that looks old may come from a clock that is wrong, so it is watched for a while.
void judge_by_signs(std::vector<Enrolled>& all, Ledgers& ledgers, const Seats& council,
                    ProofOfLife proof) {
  const Seats seats = ledgers.answering(council, kTimeForALedger);
  const auto signs_of = [&](const JanitorStatus& janitor) {
    return ledgers.read_all(seats, ledger::sign_of_janitor(janitor.id), kTimeForALedger);
  };
  std::vector<std::pair<JanitorStatus*, Ledgers::Words>> doubtful;
  for (auto& [janitor, enrolled_at, record] : all) {
    if (record.value.empty()) continue;
    const Ledgers::Words signs = signs_of(janitor);
    UnixTime latest = 0;
    for (const auto& [ledger, sign] : signs) latest = std::max<UnixTime>(latest, sign);
    const bool may_be_trusted = proof == ProofOfLife::kRecentSign || signs.empty();
    janitor.up = may_be_trusted && is_recent(std::max(latest, enrolled_at));
    if (janitor.up) continue;
    if (latest >= enrolled_at) janitor.down_since = latest;
    if (proof == ProofOfLife::kChangingSign ||
        janitor.process.state() == ProcessIdentity::State::kUnknown ||
        janitor.process.state() == ProcessIdentity::State::kRunning) {
      doubtful.emplace_back(&janitor, signs);
    }
  }
  if (doubtful.empty() || seats.empty()) return;
  ledgers.pause(kTimeToWatchSigns);
  for (auto& [janitor, before] : doubtful) {
    for (const auto& [ledger, sign] : signs_of(*janitor)) {
      janitor->up |= before.contains(ledger) && before[ledger] != sign;
    }
    if (janitor->up) janitor->down_since.reset();
  }
}

Answer<std::vector<Enrolled>> survey_enrolled(Store& store, Ledgers* ledgers,
                                              ProofOfLife proof = ProofOfLife::kRecentSign) {
  const Answer<std::vector<Record>> listed = store.list(kJanitorPrefix);
  FARLIST_TRY(listed);
  std::vector<Enrolled> all;
  for (const Record& record : *listed) {
    Answer<Enrolled> one = decode_janitor(record);
    FARLIST_TRY(one);
    const ProcessIdentity::State state = one->status.process.state();
    one->status.up = !one->is_forgotten() && state != ProcessIdentity::State::kEnded &&
                     state != ProcessIdentity::State::kStopped;
    all.push_back(std::move(*one));
  }
  std::ranges::sort(all, {}, [](const Enrolled& one) { return one.status.id; });
  if (ledgers == nullptr || all.empty()) return all;
  const Answer<Seats> council = council_of(store);
  FARLIST_TRY(council);
  judge_by_signs(all, *ledgers, *council, proof);
  return all;
}

// The connections of whoever changes a janitor's record.
struct Attendant {
  static Answer<Attendant> open(const std::string& cluster, const std::string& secret_file) {
    const Answer<Location> location = Location::resolve(cluster);
    FARLIST_TRY(location);
    auto directory = location->open_directory(secret_file);
    FARLIST_TRY(directory);
    const Answer<ClusterSettings> settings = (*directory)->required_settings();
    FARLIST_TRY(settings);
    auto ledgers = open_ledgers(*location, secret_file, *settings);
    FARLIST_TRY(ledgers);
    return Attendant{std::move(*directory), std::move(*ledgers), settings->cluster_id,
                     location->folder().empty() ? 0 : uint32_t{ControlBlock::kMaxJanitors}};
  }

  // Enrols this process unless it still has its record, and learns where its signs are to go. The
  // council comes first: its hearing keeps this from writing to an etcd that has gone back.
  Answer<void> look() {
    Store& store = directory->store();
    if (ledgers) FARLIST_TRY(council_of(store).map([&](Seats now) { council = std::move(now); }));
    if (own) {
      const Answer<Record> held = store.get(own->record.key);
      FARLIST_TRY(held);
      if (held->value == own->record.value) return {};
      own.reset();
    }
    const Answer<std::vector<Enrolled>> all =
        survey_enrolled(store, ledgers.get(), ProofOfLife::kChangingSign);
    FARLIST_TRY(all);
    const Record place = choose_place(*all);
    const std::string value =
        fmt::format("{}\t{}\t{}", host, ProcessIdentity::of(getpid()).to_string(), unix_now());
    FARLIST_TRY(decode_janitor({place.key, value}));
    const auto held = store.put(place.key, value, place.version).and_then(decode_janitor);
    FARLIST_TRY(held);
    if (held->record.value == value) own = *held;
    return {};
  }

  // First that of a dead janitor of this host, then of any dead one, then a forgotten one's.
  Record choose_place(const std::vector<Enrolled>& all) const {
    const auto best = std::ranges::min_element(all, {}, [this](const Enrolled& one) {
      return std::tuple(one.status.up, one.is_forgotten(), one.status.host != host);
    });
    if (best != all.end() && !best->status.up) return best->record;
    const uint32_t next = all.empty() ? first_id : all.back().status.id + 1;
    return {fmt::format("{}{}", kJanitorPrefix, std::min(next, ledger::kJanitors - 1))};
  }

  // A CAS that fails tells what the next is to expect.
  void give_sign() {
    if (!ledgers || !own) return;
    const UnixTime now = unix_now();
    const uint32_t round = ledgers->begin_round();
    for (const Seat& seat : council) {
      ledgers->cas(seat, ledger::sign_of_janitor(own->status.id), signs[seat.ledger], now);
    }
    const Nanos until = ledgers->now() + kTimeForALedger;
    while (ledgers->awaits_reply() && ledgers->now() < until) {
      for (const Ledgers::Reply& reply : ledgers->collect(until - ledgers->now())) {
        if (!reply.found) continue;
        const UnixTime sent = reply.round == round ? now : last_sign;
        signs[reply.seat.ledger] = *reply.found == reply.expected ? sent : *reply.found;
      }
    }
    last_sign = now;
  }

  std::unique_ptr<ClusterDirectory> directory;
  std::unique_ptr<Ledgers> ledgers;
  fabric::ClusterId cluster_id = 0;
  uint32_t first_id = 0;  // In a folder, the lower ones are for the janitors of `up`.
  std::string host = absl::CEscape(host_name());
  std::optional<Enrolled> own{};
  Seats council{};
  Ledgers::Words signs{};
  UnixTime last_sign = 0;
};

}  // namespace

Answer<std::vector<JanitorStatus>> survey_janitors(Store& store, Ledgers* ledgers) {
  return survey_enrolled(store, ledgers).map([](const std::vector<Enrolled>& all) {
    std::vector<JanitorStatus> janitors;
    for (const Enrolled& one : all) {
      if (!one.is_forgotten()) janitors.push_back(one.status);
    }
    return janitors;
  });
}

Answer<void> forget_janitor(const std::string& cluster, const std::string& secret_file,
                            uint32_t id) {
  const Answer<Attendant> attendant = Attendant::open(cluster, secret_file);
  FARLIST_TRY(attendant);
  Store& store = attendant->directory->store();
  const Answer<std::vector<Enrolled>> all = survey_enrolled(store, attendant->ledgers.get());
  FARLIST_TRY(all);
  const auto one = std::ranges::find(*all, id, [](const Enrolled& any) { return any.status.id; });
  if (one == all->end()) return failure("the directory has no janitor {}", id);
  if (one->status.up) return failure("janitor {} is up; stop it first", id);
  const Answer<Record> held = store.put(one->record.key, "", one->record.version);
  FARLIST_TRY(held);
  if (!held->value.empty()) return failure("another janitor has just taken the id {}", id);
  return {};
}

Attended attend(const std::string& cluster, const std::string& secret_file,
                const ClusterSettings& settings, const ProcessControl& own,
                const std::stop_token& stop) {
  Tombstone tombstone(cluster, settings.cluster_id);
  Answer<Attendant> attendant = Attendant::open(cluster, secret_file);
  while (!attendant || attendant->cluster_id != settings.cluster_id) {
    if (tombstone.is_there()) return Attended::kUntilRemoval;
    if (!sleep_unless_stopped(kSignsBetweenLooks * kTimeBetweenSigns, stop)) {
      return Attended::kUntilStopped;
    }
    attendant = Attendant::open(cluster, secret_file);
  }
  log::RateLimit limit;
  int signs = 0;
  do {
    if (!attendant->own || signs == 0) {
      const Answer<void> looked = attendant->look();
      if (!looked && tombstone.explains(attendant->directory->store()))
        return Attended::kUntilRemoval;
      if (!looked && !attendant->own) {
        log::warn(limit, "`status` does not know this janitor yet: {}.", looked.error());
      }
    }
    if (!own.hangs()) attendant->give_sign();
    signs = (signs + 1) % kSignsBetweenLooks;
  } while (sleep_unless_stopped(kTimeBetweenSigns, stop));
  return Attended::kUntilStopped;
}

}  // namespace farlist
