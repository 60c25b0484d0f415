#include "base/size.h"

#include <gtest/gtest.h>

namespace tierswap {

TEST(Size, ParsesSuffixes) {
  EXPECT_EQ(parse_size("4096").value(), 4096U);
  EXPECT_EQ(parse_size("64000KiB").value(), 64000U << 10);
  EXPECT_EQ(parse_size("2G").value(), 2ULL << 30);
}

TEST(Size, ParsesWhatPeopleType) {
  EXPECT_EQ(parse_size("64 MiB").value(), 64U << 20);
  EXPECT_EQ(parse_size("512m").value(), 512U << 20);
  EXPECT_EQ(parse_size("2Gi").value(), 2ULL << 30);
  EXPECT_EQ(parse_size("1.5G").value(), 1536U << 20);
  EXPECT_EQ(parse_size("0.3M").value(), 77U * 4096);
  EXPECT_EQ(parse_size(format_size(1U << 30)).value(), 1U << 30);
}

TEST(Size, SaysWhyItRefuses) {
  EXPECT_TRUE(parse_size("4GB").error().message.ends_with("so write GiB"));
  EXPECT_TRUE(parse_size("1.5").error().message.contains("needs a unit"));
  EXPECT_TRUE(parse_size("16777215.9999999999T").error().message.contains("too large"));
}

TEST(Size, MemoryThatWasMeantInMebibytesNeedsItsUnit) {
  EXPECT_TRUE(parse_memory_size("16384").error().message.ends_with("16384MiB"));
  for (const char* text : {"0", "16KiB", "1048576"}) EXPECT_TRUE(parse_memory_size(text)) << text;
}

TEST(Size, SpacesAndLeadingZerosAreNoUnit) {
  for (const char* text : {"16 ", " 16", "016"}) EXPECT_FALSE(parse_memory_size(text)) << text;
}

TEST(Size, RefusesWhatItCannotRepresent) {
  for (const char* text : {"", "MiB", "-1", "1.5.5GiB", "1MB", "99999999999TiB"}) {
    EXPECT_FALSE(parse_size(text)) << text;
  }
}

}  // namespace tierswap
