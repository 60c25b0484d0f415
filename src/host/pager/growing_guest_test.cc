// How a guest that touches fresh pages in order gets them ahead of need, on a host that is busy.
#include "host/pager/endpoint_fixture_test.h"
#include "host/placement/prefetch_price.h"

namespace tierswap {
namespace {

constexpr uint32_t kGuestPages = 16384;

// The usual policy, whose misses a test can see.
class WatchedPolicy final : public Policy {
 public:
  std::unique_ptr<Ranking> make_ranking() override { return usual_->make_ranking(); }
  std::unique_ptr<ResidentSet> make_resident_set(uint32_t pages) override {
    return usual_->make_resident_set(pages);
  }
  std::unique_ptr<Prefetcher> make_prefetcher(uint32_t pages, IsAbsent is_absent) override {
    return std::make_unique<Watcher>(*this, usual_->make_prefetcher(pages, std::move(is_absent)));
  }

  std::atomic<uint32_t> misses = 0;
  std::atomic<float> last_price = 0;

 private:
  class Watcher final : public Prefetcher {
   public:
    Watcher(WatchedPolicy& policy, std::unique_ptr<Prefetcher> usual)
        : policy_(policy), usual_(std::move(usual)) {}
    uint32_t on_miss(PageNo page, float price, std::vector<PageNo>& wanted) override {
      ++policy_.misses;
      policy_.last_price = price;
      return usual_->on_miss(page, price, wanted);
    }

   private:
    WatchedPolicy& policy_;
    std::unique_ptr<Prefetcher> usual_;
  };

  std::unique_ptr<Policy> usual_ = make_policy("heat");
};

class GrowingGuestTest : public EndpointFixture {
 protected:
  GrowingGuestTest() : EndpointFixture(kGuestPages) {
    auto policy = std::make_unique<WatchedPolicy>();
    policy_ = policy.get();
    space_.placement = std::move(policy);
    space_.on_direct_read = [this](std::span<const PageCopy>) {
      if (are_reads_slow_) std::this_thread::sleep_for(10ms);
    };
  }

  void expect_right(PageRange pages) {
    for (PageNo page = pages.first; page < pages.end(); ++page)
      ASSERT_EQ(uint64_t{word(page)}, 100 + page) << "page " << page;
  }

  WatchedPolicy* policy_ = nullptr;
  std::atomic<bool> are_reads_slow_ = false;
};

TEST_F(GrowingGuestTest, SlowReadsRaiseOnlyThePriceOfStoredPages) {
  constexpr PageRange kOld{0, kGuestPages / 2};
  guest_ = try_attach(kGuestPages, kGuestPages / 8).value();
  fill(kOld, 100);
  are_reads_slow_ = true;
  for (PageNo page = 0; policy_->last_price < 1.2 * PrefetchPrice::kLowest; ++page) {
    ASSERT_LT(page, kOld.end()) << "the price never rose";
    expect_right({page, 1});
  }
  word(kGuestPages - 1) = 1;
  EXPECT_EQ(policy_->last_price, PrefetchPrice::kLowest);
}

}  // namespace
}  // namespace tierswap
