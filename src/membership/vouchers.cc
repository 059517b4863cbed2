#include "membership/vouchers.h"

#include <algorithm>

#include "membership/quorums.h"
#include "membership/testimony.h"
#include "membership/vigil.h"

namespace farlist {
namespace {

constexpr Nanos kTimeToVouch = kSecond;

// How the council's seats stand towards etcd as it is.
struct Vouchers {
  Council council;
  Seats in_favour;
  Seats ended;
  bool is_opposed = false;

  static Answer<Vouchers> ask(ClusterDirectory& directory, Ledgers& ledgers);
};

Answer<Vouchers> Vouchers::ask(ClusterDirectory& directory, Ledgers& ledgers) {
  const Answer<Council> council = directory.store().get(kCouncilKey).and_then(Council::decode);
  FARLIST_TRY(council);
  Seats members = council->members();
  const Answer<SeatNews> news = look_up(directory, members);
  FARLIST_TRY(news);
  news->apply_to(members);
  members = without(members, news->ended);

  Vouchers vouchers{.council = *council, .ended = news->ended};
  const Ledgers::Words marks = ledgers.read_all(members, ledger::kMark, kTimeToVouch);
  for (const Seat& seat : members) {
    if (!marks.contains(seat.ledger)) continue;
    const Answer<bool> is_there = Mark{marks.at(seat.ledger)}.is_in(directory.store());
    FARLIST_TRY(is_there);
    if (*is_there) vouchers.in_favour.push_back(seat);
    vouchers.is_opposed |= !*is_there;
  }
  return vouchers;
}

bool is_any_in_a_vigil(Ledgers& ledgers, const Seats& seats,
                       const std::function<UnixTime()>& time_of_day) {
  constexpr Nanos kTimeBetweenLooks = 100 * kMillisecond;
  const Ledgers::Words before = ledgers.read_all(seats, Vigil::kOffset, kTimeToVouch);
  const Nanos until = ledgers.now() + Vigil::kLongestGap;
  while (!before.empty() && ledgers.now() < until) {
    ledgers.pause(kTimeBetweenLooks);
    for (const auto& [ledger, word] : ledgers.read_all(seats, Vigil::kOffset, kTimeToVouch)) {
      const bool has_changed = before.contains(ledger) && before.at(ledger) != word;
      if (has_changed && Vigil::is_recent(word, time_of_day())) return true;
    }
  }
  return false;
}

// C10
Answer<void> set_doubt(Store& store, const std::string& wanted) {
  const Answer<Record> held = store.get(kDoubtedKey);
  FARLIST_TRY(held);
  if (held->value != wanted) FARLIST_TRY(store.put(kDoubtedKey, wanted, held->version));
  return {};
}

}  // namespace

// A majority outvotes them, since a mark may be of a write that never counted.
Answer<void> check_marks_consent(ClusterDirectory& directory, Ledgers& ledgers, NodeId id,
                                 std::span<const Mark> marks) {
  // This comes first, or a directory that is rebuilt meanwhile would be doubted.
  const Answer<Record> generation = directory.store().get(etcd::kGenerationKey);
  FARLIST_TRY(generation);
  bool consent = true;
  for (const Mark& mark : marks) {
    const Answer<bool> is_there = mark.is_in(directory.store());
    FARLIST_TRY(is_there);
    consent &= *is_there;
  }
  if (consent) return {};
  const Answer<Vouchers> vouchers = Vouchers::ask(directory, ledgers);
  if (vouchers && vouchers->council.is_carried_by(vouchers->in_favour, {})) {
    return set_doubt(directory.store(), "");
  }
  FARLIST_TRY(set_doubt(directory.store(), generation->version == 0 ? "0" : generation->value));
  return failure(
      "etcd has gone back in time, and lacks a write that node {} has heard of. Put its true disks "
      "back, or rebuild the directory with `farlist recover`",
      id);
}

Answer<void> check_etcd_current(ClusterDirectory& directory, Ledgers& ledgers,
                                const std::function<UnixTime()>& time_of_day) {
  const Answer<Vouchers> vouchers = Vouchers::ask(directory, ledgers);
  FARLIST_TRY(vouchers);
  const auto& [council, in_favour, ended, is_opposed] = *vouchers;
  if (council.is_carried_by(in_favour, {})) return {};
  if (!is_opposed && !in_favour.empty() &&
      (council.is_carried_by(in_favour, ended) ||
       is_any_in_a_vigil(ledgers, in_favour, time_of_day))) {
    return {};
  }
  return failure(
      "nothing shows that etcd is current: too few machines answer, and none of those has read "
      "etcd without a gap since the others fell silent and has a clock within 5 s of this host's. "
      "Wake or reconnect the others. If they are gone, and etcd has not been restored, use "
      "`farlist "
      "retire --give-up-data`. Beside a restored etcd that loses updates");
}

bool are_only_lost_votes_missed(ClusterDirectory& directory, Ledgers& ledgers) {
  const Answer<Quorums> quorums = Quorums::survey(directory, ledgers);
  if (!quorums || quorums->are_whole()) return false;
  const Answer<Vouchers> vouchers = Vouchers::ask(directory, ledgers);
  if (!vouchers) return false;
  const auto& [council, in_favour, ended, is_opposed] = *vouchers;
  const Seats silent = without(council.members(), either_of(in_favour, ended));
  const Seats lost = Testimonies::lost_among(directory.store(), ledgers, silent);
  return council.is_carried_by(in_favour, either_of(ended, lost));
}

}  // namespace farlist
