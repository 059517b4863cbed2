#include "mirror/transcript.h"

#include <gtest/gtest.h>

#include <vector>

namespace farlist {
namespace {

constexpr Geometry kLargest(kMaxRegionBytes);
constexpr size_t kSlotWords = Geometry::kSlotBytes / kWordBytes;
constexpr size_t kFanWords = Geometry::kPageBytes / kWordBytes;

// A copy with every block in its first use, and with links that depend on `seed`.
std::vector<uint64_t> full_copy(uint64_t seed) {
  std::vector<uint64_t> words(kLargest.pages().first * kFanWords);
  const auto use = [&](size_t block, size_t first_link, size_t end) {
    words[block] = 1 << 1;
    words[block + kSlotWords - 1] = uint64_t{1} << 48 | 1;
    for (size_t at = block + first_link; at < block + end; ++at) words[at] = mix(seed + at);
  };
  for (size_t slot = 1; slot < kLargest.slots().end; ++slot) use(slot * kSlotWords, 1, 2);
  for (size_t fan = kLargest.fans().first; fan < kLargest.fans().end; ++fan) {
    use(fan * kFanWords, kSlotWords, kFanWords);
  }
  words[header::kWrapGuard / kWordBytes] = seed;
  return words;
}

TEST(Transcript, RestoresACopyThatDiffersInEveryLink) {
  const std::string bytes = Transcript::of(kLargest, full_copy(1));
  EXPECT_LT(bytes.size(), 730'000U);  // The directory's test shows that it takes so many.
  std::vector<uint64_t> other = full_copy(2);
  ASSERT_TRUE(Transcript::apply(kLargest, bytes, other));
  EXPECT_TRUE(other == full_copy(1));
}

TEST(Transcript, DamageIsNoticed) {
  std::vector<uint64_t> words = full_copy(1);
  std::string bytes = Transcript::of(kLargest, words);
  EXPECT_FALSE(Transcript::apply(kLargest, "", words));
  EXPECT_FALSE(Transcript::apply(kLargest, bytes.substr(0, bytes.size() - 1), words));
  bytes[kWordBytes] = bytes[kWordBytes + 1] = '\xff';  // The first block's place.
  EXPECT_FALSE(Transcript::apply(kLargest, bytes, words));
}

}  // namespace
}  // namespace farlist
