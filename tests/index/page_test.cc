#include <algorithm>

#include <gmock/gmock.h>

#include "pages.h"

namespace farlist {
namespace {

using testing::ElementsAre;

TEST(KeyPrefix, ALesserKeyNeverHasAGreaterOne) {
  Random random(1);
  // Numbers of every length, and often the same one twice.
  const auto draw = [&] { return random.next() >> random.below(64) >> random.below(2); };
  std::vector<Key> keys = {Key::min(), Key::max(), at(-1), at(0), at(1)};
  for (int i = 0; i < 20'000; ++i) {
    keys.push_back({static_cast<int64_t>(random.one_in(2) ? draw() : ~draw()), draw(), draw()});
  }
  std::ranges::sort(keys);
  EXPECT_TRUE(std::ranges::is_sorted(keys, {}, prefix_of));
  EXPECT_TRUE(std::ranges::all_of(
      keys, [](const Key& key) { return prefix_of(key) % kPrefixStep == 0; }));  // A slot fits.
}

// Writes a prefix one bit at a time.
KeyPrefix plain_prefix_of(const Key& key) {
  std::vector<bool> bits;
  const auto append = [&](uint64_t code, uint64_t number, int length) {
    for (int bit = 6; bit >= 0; --bit) bits.push_back((code >> bit & 1) != 0);
    for (int bit = length - 2; bit >= 0; --bit) bits.push_back((number >> bit & 1) != 0);
  };
  const int length = std::bit_width(static_cast<uint64_t>(key.price < 0 ? ~key.price : key.price));
  append(key.price < 0 ? 63 - length : 64 + length, key.price, length);
  append(std::bit_width(key.time), key.time, std::bit_width(key.time));
  append(std::bit_width(key.id), key.id, std::bit_width(key.id));
  bits.resize(128 - Pointer::kBits);
  KeyPrefix prefix = 0;
  for (const bool bit : bits) prefix = prefix << 1 | (bit ? 1 : 0);
  return prefix << Pointer::kBits;
}

TEST(KeyPrefix, AgreesWithAPlainWriterOnFieldsOfEveryLength) {
  Random random(1);
  const auto draw = [&](int length) {
    return length == 0 ? 0 : (random.next() | uint64_t{1} << 63) >> (64 - length);
  };
  for (int price = 0; price < 64; ++price) {
    for (int time = 0; time <= 64; ++time) {
      for (int id = 0; id <= 64; ++id) {
        const auto magnitude = static_cast<int64_t>(draw(price));
        const Key key{random.one_in(2) ? magnitude : ~magnitude, draw(time), draw(id)};
        ASSERT_TRUE(prefix_of(key) == plain_prefix_of(key)) << price << ", " << time << ", " << id;
        ASSERT_EQ(high_word_of(key), high_word(prefix_of(key)));
      }
    }
  }
}

TEST(KeyPrefix, TellsOrdersApartThatAreANanosecondApart) {
  constexpr uint64_t kNoon = 12 * 3600 * 1'000'000'000ULL;
  for (const int64_t price : {1'000'000, -1'000'000}) {
    EXPECT_TRUE(prefix_of({price, kNoon, 9}) < prefix_of({price, kNoon + 1, 9}));
  }
}

TEST(Page, IsKnownByItsPointerListLevelAndClaim) {
  Page leaf = leaf_of({});
  EXPECT_TRUE(leaf.serves(kList, 0));
  EXPECT_FALSE(leaf.is(kList, 1));
  EXPECT_FALSE(leaf.is({kList.id + 1}, 0));

  leaf.left = leaf.left.pointing_to(Pointer(), Link::kAnonymous);  // It is being merged away.
  EXPECT_TRUE(leaf.is(kList, 0));
  EXPECT_FALSE(leaf.serves(kList, 0));

  leaf.claim = leaf.claim.retired_in(2);
  EXPECT_FALSE(leaf.is(kList, 0));
  leaf.claim = leaf.claim.taken_in(9);  // It is reused, for the same list and level.
  leaf.owner = Owner(kList, 0, leaf.claim);
  EXPECT_FALSE(leaf.is(kList, 0));
}

TEST(Page, CoversTheKeysAboveLowUpToHigh) {
  Page leaf = leaf_of({}, at(20));
  EXPECT_TRUE(leaf.covers(Key::min()));
  set_low(leaf, at(10));
  EXPECT_FALSE(leaf.covers(at(10)));
  EXPECT_TRUE(leaf.covers({10, 0, 1}));
  EXPECT_TRUE(leaf.covers(at(20)));
  EXPECT_FALSE(leaf.covers({20, 0, 1}));
}

TEST(Page, CoversNothingWhileItsLowIsThatOfAnotherNeighbour) {
  Page leaf = leaf_of({}, at(20));
  set_low(leaf, at(10));
  leaf.left = leaf.left.pointing_to(block(998));
  EXPECT_FALSE(leaf.covers(at(15)));
}

TEST(Page, CellsOutsideItsRangeCountAsVacant) {
  Page leaf = leaf_of({18, 5, 12, 25, 20}, at(20));
  set_low(leaf, at(10));
  EXPECT_EQ(leaf.count(), 3U);
  EXPECT_THAT(leaf.sorted(), ElementsAre(2, 0, 4));
}

TEST(Page, TakesCellsUntilItIsFull) {
  Page leaf = leaf_of({});
  Random random(1);
  uint64_t occupied = 0;
  for (uint32_t i = 1; i <= leaf.capacity(); ++i)
    ASSERT_TRUE(leaf.add(hint_to(i), occupied, random));
  EXPECT_FALSE(leaf.add(hint_to(99), occupied, random));
  EXPECT_EQ(occupied, leaf.occupied());
  for (uint32_t i = 1; i <= leaf.capacity(); ++i) EXPECT_TRUE(leaf.holds(hint_to(i)));
  EXPECT_FALSE(leaf.holds(hint_to(99)));
}

TEST(Page, BranchLeadsToTheFirstChildThatReachesTheKey) {
  const Page branch =
      branch_of(block(1), 1, {{at(30), block(30)}, {at(10), block(10)}, {at(20), block(20)}});
  EXPECT_EQ(branch.child_for(Key::min()), 1U);
  EXPECT_EQ(branch.child_for(at(10)), 1U);
  EXPECT_EQ(branch.child_for({10, 0, 1}), 2U);
  EXPECT_EQ(branch.child_for(at(31)), std::nullopt);
}

TEST(Page, ChildThatIsHalfWrittenIsIgnored) {
  const Cell whole = Cell::of(Child{{10, 11, 12}, block(10)});
  Page branch = branch_of(block(1), 1, {});
  Cell written;
  for (size_t word = 0; word < whole.words.size(); ++word) {
    EXPECT_EQ(branch.count(), 0U);
    written.words[word] = whole.words[word];
    branch.set(0, written);
  }
  EXPECT_EQ(branch.count(), 1U);
}

}  // namespace
}  // namespace farlist
