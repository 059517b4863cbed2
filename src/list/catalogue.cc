#include "list/catalogue.h"

#include <algorithm>
#include <bit>

namespace farlist {
namespace {

constexpr std::string_view kLetters =
    "-.0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz";
constexpr size_t kLongestName = 32;
constexpr uint64_t kBase = kLetters.size() + 1;  // Digit 0 is not used, so that lengths differ.

// A number of 256 bits, the lowest word first.
struct Wide {
  std::array<uint64_t, 4> words{};

  void push(uint64_t base, __uint128_t digit) {
    for (uint64_t& word : words) {
      digit += static_cast<__uint128_t>(word) * base;
      word = static_cast<uint64_t>(digit);
      digit >>= 64;
    }
  }
  uint64_t pop(uint64_t base) {
    __uint128_t rest = 0;
    for (auto word = words.rbegin(); word != words.rend(); ++word) {
      rest = rest << 64 | *word;
      *word = static_cast<uint64_t>(rest / base);
      rest %= base;
    }
    return static_cast<uint64_t>(rest);
  }
};

// Names that end alike still spread over the parts.
uint64_t scatter(const Key& key) { return mix(key.price ^ mix(key.time ^ mix(key.id))); }

}  // namespace

std::optional<Name> Name::parse(std::string_view text) {
  if (text.empty() || text.size() > kLongestName) return std::nullopt;
  Wide number;
  for (const char letter : text) {
    const size_t digit = kLetters.find(letter);
    if (digit == std::string_view::npos) return std::nullopt;
    number.push(kBase, digit + 1);
  }
  const uint64_t rest = number.pop(kParts);
  // The lowest word leads, as it is the one in which names differ most.
  const Key key{static_cast<int64_t>(number.words[0]), number.words[1], number.words[2]};
  return Name{key, static_cast<uint32_t>((rest + scatter(key)) % kParts)};
}

std::string Name::text() const {
  Wide number{{static_cast<uint64_t>(key.price), key.time, key.id}};
  number.push(kParts, (part - scatter(key)) % kParts);
  std::string text;
  while (const uint64_t digit = number.pop(kBase)) text += kLetters[digit - 1];
  std::ranges::reverse(text);
  return text;
}

Task<Result<List>> Catalogue::open(Op& op, Name name) {
  const Result<uint64_t> head = co_await chains_.find(op, name.catalogue(), name.key);
  if (head) co_return List{static_cast<uint32_t>(*head)};
  co_return tl::unexpected(head.error() == Error::kAbsent ? Error::kNoSuchList : head.error());
}

Task<Result<List>> Catalogue::create(Op& op, Name name) {
  const Result<List> before = co_await open(op, name);
  if (before) co_return tl::unexpected(Error::kExists);
  if (before.error() != Error::kNoSuchList) co_return before;
  for (;;) {
    const Result<Held> block = co_await slots_.take(op);
    if (!block) co_return tl::unexpected(block.error());
    const Result<List> list = co_await try_create(op, name, *block);
    if (list || list.error() == Error::kUnknown) co_return list;
    slots_.retire(*block);
    if (list.error() != Error::kUnavailable) co_return list;
    const Result<void> ready = co_await memory_.recover(op);
    if (!ready) co_return tl::unexpected(ready.error());
  }
}

// The catalogue entry is to the head what a link is to an entry, so the same rules apply to it.
Task<Result<List>> Catalogue::try_create(Op& op, Name name, Held block) {
  const List list{block.pointer.block()};
  const Owner owner(list, Owner::kHead, block.claim);
  op.era = block.claim.era();
  Round round(memory_, op);
  write_slot(round, {owner, Link(), name.key, name.part, block.claim, block.pointer});
  const uint64_t no_index = 0;
  round.write(slot_word(block.pointer, Slot::kRootWord), std::span(&no_index, 1));
  if (!co_await round.run()) co_return tl::unexpected(Error::kUnavailable);

  const Entry entry{name.key, list.id};
  const Result<Handle> entered =
      co_await chains_.insert(op, name.catalogue(), entry, block.claim.era());
  if (!entered) co_return tl::unexpected(entered.error());
  flag(memory_, op, slot_word(block.pointer, Slot::kOwnerWord), owner);
  co_return list;
}

Task<Result<std::vector<std::string>>> Catalogue::names() {
  std::vector<std::string> names;
  for (Name name; name.part < Name::kParts; ++name.part) {
    std::vector<Entry> entries;
    for (std::optional<Key> from = Key::min(); from;) {
      Op op = memory_.begin();
      const auto next = co_await walker_.scan(op, name.catalogue(), *from, SIZE_MAX, entries);
      if (!next) co_return tl::unexpected(next.error());
      from = *next;
    }
    for (const Entry& entry : entries) names.push_back(Name{entry.key, name.part}.text());
  }
  std::ranges::sort(names);
  co_return names;
}

}  // namespace farlist
