#include <gtest/gtest.h>

#include <set>

#include "list/catalogue.h"

namespace farlist {
namespace {

TEST(Name, RefusesAllButOneToThirtyTwoOfItsLetters) {
  for (const char* text : {"", "a b", "a/b", "\xc3\xa9", "012345678901234567890123456789012"}) {
    EXPECT_FALSE(Name::parse(text)) << text;
  }
  EXPECT_FALSE(Name::parse(std::string_view("a\0", 2)));
}

TEST(Name, SurvivesBeingAKey) {
  constexpr std::string_view kLetters = "-.09AZ_az";
  Random random(1);
  std::vector<std::string> texts{"-", "--", std::string(32, '-'), std::string(32, 'z')};
  while (texts.size() < 10'000) {
    for (char& letter : texts.emplace_back(1 + random.below(32), ' ')) {
      letter = kLetters[random.below(kLetters.size())];
    }
  }
  for (const std::string& text : texts) EXPECT_EQ(Name::parse(text)->text(), text);
}

TEST(Name, AlikeNamesSpreadOverTheCatalogue) {
  std::set<uint32_t> parts;
  for (int i = 0; i < 100; ++i) parts.insert(Name::parse(std::to_string(i) + ".bid")->part);
  EXPECT_EQ(parts.size(), Name::kParts);
}

}  // namespace
}  // namespace farlist
