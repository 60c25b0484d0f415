#include "base/size.h"

#include <gtest/gtest.h>

namespace tierswap {

TEST(Size, ParsesSuffixes) {
  EXPECT_EQ(parse_size("4096").value(), 4096U);
  EXPECT_EQ(parse_size("64000KiB").value(), 64000U << 10);
  EXPECT_EQ(parse_size("2G").value(), 2ULL << 30);
}

TEST(Size, RefusesWhatItCannotRepresent) {
  for (const char* text : {"", "MiB", "-1", "1.5GiB", "1MB", "99999999999TiB"}) {
    EXPECT_FALSE(parse_size(text)) << text;
  }
}

}  // namespace tierswap
