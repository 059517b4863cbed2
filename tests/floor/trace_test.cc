#include "floor/replay/trace.h"

#include <sstream>

#include <gmock/gmock.h>

namespace farlist::floor {
namespace {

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
  EXPECT_EQ(trace->rows[1].after, Row::kNone);
  EXPECT_EQ(trace->rows[2].after, 0U);
  EXPECT_EQ(trace->rows[2].at, 10);
  EXPECT_EQ(trace->rows[3].after, 2U);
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

}  // namespace
}  // namespace farlist::floor
