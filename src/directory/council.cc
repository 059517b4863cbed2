#include "directory/council.h"

#include <algorithm>

#include <absl/strings/str_split.h>

#include "base/decimal.h"
#include "directory/records.h"

namespace farlist {
namespace {

constexpr Nanos kLongestHearing = 1500 * kMillisecond;
constexpr Nanos kTimeBeforeLookingForEnds = 50 * kMillisecond;
constexpr int kMostWeighings = 16;

size_t count_among(const Seats& some, const Seats& seats) {
  return std::ranges::count_if(seats,
                               [&](const Seat& seat) { return std::ranges::count(some, seat); });
}

}  // namespace

Answer<Council> Council::decode(const Record& record) {
  if (record.version == 0) return Council();
  const std::vector<std::string> fields = absl::StrSplit(record.value, '\t');
  fabric::ClusterId cluster = 0;
  if (fields.size() >= 3 && parse_decimal(fields[0], cluster)) {
    const std::optional<Seats> seats = decode_seats(fields[1]);
    const std::optional<Seats> outgoing = decode_seats(fields[2]);
    if (seats && outgoing) return Council{cluster, *seats, *outgoing};
  }
  return failure("the directory's record {} is damaged", kCouncilKey);
}

std::string Council::encode() const {
  return fmt::format("{}\t{}\t{}", cluster, encode_seats(seats), encode_seats(outgoing));
}

bool Hearing::Count::carries(const Seats& seats) const {
  return 2 * count_among(for_it, seats) > seats.size() ||
         count_among(either_of(for_it, ended), seats) == seats.size();  // C5
}

Answer<Hearing::Verdict> Hearing::hold(const Council& council, const etcd::Sighting& write) {
  const Seats all = either_of(council.seats, council.outgoing);
  if (all.empty()) return Verdict::kCurrent;
  if (!ledgers_ || ledgers_->cluster() != council.cluster) {
    auto made = Ledgers::make(council.cluster, secret_);
    FARLIST_TRY(made);
    ledgers_ = std::move(*made);
  }
  const Mark own = Mark::of(write);
  const uint32_t round = ledgers_->begin_round();
  for (const Seat& seat : all) raise(seat, guesses_[seat.peer.incarnation], own);

  Count count{.ended = ended_};
  const auto is_carried = [&](const Count& by) {
    return by.carries(council.seats) && by.carries(council.outgoing);
  };
  bool has_looked_for_ends = false;
  int weighings = 0;
  std::vector<Ledgers::Reply> strange;
  for (Nanos began = monotonic_now(); !is_carried(count);) {
    const Nanos taken = monotonic_now() - began;
    // Each weighing is a request to etcd, so it waits until it could decide the matter.
    Count hoped = count;
    for (const Ledgers::Reply& reply : strange) hoped.for_it.push_back(reply.seat);
    const bool is_due =
        is_carried(hoped) || !ledgers_->awaits_reply() || taken > kTimeBeforeLookingForEnds;
    if (!strange.empty() && is_due && weighings++ < kMostWeighings) {
      const Nanos asked_at = monotonic_now();
      FARLIST_TRY(weigh(std::exchange(strange, {}), own, count));
      began += monotonic_now() - asked_at;  // The seats are not to blame for a slow etcd.
      continue;
    }
    const bool is_over = !ledgers_->awaits_reply() || taken > kLongestHearing;
    if ((is_over || taken > kTimeBeforeLookingForEnds) && !has_looked_for_ends) {
      const Answer<Seats> ended = find_ended(all);
      FARLIST_TRY(ended);
      count.ended = ended_ = *ended;
      has_looked_for_ends = true;
      continue;
    }
    if (is_over) return count.against.empty() ? Verdict::kTooFewAnswer : Verdict::kGoneBack;
    for (Ledgers::Reply& reply : ledgers_->collect(kTimeBeforeLookingForEnds)) {
      if (reply.round != round || !reply.found) continue;
      if (reply.found == reply.expected || reply.found == own.word) {
        count.for_it.push_back(reply.seat);
      } else {
        strange.push_back(std::move(reply));
      }
    }
  }
  return Verdict::kCurrent;
}

// Asks etcd about marks that this store has not met. One that is known to be later is left as it
// is, since those who write all the time would otherwise keep overtaking each other's CASes.
Answer<void> Hearing::weigh(const std::vector<Ledgers::Reply>& strange, Mark own, Count& count) {
  std::vector<std::string> keys;
  for (const Ledgers::Reply& reply : strange) {
    keys.push_back(etcd::trace_key(Mark{reply.found.value_or(0)}.trace()));
  }
  keys.push_back(etcd::trace_key(own.trace()));
  const Answer<Reading> state = read_(keys);
  FARLIST_TRY(state);
  if (state->head.generation() != etcd::generation_of(own.count())) {
    return failure("the directory has just been rebuilt");
  }
  for (size_t i = 0; i < strange.size(); ++i) {
    const Mark mark{strange[i].found.value_or(0)};
    const etcd::Stored& trace = state->records[i];
    const std::string wanted = etcd::trace_value(mark.count());
    const bool is_superseded =
        mark.word == 0 || etcd::generation_of(mark.count()) < state->head.generation();
    const bool is_later =
        mark.trace() == own.trace()
            ? mark.count() >= own.count()
            : trace.value == wanted && trace.revision > state->records.back().revision;
    if (!is_superseded && trace.value < wanted) {
      count.against.push_back(strange[i].seat);
    } else if (!is_superseded && is_later) {
      count.for_it.push_back(strange[i].seat);
      guesses_[strange[i].seat.peer.incarnation] = mark.word;
    } else {
      raise(strange[i].seat, mark.word, Mark::of(state->head));
    }
  }
  return {};
}

Answer<Seats> Hearing::find_ended(const Seats& seats) {
  std::vector<std::string> keys;
  for (const Seat& seat : seats) keys.push_back(records::node_key(seat.node));
  const Answer<Reading> state = read_(keys);
  FARLIST_TRY(state);
  Seats ended;
  for (size_t i = 0; i < seats.size(); ++i) {
    const Answer<Registration> held = records::decode_registration(state->records[i]);
    if (held && seats[i].has_ended(held->node)) ended.push_back(seats[i]);
  }
  return ended;
}

void Hearing::raise(const Seat& seat, uint64_t expected, Mark mark) {
  ledgers_->cas(seat, ledger::kMark, expected, mark.word);
  guesses_[seat.peer.incarnation] = mark.word;
}

}  // namespace farlist
