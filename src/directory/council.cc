#include "directory/council.h"

#include <algorithm>
#include <array>

#include <absl/strings/str_split.h>

#include "base/decimal.h"
#include "directory/rebased_store.h"
#include "directory/records.h"

namespace farlist {
namespace {

constexpr Nanos kLongestHearing = 1500 * kMillisecond;
// For all seats to answer, before the dearer steps are taken that need etcd.
constexpr Nanos kPatience = 50 * kMillisecond;
constexpr int kMostWeighings = 16;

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

bool Council::is_carried_by(const Seats& in_favour, const Seats& ended) const {
  const auto carries = [&](const Seats& some) {
    return have_quorum(some, in_favour, ended, /*casting_vote=*/false);
  };
  return carries(seats) && carries(outgoing);
}

Answer<Mark> Mark::latest_in(Store& store) {
  const auto decode = [](const Record& head) {
    return etcd::Sighting::decode(0, std::array{etcd::Stored{head}});
  };
  return store.get(etcd::kHeadKey).and_then(decode).map(of);
}

Answer<bool> Mark::is_in(Store& store) const {
  const std::array keys{std::string(etcd::kGenerationKey), etcd::trace_key(trace())};
  return store.get_each(keys).map([this](const std::vector<Record>& held) {
    uint64_t generation = 0;
    return is_in(parse_decimal(held.front().value, generation) ? generation : 0, held.back().value);
  });
}

// C5
bool Hearing::carries(const Count& count, const Council& council) const {
  const auto& [in_favour, against, unweighed, broken, ended] = count;
  const bool is_unopposed = against.empty() && unweighed.empty();
  const bool is_remembered = has_carried_ || !in_favour.empty();
  return is_remembered && council.is_carried_by(in_favour, is_unopposed ? ended : Seats());
}

Answer<Hearing::Verdict> Hearing::hold(const Council& council, const etcd::Sighting& write) {
  const Seats members = council.members();
  had_majority_ = false;
  if (members.empty()) return Verdict::kCurrent;
  if (!ledgers_ || ledgers_->cluster() != council.cluster) {
    auto made = connect_(council.cluster);
    FARLIST_TRY(made);
    ledgers_ = std::move(*made);
  }
  std::erase_if(guesses_, [&](const auto& guess) { return !includes(members, guess.first); });
  const Mark own = Mark::of(write);
  const uint32_t round = ledgers_->begin_round();
  for (const Seat& seat : members) raise(seat, guesses_[seat.ledger], own);

  Count count;
  bool has_looked_up = false;
  int weighings = 0;
  for (Nanos waited = 0; !carries(count, council);) {
    const bool is_slow = !ledgers_->awaits_reply() || waited >= kPatience;
    Seats hoped = count.in_favour;
    for (const Ledgers::Reply& reply : count.unweighed) hoped.push_back(reply.seat);
    const bool may_decide = is_slow || council.is_carried_by(hoped, count.ended);
    if (!count.unweighed.empty() && may_decide && weighings++ < kMostWeighings) {
      FARLIST_TRY(weigh(own, count));
    } else if (is_slow && !std::exchange(has_looked_up, true)) {
      FARLIST_TRY(look_up(members, count));
    } else if (!ledgers_->awaits_reply() || waited >= kLongestHearing) {
      return count.against.empty() ? Verdict::kTooFewAnswer : Verdict::kGoneBack;
    } else {  // Only this counts as waiting, since the seats are not to blame for a slow etcd.
      const Nanos began = ledgers_->now();
      for (Ledgers::Reply& reply : ledgers_->collect(kPatience)) {
        if (reply.round == round) hear(std::move(reply), own, count);
      }
      waited += std::min(ledgers_->now() - began, kPatience);  // Nor for a pause of this process.
    }
  }
  has_carried_ = true;
  had_majority_ = council.is_carried_by(count.in_favour, {});
  return Verdict::kCurrent;
}

void Hearing::hear(Ledgers::Reply reply, Mark own, Count& count) {
  if (!reply.found) {
    count.broken.push_back(reply.seat);
  } else if (reply.found == reply.expected || reply.found == own.word) {
    count.in_favour.push_back(reply.seat);
  } else {
    count.unweighed.push_back(std::move(reply));
  }
}

// Asks etcd about marks that this store has not met. One that is known to be later is left as it
// is, since those who write all the time would otherwise keep overtaking each other's CASes.
Answer<void> Hearing::weigh(Mark own, Count& count) {
  const std::vector<Ledgers::Reply> strange = std::exchange(count.unweighed, {});
  std::vector<std::string> keys;
  keys.reserve(strange.size() + 1);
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
    const uint64_t generation = state->head.generation();
    const bool is_later = mark.follows(own, trace, state->records.back());
    if (!mark.is_in(generation, trace.value)) {
      count.against.push_back(strange[i].seat);
    } else if (!mark.is_superseded_in(generation) && is_later) {
      count.in_favour.push_back(strange[i].seat);
      guesses_[strange[i].seat.ledger] = mark.word;
    } else {
      raise(strange[i].seat, mark.word, Mark::of(state->head));
    }
  }
  return {};
}

// Finds out which seats have ended (C5). Those that have moved, or whose connections broke, are
// asked again.
Answer<void> Hearing::look_up(const Seats& members, Count& count) {
  std::vector<std::string> keys;
  for (const Seat& seat : members) keys.push_back(records::node_key(seat.node));
  const Answer<Reading> state = read_(keys);
  FARLIST_TRY(state);
  std::vector<NodeInfo> nodes;
  for (const etcd::Stored& record : state->records) {
    if (const auto held = records::decode_registration(without_base(record)))
      nodes.push_back(held->node);
  }
  const SeatNews news = SeatNews::of(members, nodes);
  count.ended = news.ended;
  for (const Seat& seat : either_of(news.moved, count.broken)) {
    // C2. The guess may be later than the answer, if it is from a weighing.
    if (!includes(news.ended, seat.ledger))
      raise(seat, guesses_[seat.ledger], Mark::of(state->head));
  }
  return {};
}

void Hearing::raise(const Seat& seat, uint64_t expected, Mark mark) {
  ledgers_->cas(seat, ledger::kMark, expected, mark.word);
  guesses_[seat.ledger] = mark.word;
}

}  // namespace farlist
