// No page that holds anything may be left out of a migration, on the real kernel.
#include "attach/blank_pages.h"

#include "host/pager/endpoint_fixture_test.h"

namespace tierswap {
namespace {

constexpr uint32_t kGroup = 64;

class BlankPages : public EndpointFixture {
 protected:
  // Returns the groups that stay out. `meanwhile` runs where a hypervisor would forget its stores.
  std::set<size_t> left_out(const std::function<void()>& meanwhile = [] {}) {
    std::set<size_t> groups;
    const auto mark = [&](std::span<char> bytes, bool is_out) {
      const size_t first = (bytes.data() - guest_->bytes().data()) / kPageSize;
      for (size_t page = first; page < first + bytes.size() / kPageSize; page += kGroup)
        is_out ? groups.insert(page / kGroup).second : groups.erase(page / kGroup);
    };
    leave_out_blank_pages(*guest_, {.remove =
                                        [&](std::span<char> bytes) {
                                          meanwhile();
                                          mark(bytes, true);
                                        },
                                    .add = [&](std::span<char> bytes) { mark(bytes, false); }});
    return groups;
  }

  static Task<Result<>> keep_quota() { co_return {}; }
  Task<> order_to_unpage() {
    pb::VmLimits order;
    order.set_quota_bytes(kPages * kPageSize);
    order.set_unpage(true);
    std::ignore = co_await endpoint_->set_limits(order, keep_quota());
  }

  void unpage() {
    std::optional<Scope> scope;
    in_daemon([&] { scope.emplace().spawn(order_to_unpage()); });
    EXPECT_TRUE(eventually([&] { return guest_->is_released(); }));
    in_daemon([&] { scope.reset(); });
  }
};

TEST_F(BlankPages, AreThoseThatAreUntouchedOrFreedAndNotThoseThatAreSwappedOut) {
  attach();
  EXPECT_EQ(left_out(), (std::set<size_t>{0, 1, 2, 3}));
  word(kGroup - 1) = 1;
  push_out_all_below(2 * kGroup);
  EXPECT_EQ(left_out(), std::set<size_t>{1});
  guest_->free({2 * kGroup, 2 * kGroup - 1});
  stop_daemon();
  EXPECT_EQ(left_out(), (std::set<size_t>{1, 2}));
}

TEST_F(BlankPages, AStoreThatTheHypervisorForgetsIsSentEvenIfItsPageHasLeftAgain) {
  attach();
  const auto store_and_evict = [&] {
    word(0) = 1;
    push_out_all_below(2 * kGroup);
  };
  EXPECT_EQ(left_out(store_and_evict), std::set<size_t>{1});
}

TEST_F(BlankPages, NoneIsLeftOutOfAGuestThatIsReleasedMeanwhile) {
  attach();
  const auto release_and_store = [&] {
    unpage();
    word(0) = 1;
  };
  EXPECT_EQ(left_out(release_and_store), std::set<size_t>());
}

TEST_F(BlankPages, APageThatKeepsComingAndGoingIsNeverTakenForOne) {
  attach();
  word(0) = 1;
  std::atomic<bool> is_done = false;
  std::thread guest([&] {
    for (uint64_t lap = 2; lap < 50; ++lap) {
      push_out_all_below(kGroup);
      word(0) = lap;
    }
    is_done = true;
  });
  uint64_t mistakes = 0;
  while (!is_done) mistakes += left_out().count(0);
  guest.join();
  EXPECT_EQ(mistakes, 0);
}

}  // namespace
}  // namespace tierswap
