// A real endpoint on a thread of its own, over a fake swap space; the test's thread is the guest.
#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <future>
#include <thread>

#include "attach/paged_memory.h"
#include "host/pager/fake_space_test.h"
#include "host/pager/memory_endpoint.h"
#include "host/pager/pin_search.h"
#include "io/linux/linux_loop.h"

namespace tierswap {

class EndpointFixture : public testing::Test {
 protected:
  static constexpr uint32_t kPages = 256;
  static constexpr uint32_t kLimit = 64;

  explicit EndpointFixture(uint32_t vm_pages = kPages) : space_(loop_, vm_pages) {}

  void SetUp() override {
    if (const Result<> allowed = PagedMemory::probe(); !allowed) {
      GTEST_SKIP() << allowed.error().message;
    }
    if (::geteuid() != 0) PinSearch::of_this_process().waive();
    start_daemon();
  }

  void TearDown() override {
    guest_.reset();
    stop_daemon();
    loop_.stop();
    thread_.join();
    std::filesystem::remove(socket_ + ".lock");
    std::filesystem::remove(attach::versions_path(socket_));
  }

  template <class Action>
  auto in_daemon(Action action) {
    std::packaged_task<decltype(action())()> task(action);
    auto result = task.get_future();
    loop_.post_from_any_thread(std::move(task));
    return result.get();
  }

  template <class Condition>
  bool eventually(Condition condition) {
    for (int tries = 0; tries < 30'000; ++tries) {
      if (in_daemon(condition)) return true;
      std::this_thread::sleep_for(1ms);
    }
    return false;
  }

  void use_policy(std::string_view name) {
    stop_daemon();
    space_.placement = make_policy(name);
    start_daemon();
  }

  void start_daemon() {
    in_daemon(
        [&] { endpoint_ = MemoryEndpoint::open(loop_, space_.backend(), mode_, socket_).value(); });
  }
  void stop_daemon() {
    in_daemon([&] { endpoint_.reset(); });
  }

  Result<std::unique_ptr<PagedMemory>> try_attach(uint32_t pages = kPages,
                                                  uint32_t limit = kLimit) {
    return PagedMemory::attach({.socket = socket_,
                                .bytes = pages * kPageSize,
                                .resident_bytes = limit * kPageSize,
                                .on_stop = [&](const Error& why) { stopped_.set_value(why); }});
  }
  void attach() { guest_ = try_attach().value(); }

  volatile uint64_t& word(PageNo page) {
    return reinterpret_cast<uint64_t&>(guest_->bytes()[page * kPageSize]);
  }
  void fill(PageRange pages, uint64_t base) {
    for (PageNo page = pages.first; page < pages.end(); ++page) word(page) = base + page;
  }
  void expect_filled(PageRange pages, uint64_t base) {
    for (PageNo page = pages.first; page < pages.end(); ++page) {
      ASSERT_EQ(uint64_t{word(page)}, base + page) << "page " << page;
      ASSERT_LE(guest_->resident_bytes(), kLimit * kPageSize);
    }
  }
  void push_out_all_below(PageNo page) {
    const auto any_is_resident = [&] {
      for (PageNo below = 0; below < page; ++below) {
        if (endpoint_->is_resident(below)) return true;
      }
      return false;
    };
    for (int lap = 0; lap < 2 || in_daemon(any_is_resident); ++lap) {
      fill({page, kPages - page}, 9000);
    }
  }

  const std::string socket_ = testing::TempDir() + "tierswap-" + std::to_string(::getpid());
  LinuxLoop loop_;
  FakeSpace space_;
  VmMode mode_{space_};
  std::unique_ptr<MemoryEndpoint> endpoint_;
  std::promise<Error> stopped_;
  std::unique_ptr<PagedMemory> guest_;
  std::thread thread_{[this] { loop_.run(); }};
};

}  // namespace tierswap
