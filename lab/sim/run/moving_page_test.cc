// The search for pins moves each victim to another frame. See host/pager/pin_finder.h.
#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

TEST(MovingPage, ALateFaultOnItDoesNotEndTheGuest) {
  constexpr uint32_t kPages = 256;
  PagingHost run({.dram_bytes = 128 * kKiB, .pool_nvm_bytes = 8 * kMiB, .policy = "heat"}, 1,
                 kPages, kPages, {.fullness = 0});
  run.cluster.end_fault_free_period();
  const MemoryBackend backend = dynamic_cast<CheckedSpace&>(*run.guest(0).space()).unchecked();
  backend.space.record_as_memory();
  Loop& daemon = run.host.computer().process;
  const auto memory = std::make_shared<Memory>(run.world, daemon, kPages, kPages, true);
  memory->hide_protected_pages();
  Pager pager(daemon, backend, *memory, {.entitlement = kPages, .maximum = kPages});
  for (PageNo page = 0; page < kPages; ++page)
    run.world.run(memory->access(page, draw_content(run.world.random(), 1)));

  pager.set_limits({.entitlement = kPages / 4, .maximum = kPages / 4});
  for (int step = 0; step < 100'000 && memory->held_pages() > kPages / 4; ++step) {
    for (PageNo page = 0; page < kPages; ++page) {
      if (pager.is_resident(page) && !memory->is_present(page)) memory->report_late_fault(page);
    }
    run.world.run_for(200us);
    ASSERT_FALSE(memory->stopped()) << memory->stopped()->message;
  }
  EXPECT_LE(memory->held_pages(), kPages / 4);
}

}  // namespace
}  // namespace tierswap::sim
