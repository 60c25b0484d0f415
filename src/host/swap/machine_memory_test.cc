#include "host/swap/machine_memory.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/limits.h"
#include "host/swap/memory_budget.h"
#include "io/linux/scratch_folder.h"
#include "sim/world.h"

namespace tierswap {
namespace {

constexpr int64_t kPagesPerMiB = kMiB / kPageSize;

Result<MachineMemory> read_meminfo(const std::string& text) {
  const ScratchFolder root;
  std::filesystem::create_directories(root / "proc");
  std::ofstream(root / "proc/meminfo") << text;
  return read_machine_memory(root / "");
}

TEST(MachineMemoryTest, LoansLeaveAReserveAndWhatTheKernelHasSwappedOut) {
  const Result<MachineMemory> machine = read_meminfo(
      "MemTotal:       16777216 kB\nMemFree:  4 kB\nMemAvailable:    8388608 kB\n"
      "SwapCached:     1048576 kB\nSwapTotal:  4194304 kB\nSwapFree:  2097152 kB\n");
  ASSERT_TRUE(machine);
  EXPECT_EQ(machine->room(), (8192 - 32 - 256) * kPagesPerMiB);
  EXPECT_EQ(machine->room_for_loans(), (8192 - 1024 - 128 - 1024) * kPagesPerMiB);
}

TEST(MachineMemoryTest, AMissingLineIsAnErrorAndNotZero) {
  EXPECT_FALSE(read_meminfo("MemTotal: 16777216 kB\nSwapCached: 0\nSwapTotal: 0\nSwapFree: 0\n"));
  EXPECT_FALSE(read_meminfo(""));
  EXPECT_TRUE(read_machine_memory());
}

TEST(MachineMemoryTest, AGuestIsRefusedIfOtherProgramsLeaveNoRoomForItsMinimum) {
  sim::World world;
  MachineMemory machine{.available = 1000 - MachineMemory().room()};
  MemoryBudget budget(world.loop, Sharing::machine, 0, {}, [&] { return machine; });
  budget.set_dram(100'000);
  MemoryBudget::Reservation first(budget, "first");
  const MemoryBudget::Reservation second(budget, "second");
  first.set(600);
  EXPECT_TRUE(second.check(400));
  EXPECT_TRUE(failed_with(second.check(401), Code::no_space));
  EXPECT_EQ(budget.status(0.01).capacity_bytes(), 1000 * kPageSize);
  machine.available += 1;
  EXPECT_TRUE(second.check(401));
}

TEST(MachineMemoryTest, WhatUnpagedGuestsHaveYetToTouchIsNotPromisedAgain) {
  sim::World world;
  const MachineMemory machine{
      .available = 1000 - MachineMemory().room(), .awaited = 200, .promised = 300};
  MemoryBudget budget(world.loop, Sharing::machine, 0, {}, [&] { return machine; });
  MemoryBudget::Reservation guest(budget, "web");
  EXPECT_TRUE(guest.check(700)) << "guests that began unpaged keep no newcomer out";
  EXPECT_FALSE(guest.check(701));
  guest.set(100);
  EXPECT_TRUE(guest.check(500));
  EXPECT_FALSE(guest.check(501));
  EXPECT_EQ(machine.room_for_loans(),
            MachineMemory{.available = machine.available - 500}.room_for_loans());
}

}  // namespace
}  // namespace tierswap
