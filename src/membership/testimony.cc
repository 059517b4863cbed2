#include "membership/testimony.h"

#include <absl/strings/str_split.h>

#include "base/decimal.h"
#include "fabric/gate.h"

namespace farlist {
namespace {

std::string testimony_key(NodeId node) { return fmt::format("testimony/{}", node); }

constexpr size_t kFirstPair = 2;  // Its place among a testimony's numbers.

// Zero if the ledger had no beat of that node.
uint64_t beat_in(std::span<const uint64_t> numbers, NodeId about) {
  for (size_t at = kFirstPair; at < numbers.size(); at += 2) {
    if (numbers[at] == about) return numbers[at + 1];
  }
  return 0;
}

}  // namespace

Answer<void> Testimonies::give(Store& store, const NodeInfo& process,
                               std::span<const uint64_t> words, Nanos now) {
  const auto [last, is_first] = given_at_.try_emplace(process.id, now);
  if (!is_first && now < last->second + kPeriod) return {};
  last->second = now;
  std::string text = fmt::format("{}\t{}", process.incarnation, fabric::draw_id());
  for (NodeId node = 0; node < fabric::kMaxNodes; ++node) {
    const size_t at = ledger::beat_of(node) / sizeof(uint64_t);
    if (at < words.size() && words[at] != 0) text += fmt::format("\t{}\t{}", node, words[at]);
  }
  const Answer<Record> held = store.get(testimony_key(process.id));
  FARLIST_TRY(held);
  FARLIST_TRY(store.put(testimony_key(process.id), text, held->version));
  return {};
}

std::vector<uint64_t> Testimonies::read_fresh(Store& store, const Seat& seat) {
  const Answer<Record> held = store.get(testimony_key(seat.node));
  if (!held || first_seen_.try_emplace(seat.node, held->value).first->second == held->value) {
    return {};
  }
  std::vector<uint64_t> numbers;
  for (const std::string& word : std::vector<std::string>(absl::StrSplit(held->value, '\t'))) {
    if (!parse_decimal(word, numbers.emplace_back())) return {};
  }
  const bool is_whole = numbers.size() >= kFirstPair && (numbers.size() - kFirstPair) % 2 == 0;
  if (!is_whole || numbers.front() != seat.peer.incarnation) return {};
  return numbers;
}

std::optional<std::vector<uint64_t>> Testimonies::read(Store& store, const Seats& seats,
                                                       NodeId about) {
  std::vector<uint64_t> beats;
  for (const Seat& seat : seats) {
    const std::vector<uint64_t> numbers = read_fresh(store, seat);
    if (!numbers.empty()) beats.push_back(beat_in(numbers, about));
  }
  if (beats.size() != seats.size()) return std::nullopt;  // T1
  return beats;
}

}  // namespace farlist
