// The search for pins on a machine with two NUMA nodes, or with swap. See
// tests/kernels/placement.py.
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <filesystem>
#include <numeric>

#include "host/pager/numa.h"
#include "host/pager/page_holder.h"
#include "host/pager/pin_finder.h"

namespace tierswap {
namespace {

class VictimsPlace : public testing::Test {
 protected:
  static constexpr uint32_t kPages = 64;

  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "only root can find pins";
    std::iota(all_.begin(), all_.end(), 0);
  }

  char* at(PageNo page) const { return alias_.as<char>(page * kPageSize); }

  std::array<PageNo, kPages> all_{};
  const Fd file_ = create_memfd("test", kPages* kPageSize).value();
  const Mapping alias_ = Mapping::without_huge_pages(file_, kPages* kPageSize).value();
  std::mutex punching_;
  const PinFinder finder_{file_, punching_};
};

TEST_F(VictimsPlace, AHoleIsKnownOnlyToTheKernelAndHasNoPin) {
  const Result<const ReferenceCounter*> counter = ReferenceCounter::get();
  if (!counter) GTEST_SKIP() << counter.error().message;
  *at(kPages - 1) = 1;
  EXPECT_EQ((*counter)->others(file_, 1), std::nullopt);
  EXPECT_TRUE(finder_.find(std::span(all_).first(kPages - 1)).empty());
  EXPECT_EQ(count_pages(file_), 1);
}

TEST_F(VictimsPlace, EachStaysOnItsNode) {
  if (nodes_allowed_here() != (only(0) | only(1))) GTEST_SKIP() << "it needs two NUMA nodes";
  for (const PageNo page : all_) {
    const ThreadPolicy placed(ThreadPolicy::Kind::bind, only(static_cast<int>(page % 2)));
    *at(page) = 1;
  }
  drain_every_core();
  for (const PageNo held : {2, 3}) {
    ASSERT_TRUE(PageHolder(file_).while_held(held, [&] {
      drain_every_core();
      EXPECT_EQ(finder_.find(all_), std::vector{held});
    }));
  }
  for (const PageNo page : all_) {
    *at(page) = 2;
    EXPECT_EQ(node_at(at(page)), page % 2) << "page " << page;
  }
}

TEST_F(VictimsPlace, InTheKernelsSwapIsNoPin) {
  const Result<const ReferenceCounter*> counter = ReferenceCounter::get();
  if (!counter || !std::filesystem::exists("/swap-for-tests"))
    GTEST_SKIP() << "it needs BPF, and the swap of placement.py";
  for (const PageNo page : all_) *at(page) = 1;
  drain_every_core();
  ASSERT_EQ(::madvise(at(0), kPages * kPageSize, MADV_PAGEOUT), 0);
  ASSERT_EQ((*counter)->others(file_, 0), std::nullopt) << "a swap entry passes for a page";
  // A page keeps one more reference for as long as it is being written.
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  while (!finder_.find(all_).empty()) ASSERT_LT(std::chrono::steady_clock::now(), deadline);
  for (const PageNo page : all_) EXPECT_EQ(*at(page), 1);
}

}  // namespace
}  // namespace tierswap
