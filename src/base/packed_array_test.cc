#include "base/packed_array.h"

#include <gtest/gtest.h>

#include <random>

namespace tierswap {
namespace {

TEST(PackedArray, KeepsEachNumberApartFromItsNeighbours) {
  std::mt19937 random;
  for (const uint32_t largest : {0U, 1U, 200U, 6'291'456U, UINT32_MAX}) {
    std::vector<uint32_t> expected(100);
    PackedArray packed(expected.size(), largest);
    for (int i = 0; i < 300; ++i) {
      const size_t index = random() % expected.size();
      expected[index] = i % 3 == 0 ? largest : random() % (uint64_t{largest} + 1);
      packed.set(index, expected[index]);
    }
    for (size_t i = 0; i < expected.size(); ++i) ASSERT_EQ(packed[i], expected[i]) << largest;
  }
}

}  // namespace
}  // namespace tierswap
