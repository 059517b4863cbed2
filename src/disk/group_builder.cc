#include "disk/group_builder.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/check.h"

namespace farlist::disk {
namespace {

using fabric::AccessResult;
using fabric::Verb;

template <typename T>
T load(const std::byte* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

}  // namespace

inline uint64_t* GroupBuilder::take(size_t words) {
  FARLIST_CHECK(used_ + words <= room_.words().size());
  return &room_.words()[std::exchange(used_, used_ + words)];
}

// An entry is written a word at a time, so adjacent words share a record.
inline void GroupBuilder::add_word(uint32_t region, uint32_t index, uint64_t value) {
  const Record record = Record::of(region, index, 1);
  if (record.word == sequel_.word && Record{*last_}.words() < Record::kLongest) {
    *last_ += Record::Words::put(1);
    *take(1) = value;
  } else {
    last_ = take(2);
    last_[0] = record.word;
    last_[1] = value;
  }
  sequel_ = Record::of(region, index + 1, 1);
}

void GroupBuilder::add_fill(uint32_t region, uint32_t index, uint32_t words, uint64_t value) {
  uint64_t* const out = take(2);
  out[0] = Record::of(region, index, words, /*fills=*/true).word;
  out[1] = value;
  sequel_ = {};
}

void GroupBuilder::add_words(uint32_t region, uint32_t index, std::span<const uint64_t> values) {
  FARLIST_CHECK(values.size() <= Record::kLongest);
  uint64_t* const out = take(1 + values.size());
  out[0] = Record::of(region, index, values.size()).word;
  std::ranges::copy(values, out + 1);
  sequel_ = {};
}

// No reply tells what kCasEach has changed, so all its words are added as the message has left
// them. Either way the last record of each word has its last value.
bool GroupBuilder::add_changes(const fabric::CheckedMessage& message, const uint64_t* reply,
                               Image image, bool is_for_the_ledger) {
  const size_t used_before = used_;
  const uint64_t* answer = reply + 1;
  const std::byte* next = message.bytes.data() + sizeof(fabric::MessageHeader);
  while (next != message.bytes.data() + message.bytes.size()) {
    const auto chain = load<fabric::ChainHeader>(next);
    next += sizeof chain;
    const AccessResult::Status status = AccessResult(*answer++).status();
    if (status == AccessResult::kWrongFenceKey) ++answer;
    const uint32_t region = is_for_the_ledger ? Record::kLedger : chain.region;
    for (size_t left = chain.verbs; left > 0; --left) {
      const Verb verb(load<uint32_t>(next));
      const std::byte* const operands = next + sizeof verb;
      next = operands + verb.operand_bytes();
      if (status != AccessResult::kServed) continue;
      const uint32_t index = verb.offset() / sizeof(uint64_t);
      if (verb.kind() == Verb::kWrite && verb.words() == 1) {
        add_word(region, index, load<uint64_t>(operands));
      } else if (verb.kind() == Verb::kWrite) {
        add_fill(region, index, verb.words(), load<uint64_t>(operands));
      } else if (verb.kind() == Verb::kCasEach) {
        add_words(region, index, image.words_of(region).subspan(index, verb.words()));
      } else if (verb.kind() == Verb::kCas) {
        const auto expected = load<uint64_t>(operands);
        const auto desired = load<uint64_t>(operands + sizeof expected);
        for (uint32_t i = 0; i < verb.words() && desired != expected; ++i) {
          if (answer[i] == expected) add_word(region, index + i, desired);
        }
      }
      if (verb.fetches()) answer += verb.words();
    }
  }
  FARLIST_CHECK((used_ - used_before) * sizeof(uint64_t) <= kMostBytesOfAMessage);
  return used_ != used_before;
}

// The tour goes through the regions, and then the ledger.
uint32_t GroupBuilder::add_tour(Image image, uint64_t toured, size_t bytes) {
  const Shape shape = image.shape();
  const uint64_t region_words = shape.region_bytes / sizeof(uint64_t);
  const size_t end = bytes / sizeof(uint64_t);
  uint32_t added = 0;
  while (used_ + 1 < end) {
    const uint64_t at = (toured + added) % (shape.bytes() / sizeof(uint64_t));
    const bool is_in_ledger = at >= shape.regions * region_words;
    const uint32_t region = is_in_ledger ? Record::kLedger : at / region_words;
    const uint32_t index = is_in_ledger ? at - shape.regions * region_words : at % region_words;
    const std::span<const uint64_t> rest = image.words_of(region).subspan(index);
    const size_t count = std::min({rest.size(), end - used_ - 1, size_t{Record::kLongest}});
    add_words(region, index, rest.first(count));
    added += count;
  }
  return added;
}

GroupHeader GroupBuilder::finish(GroupHeader header, uint64_t salt) {
  header.words = used_;
  const std::span<uint64_t> words = room_.words().first(used_);
  std::memcpy(words.data(), &header, sizeof header);
  words.front() = header.checksum = checksum_of_group(words, salt);
  return header;
}

void GroupBuilder::clear() {
  used_ = kHeaderWords;
  sequel_ = {};
}

}  // namespace farlist::disk
