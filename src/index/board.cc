#include "index/board.h"

#include <algorithm>
#include <cmath>

#include "index/tuning.h"

namespace farlist {
namespace {

constexpr uint32_t kNoticeWords = sizeof(Notice) / kWordBytes;
constexpr uint32_t kPairWords = 2;

using GuestCheck = Field<48, 16>;
using GuestTime = Field<0, 48>;

// Blank words never pass the check.
uint64_t check_of(PriceLevel level) { return level.hash() >> 40 | 1; }

size_t row_of(List list) { return (list.id * 0x9e3779b1U >> 16) % tuning::kWatchedLists; }
size_t row_of(PriceLevel level) {
  const uint64_t sum = level.list.id + static_cast<uint64_t>(level.price) * 0x9e3779b1U;
  return (sum * 0x9e3779b97f4a7c15 >> 48) % tuning::kWatchedLevels;
}

class Post {
 public:
  using Check = Field<53, 11>;
  using Spine = Field<52, 1>;
  using Scale = Field<44, 8>;
  using Shift = Field<37, 7>;
  using First = Field<30, 7>;
  using Block = Field<0, 30>;

  explicit Post(const Notice::Pair& words) : word_(words[0]), base_(words[1]) {}

  bool is_of(PriceLevel level) const {
    return Check::of(word_) == (check_of(level) & Check::kMax) && shift() <= Slices::kGreatestShift;
  }
  uint64_t shift() const { return Shift::of(word_); }
  uint64_t scale() const { return Scale::of(word_) + 1; }
  uint32_t first() const { return First::of(word_); }
  bool is_spine() const { return Spine::of(word_) != 0; }
  Pointer stone(uint32_t index) const {
    return Pointer::to_stone(Pointer::to_block(Block::of(word_), 0), index);
  }
  // How far the key lies beyond the fan's base, in units of 2^shift.
  int64_t units_to(const Key& key) const {
    return static_cast<int64_t>(static_cast<uint64_t>(offset_of(key) >> shift()) - base_);
  }

 private:
  uint64_t word_;
  uint64_t base_;
};

}  // namespace

uint32_t Notice::draw_place(Random& random) {
  constexpr auto kGoesOn = static_cast<uint64_t>(kFalloff * 1024);
  uint32_t place = 0;
  while (place + 1 < kGuests && random.below(1024) < kGoesOn) ++place;
  return place;
}

Notice::Pair Notice::guest_of(PriceLevel level, const Key& key) {
  return {GuestCheck::put(check_of(level) & GuestCheck::kMax) | GuestTime::of(key.time), key.id};
}

// The base is rounded up, so that a key is never taken to lie in a later slice than it does.
Notice::Pair Notice::post_of(PriceLevel level, Pointer first, const Slices& slices) {
  const Offset unit = Offset{1} << slices.shift;
  return {Post::Check::put(check_of(level) & Post::Check::kMax) |
              Post::Spine::put(slices.is_spine ? 1 : 0) | Post::Scale::put(slices.scale - 1U) |
              Post::Shift::put(slices.shift) | Post::First::put(first.stone()) |
              Post::Block::put(first.fan().block()),
          static_cast<uint64_t>((offset_of(slices.base) + unit - 1) >> slices.shift)};
}

std::optional<Notice::Start> Notice::start_for(PriceLevel level, const Posts& posts,
                                               const Key& key) {
  std::optional<Start> best;
  for (const Pair& words : posts) {
    const Post post(words);
    if (!post.is_of(level)) continue;
    const auto units = static_cast<uint64_t>(post.units_to(key));
    const uint64_t slice = units / post.scale();
    if (post.units_to(key) < 0 || slice < post.first()) continue;
    const uint64_t index = std::min<uint64_t>(slice, Slices::kLast);
    const Offset own = offset_of(key) >> post.shift();
    const Offset stone = (own - std::min<Offset>(own, units - index * post.scale()))
                         << post.shift();
    // A post has too few bits to place a fan over ids among later times, so it may seem near.
    const std::pair rank(slice == index, stone);
    if (best && rank <= std::pair(best->slices_beyond == 0, offset_of(best->key))) continue;
    best = {post.stone(index), key_at(key.price, stone), post.is_spine(), slice - index};
  }
  return best;
}

Notice::Guests Notice::guests_around(PriceLevel level, const Key& key) const {
  Guests around;
  const uint64_t check = check_of(level) & GuestCheck::kMax;
  for (uint32_t place = 0; place < kGuests; ++place) {
    const auto [word, id] = guests[place];
    const int64_t time = static_cast<int64_t>((word - key.time) << 16) >> 16;
    if (GuestCheck::of(word) != check || (time == 0 && id == key.id)) continue;
    const double ids =
        id < key.id ? -static_cast<double>(key.id - id) : static_cast<double>(id - key.id);
    around[place] = {time, ids};
  }
  return around;
}

bool Notice::has_post_of(Pointer fan) const {
  return std::ranges::any_of(
      posts, [&](const Pair& words) { return Post(words).stone(0).block() == fan.block(); });
}

uint32_t Notice::place_for(PriceLevel level, const Key& key, Pointer fan) const {
  const auto reach = [&](uint32_t place) {
    const Post post(posts[place]);
    const double units = static_cast<double>(post.scale() * Slices::kCount) -
                         static_cast<double>(post.units_to(key));
    return post.is_of(level) && units > 0 ? std::ldexp(units, static_cast<int>(post.shift())) : 0;
  };
  uint32_t best = mix(fan.block()) % kPosts;
  for (uint32_t place = best, i = 1; i < kPosts; ++i) {
    place = (place + 1) % kPosts;
    if (reach(place) < reach(best)) best = place;
  }
  return best;
}

std::optional<Address> Board::address_of(PriceLevel level) const {
  const BlockRange table = memory_.geometry().board();
  const uint32_t notices = table.size() / kNoticeWords;
  const auto home = static_cast<HomeId>(level.hash() % memory_.homes().count());
  if (notices == 0 || !memory_.homes().writable(home)) return std::nullopt;
  const auto notice = static_cast<uint32_t>(mix(level.hash()) % notices);
  return Address{home, (table.first + notice * kNoticeWords) * table.stride};
}

void Board::add_visit(Round& round, PriceLevel level, Notice& notice, const Key* signature) {
  const std::optional<Address> address = address_of(level);
  if (!address) return;
  if (signature == nullptr) {
    const uint32_t posts = address->word(Notice::kGuests * kPairWords).offset;
    round.read_hints(address->home, &notice.posts).read(posts, Notice::kPosts * kPairWords);
    return;
  }
  const uint32_t place = Notice::draw_place(memory_.random());
  round.read_hints(address->home, &notice)
      .read(address->offset, kNoticeWords)
      .write(address->word(place * kPairWords).offset, Notice::guest_of(level, *signature));
}

void Board::add_recount(Round& round, PriceLevel level, Notice& notice) {
  const std::optional<Address> address = address_of(level);
  if (address) round.read_hints(address->home, &notice).read(address->offset, kNoticeWords);
}

void Board::put_up(PriceLevel level, Notice& notice, const Key& key, Pointer first,
                   const Slices& slices) {
  const std::optional<Address> address = address_of(level);
  if (!address) return;
  const uint32_t place = notice.place_for(level, key, first);
  notice.posts[place] = Notice::post_of(level, first, slices);
  const uint32_t offset = address->word((Notice::kGuests + place) * kPairWords).offset;
  memory_.post_hints(kTimeless, Urgency::kNow, address->home,
                     [&](Chain&& chain) { chain.write(offset, notice.posts[place]); });
}

void Board::take_down(PriceLevel level, Pointer fan, Notice* notice) {
  const auto is_its = [&](const Notice::Pair& words) {
    return Post(words).stone(0).block() == fan.block();
  };
  if (!levels_.empty()) {
    std::ranges::replace_if(levels_[row_of(level)].posts, is_its, Notice::Pair());
  }
  const std::optional<Address> address = address_of(level);
  for (uint32_t place = 0; address && notice != nullptr && place < Notice::kPosts; ++place) {
    if (!is_its(notice->posts[place])) continue;
    const uint64_t word = std::exchange(notice->posts[place], {}).front();
    const uint32_t offset = address->word((Notice::kGuests + place) * kPairWords).offset;
    memory_.post_hints(kTimeless, Urgency::kSoon, address->home,
                       [&](Chain&& chain) { chain.cas(offset, word, 0); });
  }
}

void Board::watch(PriceLevel level, const Notice* notice, Nanos until) {
  levels_.resize(tuning::kWatchedLevels);
  lists_.resize(tuning::kWatchedLists);
  levels_[row_of(level)] = {{level.hash(), until},
                            notice != nullptr ? notice->posts : Notice::Posts()};
  watches_until_ = std::max(watches_until_, until);
}

void Board::watch(List list, Nanos until) {
  levels_.resize(tuning::kWatchedLevels);
  lists_.resize(tuning::kWatchedLists);
  lists_[row_of(list)] = {{list.id, until}, memory_.scheduler().now()};
  watches_until_ = std::max(watches_until_, until);
}

void Board::note_use(List list, Nanos time) {
  levels_.resize(tuning::kWatchedLevels);
  lists_.resize(tuning::kWatchedLists);
  const Nanos now = memory_.scheduler().now();
  ListWatch& known = lists_[row_of(list)];
  if (known.subject == list.id) {
    if (now - std::exchange(known.used_at, now) < time)
      watch(list, std::max(known.until, now + time));
  } else if (known.until <= now) {
    known = {{list.id, 0}, now};
  }
}

// Every search of a client that watches anything comes here.
bool Board::look_up(PriceLevel level) const {
  const LevelWatch& watch = levels_[row_of(level)];
  return is_on(lists_[row_of(level.list)], level.list.id) ||
         (memory_.scheduler().now() < watch.until && watch.subject == level.hash());
}

bool Board::knows(PriceLevel level) const {
  return !levels_.empty() && is_on(levels_[row_of(level)], level.hash());
}

std::optional<Notice::Start> Board::remembered_start(PriceLevel level, const Key& key) const {
  if (levels_.empty()) return std::nullopt;
  const LevelWatch& watch = levels_[row_of(level)];
  if (!is_on(watch, level.hash())) return std::nullopt;
  const std::optional<Notice::Start> start = Notice::start_for(level, watch.posts, key);
  return start && start->slices_beyond == 0 ? start : std::nullopt;
}

}  // namespace farlist
