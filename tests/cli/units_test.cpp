#include "config/units.hpp"

#include <gmock/gmock.h>

namespace rankcast {
namespace {

TEST(UnitsTest, ParsesSizesAsUsersTypeThem) {
  for (const char* text : {"8GiB", "8 gib", " 8 GIB\r\n", "8192MiB", "8589934592", "8589934592 B"}) {
    EXPECT_EQ(parse_size(text).value(), uint64_t{8} << 30) << text;
  }
  EXPECT_EQ(parse_size("1.5GB").value(), 1'500'000'000U);
}

TEST(UnitsTest, RejectsInvalidAndAmbiguousSizes) {
  for (const char* text : {"", "GiB", "-1", "nan", "inf", "1e30", "8 GiBs", "8 Gbit", "1,5GB", "8iB"}) {
    EXPECT_FALSE(parse_size(text)) << text;
  }
  EXPECT_THAT(parse_size("8G").error().message, testing::HasSubstr("ambiguous"));
}

TEST(UnitsTest, DistinguishesBitRatesFromByteRates) {
  for (const char* text : {"20Mbit/s", "20 mbit", "20Mbps", "2.5MB/s", "20000 kbit/s"}) {
    EXPECT_EQ(parse_rate(text).value(), 20e6) << text;
  }
  for (const char* text : {"20", "20M", "20mb/s", "-1Mbit/s"}) EXPECT_FALSE(parse_rate(text)) << text;
}

TEST(UnitsTest, FormatsAtUnitBoundaries) {
  EXPECT_EQ(format_size(999), "999 B");
  EXPECT_EQ(format_size(999'999), "1.0 MB");
  EXPECT_EQ(format_size(UINT64_MAX), "18.4 EB");
  EXPECT_EQ(format_rate(93.4e6), "93.4 Mbit/s");
  EXPECT_EQ(format_duration(420ms), "0.4 s");
  EXPECT_EQ(format_duration(125s), "2 min 05 s");
  EXPECT_EQ(format_duration(72min), "1 h 12 min");
}

}  // namespace
}  // namespace rankcast
