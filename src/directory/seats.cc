#include "directory/seats.h"

#include <algorithm>

#include <absl/strings/str_split.h>

#include "base/decimal.h"

namespace farlist {

std::string encode_seats(const Seats& seats) {
  std::string text;
  for (const auto& [node, ledger, peer] : seats) {
    text +=
        fmt::format("{} {} {} {} {} ", node, peer.machine, peer.endpoint, peer.incarnation, ledger);
  }
  return text;
}

std::optional<Seats> decode_seats(std::string_view text) {
  constexpr size_t kWordsEach = 5;
  constexpr size_t kMostSeats = 8;
  const std::vector<std::string> words = absl::StrSplit(std::string(text), ' ', absl::SkipEmpty());
  if (words.size() % kWordsEach != 0 || words.size() > kWordsEach * kMostSeats) return std::nullopt;
  Seats seats;
  for (size_t at = 0; at < words.size(); at += kWordsEach) {
    Seat seat{.peer = {.endpoint = words[at + 2], .machine = words[at + 1]}};
    if (!parse_decimal(words[at], seat.node) || seat.node >= fabric::kMaxNodes ||
        !parse_decimal(words[at + 3], seat.peer.incarnation) ||
        !parse_decimal(words[at + 4], seat.ledger) || includes(seats, seat.ledger)) {
      return std::nullopt;
    }
    seats.push_back(std::move(seat));
  }
  return seats;
}

bool includes(const Seats& seats, LedgerId ledger) {
  return std::ranges::find(seats, ledger, &Seat::ledger) != seats.end();
}

size_t count_among(const Seats& some, const Seats& seats) {
  return std::ranges::count_if(seats,
                               [&](const Seat& seat) { return includes(some, seat.ledger); });
}

Seats either_of(Seats some, const Seats& others) {
  for (const Seat& seat : others) {
    if (!includes(some, seat.ledger)) some.push_back(seat);
  }
  return some;
}

Seats without(Seats some, const Seats& others) {
  std::erase_if(some, [&](const Seat& seat) { return includes(others, seat.ledger); });
  return some;
}

bool have_quorum(const Seats& seats, const Seats& in_favour, const Seats& ended,
                 bool casting_vote) {
  return 2 * count_among(in_favour, seats) + (casting_vote ? 1 : 0) > seats.size() ||
         count_among(either_of(in_favour, ended), seats) == seats.size();
}

SeatNews SeatNews::of(const Seats& seats, std::span<const NodeInfo> records) {
  SeatNews news;
  for (const Seat& seat : seats) {
    const auto record = std::ranges::find(records, seat.node, &NodeInfo::id);
    if (record == records.end()) continue;
    if (record->ended || record->ledger != seat.ledger) {
      news.ended.push_back(seat);
      if (record->ledger == seat.ledger && record->has_exited && !record->has_bequeathed()) {
        news.gone.push_back(seat);
      }
    } else if (record->peer() != seat.peer) {
      news.moved.push_back(Seat::of(*record));
    }
  }
  return news;
}

void SeatNews::apply_to(Seats& seats) const {
  for (Seat& seat : seats) {
    const auto now = std::ranges::find(moved, seat.ledger, &Seat::ledger);
    if (now != moved.end()) seat = *now;
  }
}

}  // namespace farlist
