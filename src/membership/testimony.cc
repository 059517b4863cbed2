#include "membership/testimony.h"

#include <absl/strings/str_split.h>

#include "base/check.h"
#include "base/decimal.h"
#include "fabric/gate.h"

namespace farlist {
namespace {

std::string testimony_key(NodeId node) { return fmt::format("testimony/{}", node); }

// Zero if the ledger had no beat of that node. Nothing if the text is not of that seat's process.
std::optional<uint64_t> beat_in(const std::string& text, const Seat& seat, NodeId about) {
  std::vector<uint64_t> numbers;
  for (const std::string& word : std::vector<std::string>(absl::StrSplit(text, '\t'))) {
    if (!parse_decimal(word, numbers.emplace_back())) return std::nullopt;
  }
  if (numbers.size() % 2 != 0 || numbers.front() != seat.peer.incarnation) return std::nullopt;
  for (size_t at = 2; at < numbers.size(); at += 2) {
    if (numbers[at] == about) return numbers[at + 1];
  }
  return 0;
}

}  // namespace

Answer<void> Testimonies::give(Store& store, const NodeInfo& process,
                               std::span<const uint64_t> words, Nanos now) {
  FARLIST_CHECK(words.size_bytes() == fabric::kLedgerBytes);
  const auto [last, is_first] = given_at_.try_emplace(process.id, now);
  if (!is_first && now < last->second + kSecond) return {};
  last->second = now;
  std::string text = fmt::format("{}\t{}", process.incarnation, fabric::draw_id());
  for (NodeId node = 0; node < fabric::kMaxNodes; ++node) {
    const uint64_t beat = words[ledger::beat_of(node) / sizeof(uint64_t)];
    if (beat != 0) text += fmt::format("\t{}\t{}", node, beat);
  }
  const Answer<Record> held = store.get(testimony_key(process.id));
  FARLIST_TRY(held);
  FARLIST_TRY(store.put(testimony_key(process.id), text, held->version));
  return {};
}

std::optional<std::vector<uint64_t>> Testimonies::read(Store& store, const Seats& seats,
                                                       NodeId about) {
  std::vector<uint64_t> beats;
  for (const Seat& seat : seats) {
    const Answer<Record> held = store.get(testimony_key(seat.node));
    if (!held) return std::nullopt;
    const bool is_fresh =
        first_seen_.try_emplace(seat.node, held->value).first->second != held->value;
    const std::optional<uint64_t> beat = beat_in(held->value, seat, about);
    if (is_fresh && beat) beats.push_back(*beat);  // T2
  }
  if (beats.size() != seats.size()) return std::nullopt;  // T1
  return beats;
}

}  // namespace farlist
