// The pager on a kernel with idle page tracking, beside one without.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

struct Faults {
  uint64_t minor = 0;
  uint64_t misses_in_use = 0;
};

// A guest keeps using half as many pages as it may hold, while all of its others pass through.
Faults page_a_guest(bool has_accessed_bits) {
  constexpr uint32_t kPages = 512;
  constexpr uint32_t kInUse = 64;
  PagingHost run({.dram_bytes = 128 * kKiB, .pool_nvm_bytes = 8 * kMiB, .policy = "naive"}, 1,
                 kPages, kPages, {.fullness = 0});
  run.cluster.end_fault_free_period();
  const MemoryBackend backend = dynamic_cast<CheckedSpace&>(*run.guest(0).space()).unchecked();
  backend.space.record_as_memory();
  Loop& daemon = run.host.computer().process;
  const auto memory = std::make_shared<Memory>(run.world, daemon, kPages, kPages, true);
  if (has_accessed_bits) memory->offer_accessed_bits();
  const Pager pager(daemon, backend, *memory, {.entitlement = 3 * kInUse, .maximum = 3 * kInUse});
  Faults faults;
  for (uint32_t step = 0; step < 8 * kPages; ++step) {
    run.world.run(memory->access(kInUse + step % (kPages - kInUse), {}));
    for (PageNo page = step % 4; page < kInUse; page += 4) {
      faults.misses_in_use += step >= kPages && !pager.is_resident(page);
      run.world.run(memory->access(page, {}));
    }
    run.world.run_for(1ms);
  }
  faults.minor = memory->minor_faults();
  return faults;
}

TEST(AccessedBits, PagesInUseStayResidentWithoutMinorFaults) {
  const Faults without = page_a_guest(false);
  const Faults with = page_a_guest(true);
  EXPECT_LT(with.minor, without.minor / 5);
  EXPECT_LE(with.misses_in_use, without.misses_in_use + 16);
}

}  // namespace
}  // namespace tierswap::sim
