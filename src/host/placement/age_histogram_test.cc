#include "host/placement/age_histogram.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace tierswap {
namespace {

TEST(AgeHistogram, AgreesWithCountingOneByOneAcrossTheWrap) {
  constexpr uint32_t kTicks = 1U << AgeHistogram::kTickBits;
  std::minstd_rand random(1);
  uint32_t now = kTicks - 100'000;
  AgeHistogram ages;
  std::vector<uint32_t> births;
  for (int round = 0; round < 2000; ++round) {
    now = (now + random() % (1U << random() % 12)) % kTicks;
    ages.advance(now);
    births.push_back(now);
    ages.add(now, 1);
    if (round % 3 == 0) {
      std::swap(births[random() % births.size()], births.back());
      ages.add(births.back(), -1);
      births.pop_back();
    }
    std::array<int64_t, AgeHistogram::kClasses> expected{};
    for (const uint32_t born : births) ++expected[AgeHistogram::class_of(born, now)];
    for (int age = 0; age < AgeHistogram::kClasses; ++age)
      ASSERT_EQ(ages.population(age), expected[age]);
  }
}

}  // namespace
}  // namespace tierswap
