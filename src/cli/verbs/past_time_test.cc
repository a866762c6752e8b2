#include "cli/verbs/past_time.h"

#include "testkit/fakes/test_errors.h"

namespace harbor {
namespace {

TEST(PastTime, IsADateWithAZoneOrAnAge) {
  for (const char* text : {"2027-01-05T13:46:12.3Z", "2027-01-05t14:46:12.300999+01:00",
                           "2027-01-05 08:16:12.30-05:30", "2027-01-05 13:46:12.300 UTC"}) {
    EXPECT_EQ(Rfc3339Text(ParsePastTime(text).date_ms.value()), "2027-01-05T13:46:12.300Z");
  }
  EXPECT_EQ(ParsePastTime("1970-01-02T00:00:01Z").date_ms, 86'401'000);
  EXPECT_EQ(ParsePastTime("10m").age, 10min);
  EXPECT_EQ(ParsePastTime("1.5h").age, 90min);
  for (const char* bad : {"", "10", "-5m", "m", "yesterday", "2027-01-05", "2027-01-05T13:46:12",
                          "2027-02-30T00:00:00Z", "2027-01-05T24:00:00Z", "1e30d"}) {
    EXPECT_TRUE(FailedWith(Attempt([&] { ParsePastTime(bad); }), Fault::kInvalid, "neither"))
        << bad;
  }
}

}  // namespace
}  // namespace harbor
