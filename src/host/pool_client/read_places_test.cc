#include "host/pool_client/read_places.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace tierswap {
namespace {

TEST(ReadPlaces, AreBoundedAndGoInOrderToTheReadsThatAreStillWanted) {
  sim::World world;
  ReadPlaces places(world.loop);
  std::map<size_t, ReadPlaces::Place> held;
  const auto read = [](ReadPlaces& all, decltype(held)& holders, size_t number) -> Task<> {
    ReadPlaces::Place place = co_await all.take();
    holders[number] = std::move(place);
  };
  constexpr size_t kPlaces = tuning::kMaxOpenReadsPerNode;
  Scope reads;
  for (size_t number = 0; number < kPlaces; ++number) reads.spawn(read(places, held, number));
  {
    Scope cancelled;
    cancelled.spawn(read(places, held, kPlaces));
    for (const size_t later : {1, 2, 3}) reads.spawn(read(places, held, kPlaces + later));
    world.run_for(1s);
    EXPECT_EQ(held.size(), kPlaces);
    held.erase(0);
    held.erase(1);
  }
  world.run_for(1s);
  EXPECT_EQ(held.size(), kPlaces);
  EXPECT_TRUE(held.contains(kPlaces + 1) && held.contains(kPlaces + 2));
  EXPECT_EQ(places.waiting(), 1);
}

}  // namespace
}  // namespace tierswap
