#include "format/packed_page.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tierswap {
namespace {

Bytes random_bytes(size_t length, uint32_t values = 256) {
  std::mt19937 random(length + values);
  Bytes bytes(length, '\0');
  std::ranges::generate(bytes, [&] { return static_cast<char>(random() % values); });
  return bytes;
}

PackedPage::Form thorough_form_of(const Bytes& page) {
  const PackedPage packed = pack(page, Effort::thorough);
  EXPECT_EQ(unpacked(packed), page);
  return packed.form();
}

TEST(PackedPage, ARandomPageStaysAsItIs) {
  EXPECT_EQ(thorough_form_of(random_bytes(kPageSize)), PackedPage::Form::raw);
}

TEST(PackedPage, RandomBytesThatRepeatAreCompressed) {
  const Bytes half = random_bytes(kPageSize / 2);
  EXPECT_EQ(thorough_form_of(half + half), PackedPage::Form::zstd);
}

TEST(PackedPage, RandomBytesOfFewValuesAreCompressed) {
  EXPECT_EQ(thorough_form_of(random_bytes(kPageSize, 128)), PackedPage::Form::zstd);
}

TEST(PackedPage, WordsOfWhichOnlyTheFirstBytesAreRandomAreCompressed) {
  Bytes page = random_bytes(kPageSize);
  for (size_t at = 0; at < kPageSize; ++at) {
    if (at % 8 >= 5) page[at] = static_cast<char>(page[at] & 7);
  }
  EXPECT_EQ(thorough_form_of(page), PackedPage::Form::zstd);
}

}  // namespace
}  // namespace tierswap
