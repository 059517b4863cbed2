#include "floor/replay/trace.h"

#include <sstream>

#include <gmock/gmock.h>

namespace farlist::floor {
namespace {

std::vector<Row> rows_of(const Answer<Trace>& trace) { return trace->read(0, SIZE_MAX).value(); }

Answer<Trace> parse(const std::string& rows) {
  std::istringstream text("at_ns,gateway,list,op,price,time,id,value\r\n" + rows);
  return parse_trace(text, "t.csv");
}

TEST(Trace, EachRowKnowsTheOneBeforeItOnItsKey) {
  const Answer<Trace> trace = parse(
      "100,0,a,insert,-5,1,2,7\n"
      "110,1,b,insert,-5,1,2,7\r\n"
      "105,2,a,replace,-5,1,2,8\n"
      "130,3,a,cancel,-5,1,2,");
  ASSERT_TRUE(trace) << trace.error();
  EXPECT_THAT(trace->lists, testing::ElementsAre("a", "b"));
  EXPECT_EQ(rows_of(trace)[1].after, Row::kNone);
  EXPECT_EQ(rows_of(trace)[2].after, 0U);
  EXPECT_EQ(rows_of(trace)[2].at, 10);
  EXPECT_EQ(rows_of(trace)[3].after, 2U);
}

TEST(Trace, ABadRowIsRefusedWithItsLine) {
  for (const std::string bad :
       {"1,0,a,insert,1,1,1", "1,0,a,insert,1,1,1,1,1", "1,0,a,upsert,1,1,1,1",
        "1,0,a b,insert,1,1,1,1", "1,0,a,insert,1.5,1,1,1", "1,0,a,insert,1,-1,1,1",
        "1,0,a,insert,1,1,18446744073709551616,1", "x,0,a,insert,1,1,1,1",
        "1,0,a,replace,1,1,1,"}) {
    const Answer<Trace> trace = parse("1,0,a,insert,1,1,1,1\n" + bad);
    ASSERT_FALSE(trace) << bad;
    EXPECT_THAT(trace.error(), testing::StartsWith("t.csv, line 3: "));
  }
}

Answer<Trace> parse_file(std::string text) {
  std::istringstream stream(std::move(text));
  return parse_trace(stream, "t.csv");
}

TEST(Trace, IsTheSameHoweverItWasSaved) {
  const std::string head = "at_ns,gateway,list,op,price,time,id,value";
  const std::string row = "0,2,Book,insert,-995,1,7,100";
  for (const std::string& text : std::vector<std::string>{
           "\ufeff" + head + "\r" + row + "\r",
           "Orders; 8 May\n,,\n\n" + head + ",,\n\n,,,,,,,\n# A remark.\n" + row + ",,\n" + head +
               ",,\n",
           "," + head + ",note\n5," + row + ",\"two\nlines, \"\"quoted\"\"\"\n",
           "sep=;\nAT_NS;Gateway;List;Op;Price;Time;ID;Value\n0;2;Book;INSERT;-995;1;7;100,00\n",
           "value\tid\ttime\tprice\top\tlist\tgateway\tAt "
           "ns\n100.0\t7\t1\t-995\tinsert\tBook\t+2\t0\n",
           head + "\n\"0\", \"2\" , Book\u00a0, insert,\" -995\", 1, 7, 100 \n",
       }) {
    const Answer<Trace> trace = parse_file(text);
    ASSERT_TRUE(trace) << trace.error() << " in " << text;
    EXPECT_THAT(trace->lists, testing::ElementsAre("Book"));
    ASSERT_EQ(trace->rows, 1U);
    const Row only = rows_of(trace).front();
    EXPECT_EQ(std::tuple(only.gateway, only.update, only.key, only.value),
              std::tuple(2U, Update::kInsert, Key{-995, 1, 7}, 100U));
  }
}

TEST(Trace, WhatIsAmbiguousIsRefusedWithItsCause) {
  const std::string head = "at_ns;gateway;list;op;price;time;id;value";
  for (const auto& [text, cause] : std::vector<std::pair<std::string, std::string>>{
           {"", "line 1: the header lacks `at_ns`"},
           {"Title\nat_ns;gateway;list;op;time;id;value\n", "line 2: the header lacks `price`"},
           {head + ";ID\n", "the header has `id` twice"},
           {head + "\r\n\r\n \r\n0;0;a;insert;1.000;1;1;1\n", "line 4: `price`"},
           {head + "\n0;0;a;insert;1;1,7E+18;1;1\n", "with all its digits"},
           {head + "\n0;0;a;insert;1;1700000000000000000.0;1;1\n", "with all its digits"},
           {head + "\n0;0;a;cancel;1;1;1\n", "has 7 columns, not 8"},
           {std::string("\xff\xfe"
                        "a\0t\0",
                        6),
            "not UTF-8"},
       }) {
    const Answer<Trace> trace = parse_file(text);
    ASSERT_FALSE(trace) << text;
    EXPECT_THAT(trace.error(), testing::HasSubstr(cause));
  }
}

TEST(Trace, NoRowIsPassedOverOrShifted) {
  const std::string head = "at_ns,gateway,list,op,price,time,id,value";
  const std::string row = "0,2,a,insert,995,1,7,10";
  const std::string list_last =
      "at_ns,gateway,op,price,time,id,value,list,venue\n0,0,insert,995,1,1,100,a,XNAS";
  for (const auto& [text, cause] : std::vector<std::pair<std::string, std::string>>{
           {head + ",note\n" + row + ",\"iceberg\" order\n" + row + ",\n", "line 2: a quoted cell"},
           {head + "\n# 16:00, \"closing\" auction\n" + row, "line 2: a quoted cell"},
           {head + ",note\n" + row + ",\"\n" + row + ",\"\n", "takes in the row on line 3"},
           {"\"Big\" orders\n" + head + "\n" + row + "\n", "line 1: a quoted cell"},
           {"Title\n" + row + "\n" + head + "\n", "line 2: a row stands above the header"},
           {"0;2;a;CANCEL;995;1;7;\n" + head + "\n", "line 1: a row stands above the header"},
           {head + ",note\n0,1,a,insert,995,1,7,1,500,\n", "line 2: has 10 columns, not 9"},
           {head + "\n" + row + "\n1,1,a,cancel,1,500,1,7,\n", "line 3: has 9 columns, not 8"},
           {head + "\n1,1,a,cancel,99,5,1,7,\n" + row + "\n", "line 2: has 9 columns, not 8"},
           {head + ",note\n" + row + "\n" + row + ",500\n", "line 2: has 8 columns, not 9"},
           {head + ",note\n" + row + ",iceberg\n0,1,a,insert,995,1,8,1,500\n",
            "line 3: has a number in column 9"},
           {head + ",note,desk\n0,1,a,insert,995,1,8,1,500\n", "line 2: has 9 columns, not 10"},
           {head + ",account\n" + row + ",42\n2,0,a,insert,995,8,100,42\n",
            "line 3: has 8 columns"},
           {head + ",account\n0,2,a,insert,995,7,10,42\n0,2,a,insert,995,8,10,42\n",
            "line 2: has 8 columns, not 9"},
           {head + ",account,note\n0,2,a,insert,995,7,10,42,iceberg\n",
            "line 2: `account` must be"},
           {head + ",\n" + row + ",\n0,1,a,insert,995,1,8,1,500\n",
            "line 3: has a number in column 9, which has no name"},
           {head + ",account,note\n" + row + ",42,iceberg\n" + row + ",\n",
            "line 3: has 9 columns, not 10"},
           {head + ",desk,note\n" + row + ",,\n" + row + ",00,000,,\n",
            "line 3: has 12 columns, not 10"},
           {head + ",note\n" + row + ",iceberg\n" + row + ",50,\n",
            "line 3: has 10 columns, not 9"},
           {list_last + "\n0,0,insert,995,1,2,1,500,a,\n", "line 3: has 10 columns, not 9"},
           {list_last + "\n0,0,cancel,995,1,1,a,XNAS\n", "line 3: has 8 columns, not 9"},
           {"n," + head + "\n1," + row + "\n#2," + row + "\n", "line 3: begins with `#`"},
       }) {
    const Answer<Trace> trace = parse_file(text);
    EXPECT_THAT(trace ? "taken" : trace.error(), testing::HasSubstr(cause)) << text;
  }
}

TEST(Trace, RowsNeedNotBeAsWideAsTheHeader) {
  const std::string head = "at_ns,gateway,list,op,price,time,id,value";
  for (const std::string& text : {
           head + "\n0,2,a,insert,995,1,7,100,\n0,2,a,cancel,995,1,7,,\n",
           head + "\n0,2,a,insert,995,1,7,100,\n0,2,a,insert,995,1,8,200,\n",
           head + "\n0,2,a,insert,995,1,101,100,\n0,2,a,cancel,995,1,101,,\n",
           head + "\n0,2,a,insert,995,1,7,100\n0,2,a,insert,995,1,8,200,\n",
           head + ",note\n0,2,a,insert,995,1,7,100,\n0,2,a,insert,995,1,8,200\n",
           head + ",account\n0,2,a,insert,995,1,7,100,42\n0,2,a,cancel,995,1,7,\n",
           head + ",account\n0,2,a,insert,995,1,7,100,500\n0,2,a,insert,995,1,8,1,\n",
           "# As in 0,2,a,insert,995,1,7,1\n" + head +
               "\n0,2,a,insert,9,1,7,100\n0,2,a,cancel,9,1,7,\n",
           head + ",note\n0,2,a,insert,995,1,7,100,a 5\" disk\n0,2,a,cancel,995,1,7,\n",
       }) {
    const Answer<Trace> trace = parse_file(text);
    ASSERT_TRUE(trace) << trace.error();
    ASSERT_EQ(trace->rows, 2U);
    EXPECT_EQ(rows_of(trace).front().value, 100U);
  }
}

TEST(Trace, HasAccountsAndNamesTheColumnsThatItIgnores) {
  const std::string head = "Venue,at_ns,gateway,list,op,price,time,id,value,Account,,\n";
  const Answer<Trace> trace = parse_file(head +
                                         "X,0,2,a,insert,9,1,7,1,4294967295,late,\nX,0,2,a,insert,"
                                         "9,1,8,1,,,\nX,0,2,a,cancel,9,1,8,,n/a,,\n");
  ASSERT_TRUE(trace) << trace.error();
  EXPECT_EQ(rows_of(trace)[0].account, UINT32_MAX);
  EXPECT_EQ(rows_of(trace)[1].account, 0U);
  EXPECT_THAT(trace->ignored_columns, testing::ElementsAre("venue", "number 11"));
  EXPECT_THAT(parse_file(head + "X,0,2,a,insert,9,1,7,1,4294967296,,\n").error(),
              testing::HasSubstr("line 2: `account` must be an unsigned 32-bit"));
}

TEST(Trace, NoAccountIsShifted) {
  const std::string head = "at_ns,gateway,list,op,price,time,id,value";
  const std::string row = "\n0,2,a,insert,995,1,7,10";
  for (const auto& [text, cause] : std::vector<std::pair<std::string, std::string>>{
           {head + ",account,note" + row + ",12,345,", "line 2: has 11 columns, not 10"},
           {head + ",account,note,desk" + row + ",1,234,567,,", "line 2: has 13 columns, not 11"},
           {head + ",account,note" + row + ",7,late" + row + ",12,345",
            "line 3: has a number in column 10"},
           {head + ",cost,account" + row + ",1,500,", "line 2: has 11 columns, not 10"},
           {head + ",note,account" + row + ",late,7" + row + ",42",
            "line 3: has 9 columns, not 10"},
           {head + ",account,desk" + row + ",,7" + row + ",7", "line 3: has 9 columns, not 10"},
       }) {
    const Answer<Trace> trace = parse_file(text + '\n');
    EXPECT_THAT(trace ? "taken" : trace.error(), testing::HasSubstr(cause)) << text;
  }
  EXPECT_THAT(parse_file(head + ",note,account" + row + ",,7" + row + ",la").value().open_end,
              testing::Optional(testing::HasSubstr("line 3: has no account and no newline")));
}

// An account and a note stand first, last, or before the last column. One number has a comma, in
// one of two rows or in both.
TEST(Trace, ACommaInAnyNumberIsRefusedOrHarmless) {
  using Column = std::pair<std::string, std::string>;
  const auto numbers = [](const Answer<Trace>& trace) {
    std::vector<std::tuple<Key, uint64_t, uint64_t, uint32_t>> all;
    for (const Row& row : rows_of(trace))
      all.emplace_back(row.key, row.value, row.gateway, row.account);
    return all;
  };
  for (int layout = 0; layout < 3 * 4 * 3; ++layout) {
    std::vector<Column> columns{{"at_ns", "1000"}, {"gateway", "2000"}, {"list", "a"},
                                {"op", "insert"},  {"price", "3000"},   {"time", "4000"},
                                {"id", "5000"},    {"value", "6000"}};
    columns.insert(columns.begin() + std::array{0, 7, 8}[layout % 3], {"account", "12345"});
    columns.insert(columns.begin() + std::array{0, 7, 8, 9}[layout / 3 % 4],
                   {"note", std::array{"", "late", "7500"}[layout / 12]});
    const auto line = [&](auto part, size_t split = SIZE_MAX) {
      std::vector<std::string> cells;
      for (const Column& column : columns) cells.push_back(column.*part);
      if (split < cells.size() && cells[split].size() > 3 && std::isdigit(cells[split][0]) != 0) {
        cells[split].insert(cells[split].size() - 3, ",");
      }
      return fmt::format("{}\n", fmt::join(cells, ","));
    };
    const std::string head = line(&Column::first);
    const Answer<Trace> clean = parse_file(head + line(&Column::second) + line(&Column::second));
    ASSERT_TRUE(clean) << clean.error() << " under " << head;
    for (size_t split = 0; split < columns.size(); ++split) {
      for (const size_t other : {split, SIZE_MAX}) {
        const std::string text = head + line(&Column::second, other) + line(&Column::second, split);
        if (const Answer<Trace> trace = parse_file(text)) {
          EXPECT_EQ(numbers(trace), numbers(clean)) << text;
        }
      }
    }
  }
}

// Some of these have a line's end, and some a quoted cell, just where one piece of the text ends.
TEST(Trace, IsTheSameWhereverItsPiecesEnd) {
  const std::string row = std::string(1000, ' ') + "0,2,a,insert,9,1,7,1,\"two\r\nlines\"\r\n";
  constexpr size_t kRows = 1020;
  const size_t first_shift = (1 << 20) % row.size() - 54;  // The header takes 48.
  for (size_t shift = first_shift; shift < first_shift + 20; ++shift) {
    std::string text =
        std::string(shift, ' ') + "at_ns,gateway,list,op,price,time,id,value,note\r\n";
    for (size_t i = 0; i < kRows; ++i) text += row;
    EXPECT_THAT(parse_file(text + "bad\n").error(),
                testing::HasSubstr(fmt::format("line {}: has 1 columns", 2 * kRows + 2)));
  }
}

TEST(Trace, WhatIsNoTextIsRefusedWithItsCause) {
  using std::string_literals::operator""s;
  const std::string head = "at_ns,gateway,list,op,price,time,id,value\n";
  for (const auto& [text, cause] : std::vector<std::pair<std::string, std::string>>{
           {"\x1f\x8b\x08\0"s, "gzip"},
           {"\xfe\xff\0a"s, "UTF-16"},
           {"a\0t\0"s, "UTF-16"},
           {head + "\n0,\0"s, "line 3: has a zero byte"},
           {"Title\n\0"s, "line 2: has a zero byte"},
           {head + std::string(2 << 20, '1'), "line 2: is longer than 1 MiB"},
           {head + "\"a" + std::string(3 << 20, '\n'), "line 2: a quoted cell never ends"},
       }) {
    EXPECT_THAT(parse_file(text).error(), testing::HasSubstr(cause));
  }
}

}  // namespace
}  // namespace farlist::floor
