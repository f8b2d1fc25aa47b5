#include "base/units.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

TEST(UnitsTest, ParsesByteSizes) {
  EXPECT_EQ(ParseByteSize("4096").value(), 4096U);
  EXPECT_EQ(ParseByteSize("64MiB").value(), 64 * kMiB);
  EXPECT_EQ(ParseByteSize(" 1.2 PB ").value(), 1'200'000'000'000'000U);
  for (const char* text : {"", "MiB", "-1KiB", "64M", "1,5GiB", "1e30B", "nan", "4 KiB x"}) {
    EXPECT_FALSE(ParseByteSize(text).ok()) << text;
  }
}

TEST(UnitsTest, ParsesRatesInBitsAndBytes) {
  for (const char* text : {"10Gbit/s", "10 Gb/s", "10Gbps", "10000 Mbit", "1.25GB/s"}) {
    EXPECT_DOUBLE_EQ(ParseRate(text).value(), 1.25e9) << text;
  }
  for (const char* text : {"0Gbit/s", "10", "10G", "10GB", "-1Mbit/s", "infGb/s"}) {
    EXPECT_FALSE(ParseRate(text).ok()) << text;
  }
}

TEST(UnitsTest, ParsesShares) {
  for (const char* text : {"0.3", "30%", "30 %"}) EXPECT_DOUBLE_EQ(ParseShare(text).value(), 0.3);
  EXPECT_EQ(ParseShare("1").value(), 1);
  for (const char* text : {"0", "30", "101%", "0,3", ""}) {
    EXPECT_FALSE(ParseShare(text).ok()) << text;
  }
}

TEST(UnitsTest, ParsesDurations) {
  EXPECT_EQ(ParseDuration("0s").value(), 0s);
  EXPECT_EQ(ParseDuration("250ms").value(), 250ms);
  EXPECT_EQ(ParseDuration("1h 30m").value(), 90min);
  EXPECT_EQ(ParseDuration("30d").value(), 720h);
  for (const char* text : {"", "30", "1h30", "-1s", "1y", "1e9d"}) {
    EXPECT_FALSE(ParseDuration(text).ok()) << text;
  }
}

TEST(UnitsTest, FormatsQuantities) {
  EXPECT_EQ(FormatByteSize(1536), "1.5 KiB");
  EXPECT_EQ(FormatRate(1.875e6), "15.0 Mbit/s");
  EXPECT_EQ(FormatDuration(187s), "3m07s");
  EXPECT_EQ(FormatDuration(245min), "4h05m");
}

}  // namespace
}  // namespace stripeline
