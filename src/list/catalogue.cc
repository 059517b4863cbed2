#include "list/catalogue.h"

#include <algorithm>
#include <bit>

namespace farlist {
namespace {

constexpr std::string_view kLetters =
    "-.0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz";
constexpr size_t kLongestName = 32;
constexpr size_t kNamesInADeadline = 1000;
constexpr Nanos kRoundTripsOfLeisure = 32;       // A create takes about a dozen.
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

uint64_t Name::low_bits() const {
  return static_cast<uint64_t>(key.price) * kParts + (part - scatter(key)) % kParts;
}

std::string Name::text() const {
  Wide number{{static_cast<uint64_t>(key.price), key.time, key.id}};
  number.push(kParts, (part - scatter(key)) % kParts);
  std::string text;
  while (const uint64_t digit = number.pop(kBase)) text += kLetters[digit - 1];
  std::ranges::reverse(text);
  return text;
}

Task<Result<List>> Catalogue::open(Attempt attempt, Name name) {
  const Result<uint64_t> head = co_await calls_.find(attempt, name.catalogue(), name.key);
  if (!head) co_return tl::unexpected(Error::kNoSuchList);
  co_return List{static_cast<uint32_t>(*head)};
}

Task<Result<List>> Catalogue::create(Attempt attempt, Name name) {
  // A client whose deadline holds few round trips claims both slots while it looks the name up.
  const bool hurries = kRoundTripsOfLeisure * memory_.rtt().distance() > memory_.deadline();
  if (hurries) slots_.keep_stock();
  const Result<List> before = co_await open(attempt, name);
  if (before) co_return tl::unexpected(Error::kExists);
  Task<Result<Held>> taking = hurries ? slots_.take(attempt.operation()) : take_head(attempt, name);
  const Result<Held> block = co_await taking;
  if (!block) co_return tl::unexpected(block.error());
  const Attempt as_claimed = attempt.in_era(block->claim.era());  // E3
  const Step<Result<List>> list = co_await attempt.run(create_in(as_claimed, name, *block));
  if (!list || (!*list && list->error() != Error::kUnknown)) slots_.retire(*block);
  if (!list) co_await attempt.interrupt(list.error());
  co_return *list;
}

// A small list lives in the home of its head. The stock's slots are all in a few homes, so heads
// take the homes in turn, and come from the stock only if their home is nearly full.
Task<Result<Held>> Catalogue::take_head(Attempt attempt, Name name) {
  last_home_ = last_home_ ? (*last_home_ + 1) % memory_.homes().count() : first_home_for(name);
  const HomeId home = *last_home_;
  // The first try may lose its slot to another claim, even to a refill of this client's own stock.
  for (int tries = 0; tries < 2; ++tries) {
    const std::optional<Held> block =
        co_await slots_.take_in(attempt, home, Allocator::Need::kOptional);
    if (block) co_return *block;
  }
  co_return co_await slots_.take(attempt.operation());
}

// Lists that are made by a process each cannot take turns. Their names are often numbered, so those
// take the nodes in turn.
HomeId Catalogue::first_home_for(Name name) {
  const Homes& homes = memory_.homes();
  const NodeId node = homes.nodes()[name.low_bits() % homes.nodes().size()].id;
  const size_t start = memory_.random().below(homes.count());
  for (size_t i = 0; i < homes.count(); ++i) {
    const auto home = static_cast<HomeId>((start + i) % homes.count());
    if (homes.route(home).at.primary.node == node) return home;
  }
  return start;
}

// The catalogue entry is to the head what a link is to an entry, so the same rules apply to it.
Task<Result<List>> Catalogue::create_in(Attempt attempt, Name name, Held block) {
  const List list{block.pointer.block()};
  const Slot head{.owner = Owner(list, Owner::kHead, block.claim),
                  .key = name.key,
                  .value = name.part,
                  .self = block.pointer};
  Round round(attempt);
  round.write_block(head.address(), user_words(head));
  co_await round.run();

  const Entry entry{name.key, list.id};
  const Result<Handle> entered =
      co_await calls_.insert(attempt, name.catalogue(), entry, attempt.era());
  if (!entered) co_return tl::unexpected(entered.error());
  set_linked_bit(memory_, attempt.era(), Urgency::kNow, head.address(), head.owner);
  co_return list;
}

// The parts are read side by side, so that together they take no longer than one.
Task<Result<std::vector<std::string>>> Catalogue::names() {
  Result<std::vector<std::string>> names;
  Group group(memory_.scheduler());
  for (uint32_t part = 0; part < Name::kParts; ++part) group.spawn(add_names(part, names));
  co_await group.join();
  if (names) std::ranges::sort(*names);
  co_return names;
}

// No one deadline would suit catalogues of every size, so it grows with what has been read.
Task<> Catalogue::add_names(uint32_t part, Result<std::vector<std::string>>& names) {
  const Nanos deadline = memory_.scheduler().exact_active_time() + memory_.deadline();
  std::vector<Entry> entries;
  for (Cursor cursor{Name{.part = part}.catalogue()}; cursor.from && names; entries.clear()) {
    const auto earned = static_cast<Nanos>(names->size() / kNamesInADeadline);
    const Nanos more = std::min(earned, INT64_MAX / 2 / memory_.deadline()) * memory_.deadline();
    const auto scan = [&](Attempt attempt) {
      return walker_.advance(attempt, cursor, SIZE_MAX, entries);
    };
    const Operation operation(memory_, deadline + more, Urgency::kNow);
    const Result<void> outcome = co_await memory_.retry(operation, scan);
    if (names && !outcome) names = tl::unexpected(outcome.error());
    if (!names) co_return;
    for (const Entry& entry : entries) names->push_back(Name{entry.key, part}.text());
  }
}

}  // namespace farlist
