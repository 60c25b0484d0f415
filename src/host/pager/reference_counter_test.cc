#include "host/pager/reference_counter.h"

#include <gtest/gtest.h>
#include <liburing.h>
#include <sched.h>
#include <sys/mman.h>

#include <thread>

#include "base/deferred.h"
#include "host/pager/page_holder.h"
#include "host/pager/pin_finder.h"

namespace tierswap {
namespace {

class ReferenceCounterTest : public testing::Test {
 protected:
  static constexpr uint64_t kBytes = uint64_t{128} << 30;

  void SetUp() override {
    const Result<const ReferenceCounter*> counter = ReferenceCounter::get();
    if (!counter) GTEST_SKIP() << counter.error().message;
    counter_ = *counter;
  }

  char* at(PageNo page) const { return alias_.as<char>(page * kPageSize); }
  std::optional<int> others(PageNo page) const { return counter_->others(file_, page); }
  void wait_until_unpinned(const std::vector<PageNo>& pages) const {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
    while (!finder_.find(pages).empty()) ASSERT_LT(std::chrono::steady_clock::now(), deadline);
  }

  const ReferenceCounter* counter_ = nullptr;
  const Fd file_ = create_memfd("test", kBytes).value();
  const Mapping alias_ = Mapping::without_huge_pages(file_, kBytes).value();
  const PageHolder holder_{file_};
  std::mutex punching_;
  const PinFinder finder_{file_, punching_};
};

// Each page makes the file's tree deeper, or is the last of its level.
TEST_F(ReferenceCounterTest, OnlyTheHeldPageHasAReference) {
  std::vector<PageNo> unheld;
  for (const PageNo page : {0, 2, 63, 65, 4095, 4097, 262'143, 262'145, 16'777'216, 33'554'430}) {
    *at(page) = 1;
    wait_until_unpinned({page});
    unheld.push_back(page + 1);  // A hole.
    ASSERT_TRUE(holder_.while_held(page, [&] {
      EXPECT_GE(others(page), 1) << "page " << page;
      wait_until_unpinned(unheld);
    }));
    unheld.insert(unheld.end() - 1, page);
  }
}

using CountingInBatches = ReferenceCounterTest;

TEST_F(CountingInBatches, FindsAHeldPageAtEveryPlace) {
  std::vector<PageNo> pages;
  for (PageNo page = 0; page < 19 * 100; page += 100) *at(pages.emplace_back(page)) = 1;
  for (const PageNo held : pages) {
    ASSERT_TRUE(holder_.while_held(held, [&] {
      const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
      // Any other may have a passing reference.
      for (std::vector<PageNo> found; found.size() != 1;) {
        found = finder_.find(pages);
        ASSERT_EQ(std::ranges::count(found, held), 1) << "page " << held;
        ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      }
    }));
  }
}

TEST_F(ReferenceCounterTest, APinForADeviceCounts) {
  io_uring ring{};
  if (::io_uring_queue_init(1, &ring, 0) != 0) GTEST_SKIP() << "there is no io_uring";
  const Deferred close([&] { ::io_uring_queue_exit(&ring); });
  *at(7) = 1;
  wait_until_unpinned({7});
  const iovec buffer{at(7), kPageSize};
  ASSERT_EQ(::io_uring_register_buffers(&ring, &buffer, 1), 0);
  ::madvise(at(7), kPageSize, MADV_DONTNEED);
  EXPECT_EQ(finder_.find(std::array<PageNo, 1>{7}).size(), 1);
  ::io_uring_unregister_buffers(&ring);
  wait_until_unpinned({7});
}

TEST_F(ReferenceCounterTest, MappingsThatComeAndGoHideNoReference) {
  *at(0) = 1;
  wait_until_unpinned({0});
  std::atomic<int> laps = 0;
  const auto churn = [&](const std::stop_token& stop) {
    const Mapping own = Mapping::of(file_, kPageSize).value();
    while (!stop.stop_requested()) {
      for (const int advice :
           {MADV_POPULATE_READ, MADV_DONTNEED, MADV_POPULATE_WRITE, MADV_DONTNEED})
        ::madvise(own.as<char>(), kPageSize, advice);
      ++laps;
    }
  };
  const std::array threads{std::jthread(churn), std::jthread(churn)};
  ASSERT_TRUE(holder_.while_held(0, [&] {
    for (int looks = 0; looks < 10'000 || laps < 10'000; ++looks) ASSERT_NE(others(0), 0);
  }));
}

TEST_F(ReferenceCounterTest, NoCoreKeepsThePagesOfASmallGuest) {
  std::vector<PageNo> pages;
  std::jthread([&] {
    for (PageNo core = 0; core < std::thread::hardware_concurrency(); ++core) {
      cpu_set_t only{};
      CPU_SET(core, &only);
      ::sched_setaffinity(0, sizeof only, &only);
      *at(pages.emplace_back(core)) = 1;
    }
  }).join();
  wait_until_unpinned(pages);
}

}  // namespace
}  // namespace tierswap
