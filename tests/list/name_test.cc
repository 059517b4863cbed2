#include <gtest/gtest.h>

#include <set>

#include "list/names/catalogue.h"

namespace farlist {
namespace {

TEST(Name, RefusesAllButOneToThirtyTwoOfItsLetters) {
  for (const char* text :
       {"", "a b", "a/b", "a;b", "a\"b", "a'b", "a`b", "a\\b", "#a", "*",
        "+12345678901234567890123456789012", "\xc3\xa9", "012345678901234567890123456789012"}) {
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

TEST(Name, SymbolSurvivesBeingAKey) {
  constexpr std::string_view kLetters = "-Az!#*+=&:^@~";
  Random random(1);
  std::vector<std::string> texts{"!", "^GSPC", "M&M", "ES=F.bids", "BRK+#*", std::string(32, '~')};
  while (texts.size() < 10'000) {
    std::string& text = texts.emplace_back(1 + random.below(32), '^');
    for (char& letter : std::span(text).subspan(1))
      letter = kLetters[random.below(kLetters.size())];
  }
  for (const std::string& text : texts) EXPECT_EQ(Name::parse(text)->text(), text);
}

TEST(Name, HeadAndEntryEachTellALongSymbol) {
  const List list{Pointer(3, 9, 0).block()};
  for (char first = 'a'; first <= '~'; ++first) {
    const std::string text = first + std::string(31, '^');
    const Name name = Name::parse(text).value();
    Slot head = name.head(list, Claim().taken_in(7), Slot::Salt::kMax);
    EXPECT_FALSE(head.owner.doomed() || head.is_closed() || Blockage(head.value) != Blockage());
    head.owner = head.owner.as_linked().as_doomed();
    head.value = Blockage(kMaxHomes - 1, UINT32_MAX).put_into(head.value) | Slot::kClosed;
    EXPECT_EQ(Name::of_head(head).text(), text);
    EXPECT_EQ(Name::of_entry(Slot::of(name.catalogue(), name.entry_for(list))).text(), text);
  }
}

TEST(Name, AlikeNamesSpreadOverTheCatalogue) {
  std::set<uint32_t> parts;
  for (int i = 0; i < 100; ++i) parts.insert(Name::parse(std::to_string(i) + ".bid")->part);
  EXPECT_EQ(parts.size(), Name::kParts);
}

}  // namespace
}  // namespace farlist
