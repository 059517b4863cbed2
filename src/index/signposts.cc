#include "index/signposts.h"

#include <algorithm>
#include <array>
#include <deque>

#include "index/tuning.h"

namespace farlist {
namespace {

using SignpostCheck = Field<Pointer::kBits, 64 - Pointer::kBits>;
constexpr int kShiftBetweenSpans = 2;

// Of the widest spans that fit into `width`.
int shift_of_spans_within(Offset width) {
  return std::max(bit_width(width) - 1, 0) / kShiftBetweenSpans * kShiftBetweenSpans;
}

}  // namespace

// Four adjacent sizes share a home, so that a scout sends few messages.
class Signposts::Row {
 public:
  Row(Memory& memory, List list, int64_t price, int shift) : table_(memory.geometry().signposts()) {
    const uint64_t level = mix(mix(list.id) ^ static_cast<uint64_t>(price));
    home_ = mix(level + shift / (4 * kShiftBetweenSpans)) % memory.homes().count();
    seed_ = mix(level + shift);
  }

  HomeId home() const { return home_; }
  uint32_t offset(Offset span) const {
    // Adjacent spans get adjacent words, or a fan's signposts could overwrite each other.
    const uint64_t place = seed_ + static_cast<uint64_t>(span);
    return (table_.first + place % table_.size()) * table_.stride;
  }
  uint64_t word(Offset span, Pointer stone) const {
    return SignpostCheck::put(SignpostCheck::of(hash(span))) | stone.bits();
  }

 private:
  uint64_t hash(Offset span) const { return mix(seed_ ^ static_cast<uint64_t>(span)); }

  BlockRange table_;
  HomeId home_;
  uint64_t seed_;
};

void Signposts::put_up(List list, Pointer first, const Slices& slices) {
  const Offset from = offset_of(slices.key_of(first.stone()));
  const Offset to = offset_of(slices.end()) - 1;
  const int shift = shift_of_spans_within((to - from) / 2);
  const Row row(memory_, list, slices.base.price, shift);
  if (!has_table() || !memory_.homes().writable(row.home())) return;
  memory_.post_hints(kTimeless, Urgency::kNow, row.home(), [&](Chain&& chain) {
    for (Offset span = from >> shift; span <= to >> shift; ++span) {
      chain.write(row.offset(span), row.word(span, first));
    }
  });
}

std::shared_ptr<const Signposts::Report> Signposts::send_scout(List list, const Key& key) {
  FARLIST_CHECK(has_scouts());
  const auto report = std::make_shared<Report>();
  const auto body = [=, this](Attempt attempt) { return scout(attempt, list, key, report); };
  memory_.try_in_background(Urgency::kNow, kTimeless, body);
  return report;
}

Task<> Signposts::scout(Attempt attempt, List list, Key key, std::shared_ptr<Report> report) {
  const std::vector<Pointer> stones = co_await read_near(attempt, list, key);
  std::deque<Fan> fans;
  Round round(attempt);
  for (const Pointer stone : stones) {
    Fan& fan = fans.emplace_back(stone);
    round.read_hints(fan.block.home, fan.header.data()).read(fan.block.offset, Fan::kHeaderWords);
  }
  co_await round.run();

  for (const Fan& fan : fans) {
    const Slices slices = fan.slices();
    if (fan.owner().list() != list || slices.shift > Slices::kGreatestShift) continue;
    const uint32_t next = slices.count_up_to(key);
    if (!fan.claim().held() || next <= fan.first_known_linked()) continue;
    if (report->stone && slices.key_of(next - 1) <= report->key) continue;
    report->stone = fan.pointer(next - 1);
    report->key = slices.key_of(next - 1);
  }
  report->is_ready = true;
}

// Gives the fans that have the signposts of the key's spans, or of those just before them.
Task<std::vector<Pointer>> Signposts::read_near(Attempt attempt, List list, Key key) {
  struct Reading {
    uint64_t expected = 0;
    uint64_t word = 0;
  };
  std::array<Reading, size_t{2} * tuning::kSizesOfSpans> readings;
  auto* end = readings.begin();
  Round round(attempt);
  int shift = std::min<int>(shift_of_spans_within(stride_), Slices::kGreatestShift) +
              tuning::kSizesAboveAStride * kShiftBetweenSpans;
  for (int size = 0; size < tuning::kSizesOfSpans && shift >= 0; ++size) {
    const Row row(memory_, list, key.price, shift);
    const Offset own = offset_of(key) >> shift;
    shift -= kShiftBetweenSpans;
    if (!memory_.homes().writable(row.home())) continue;
    for (const Offset span : {own, own - 1}) {
      end->expected = row.word(span, Pointer());
      round.read_hints(row.home(), &end++->word).read(row.offset(span));
    }
  }
  co_await round.run();

  std::vector<Pointer> stones;
  for (const auto& [expected, word] : readings) {
    const Pointer stone(word);
    if (word != (expected | stone.bits()) || std::ranges::count(stones, stone) != 0) continue;
    if (could_be_stone(memory_, stone)) stones.push_back(stone);
  }
  co_return stones;
}

}  // namespace farlist
