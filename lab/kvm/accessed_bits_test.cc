// Idle page tracking sees a virtual processor's accesses. `make test-page-idle` has a kernel for
// it.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "attach/memfd.h"
#include "host/pager/numa.h"
#include "host/pager/page_use.h"
#include "kvm/virtual_cpu.h"

namespace tierswap {
namespace {

TEST(AccessedBitsOfKvm, AProcessorsTouchesShowAndTakeNoFault) {
  constexpr PageRange kAll{0, 16384};
  const Fd file = create_memfd("ram", kAll.count * kPageSize).value();
  const Mapping ram = Mapping::without_huge_pages(file, kAll.count * kPageSize).value();
  PageUse use(PageUse::Files::of(Fd(::open("/proc/self", O_PATH | O_CLOEXEC))), ram.address(),
              kAll.count);
  if (!use.has_accessed_bits()) GTEST_SKIP() << "it takes root, and idle page tracking";
  if (const Result<> usable = VirtualCpu::probe(); !usable) GTEST_SKIP() << usable.error().message;
  const auto processor = VirtualCpu::create(ram.bytes()).value();
  for (PageNo page = 0; page < kAll.count; ++page) processor->load(page, true).value();
  drain_every_core();
  ASSERT_TRUE(use.mark_idle(kAll, std::vector(kAll.count, true)));

  const uint64_t faults = processor->faults();
  for (PageNo page = 0; page < kAll.count; page += 2) processor->load(page, false).value();
  EXPECT_LT(processor->faults() - faults, kAll.count / 100);
  const std::vector<bool> touched = use.touched(kAll);
  std::array<uint32_t, 2> seen{};
  for (PageNo page = 0; page < kAll.count; ++page) seen[page % 2] += touched[page];
  EXPECT_GT(seen[0], kAll.count / 2 * 3 / 4);  // The TLB may still have had the last few.
  EXPECT_LT(seen[1], kAll.count / 100);
}

}  // namespace
}  // namespace tierswap
