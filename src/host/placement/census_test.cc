#include "host/placement/census.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace tierswap {
namespace {

TEST(Census, AgreesWithCountingOneByOneAcrossTheWrap) {
  constexpr uint32_t kTicks = 1U << Census::kTickBits;
  std::minstd_rand random(1);
  uint32_t now = kTicks - 100'000;
  Census census;
  std::vector<uint32_t> births;
  for (int round = 0; round < 2000; ++round) {
    now = (now + random() % (1U << random() % 12)) % kTicks;
    census.advance(now);
    births.push_back(now);
    census.add(now, 1);
    if (round % 3 == 0) {
      std::swap(births[random() % births.size()], births.back());
      census.add(births.back(), -1);
      births.pop_back();
    }
    std::array<int64_t, Census::kClasses> expected{};
    for (const uint32_t born : births) ++expected[Census::class_of(born, now)];
    for (int age = 0; age < Census::kClasses; ++age)
      ASSERT_EQ(census.population(age), expected[age]);
  }
}

}  // namespace
}  // namespace tierswap
