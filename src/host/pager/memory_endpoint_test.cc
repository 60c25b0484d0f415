// Who may attach, what a guest inherits, and what a hostile one can do.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include "host/pager/raw_guest_test.h"

namespace tierswap {
namespace {

using testing::HasSubstr;

TEST_F(MemoryEndpointTest, OnlyTheOwnerMayConnect) {
  using std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(socket_).permissions(), perms::owner_read | perms::owner_write);
}

TEST_F(MemoryEndpointTest, RefusesAGuestBeyondSizeOrQuota) {
  EXPECT_TRUE(failed_with(try_attach(kPages + 1), Code::invalid));
  in_daemon([&] { space_.vm.set_quota_bytes((kPages - kLimit) * kPageSize); });
  EXPECT_TRUE(failed_with(try_attach(), Code::over_quota));
}

TEST_F(MemoryEndpointTest, OneGuestAtATimeEvenBetweenDaemons) {
  attach();
  EXPECT_TRUE(failed_with(RawGuest(kPages).attach(socket_), Code::conflict));
  stop_daemon();
  start_daemon();
  EXPECT_TRUE(failed_with(try_attach(), Code::conflict));
}

// A refusal would end the guest.
TEST_F(MemoryEndpointTest, AGuestAttachesAgainThoughTheDaemonIsLateToNoticeTheHangUp) {
  RawGuest guest(kPages);
  ASSERT_TRUE(guest.attach(socket_));
  const Fd former = std::move(guest.socket);
  in_daemon([&] {
    loop_.at(loop_.now() + tuning::kGuestHandOverTimeout / 2, [&] {
      ::shutdown(former.get(), SHUT_RDWR);
      std::this_thread::sleep_for(2 * tuning::kGuestHandOverTimeout);
    });
  });
  const Result<attach::Notice> again = guest.attach(socket_);
  EXPECT_TRUE(again) << again.error().message;
}

TEST_F(MemoryEndpointTest, ANewGuestNeverSeesItsPredecessorsPages) {
  attach();
  fill({0, kPages}, 100);
  in_daemon([&] { space_.frees.closed = true; });
  guest_.reset();
  attach();
  stop_daemon();
  start_daemon();
  for (PageNo page = 0; page < kLimit / 2; ++page) EXPECT_EQ(uint64_t{word(page)}, 0);
}

TEST_F(MemoryEndpointTest, AGuestsPagesAreFreedWhenItExitsWithOrWithoutADaemon) {
  for (const bool daemon_is_down : {false, true}) {
    attach();
    fill({0, kPages}, 100);
    if (daemon_is_down) stop_daemon();
    guest_.reset();
    if (daemon_is_down) start_daemon();
    EXPECT_TRUE(eventually([&] { return space_.stored.empty(); }));
  }
}

TEST_F(MemoryEndpointTest, AGuestIsStoppedWhenItsVmIsRemoved) {
  attach();
  stop_daemon();
  space_.vm.set_id(8);
  start_daemon();
  EXPECT_EQ(stopped_.get_future().get().code, Code::not_found);
}

TEST_F(MemoryEndpointTest, ALostPageStopsTheGuest) {
  RawGuest guest(kPages);
  ASSERT_TRUE(guest.attach(socket_));
  guest.fill_until_absent(3);
  in_daemon([&] {
    const std::scoped_lock lock(space_.mutex);
    space_.lost.insert(3);
  });
  EXPECT_THAT(expect_stop(guest, 3).message, HasSubstr("page 3 of VM vm0 is lost"));
}

TEST_F(MemoryEndpointTest, ASavedPageThatReadsAsZerosStopsTheGuest) {
  RawGuest guest(kPages);
  ASSERT_TRUE(guest.attach(socket_));
  guest.fill_until_absent(3);
  in_daemon([&] {
    const std::scoped_lock lock(space_.mutex);
    space_.stored.erase(3);
  });
  EXPECT_EQ(expect_stop(guest, 3).code, Code::lost);
}

TEST_F(MemoryEndpointTest, AHoleFilledBehindThePagersBackGetsTheGuestsPage) {
  RawGuest guest(kPages);
  ASSERT_TRUE(guest.attach(socket_));
  guest.fill_until_absent(3);
  in_daemon([&] { space_.reads.closed = true; });
  std::jthread intruder([&] {
    eventually([&] { return space_.reads.held.contains(3); });
    std::ignore = ::pwrite(guest.memory.get(), "", 1, 3 * kPageSize);
    in_daemon([&] { space_.reads.open(); });
  });
  EXPECT_EQ(char{guest.byte(3)}, 1);
}

// A daemon may die between flagging a page as present and installing it.
TEST_F(MemoryEndpointTest, AHoleThatIsFlaggedAsPresentIsServedByTheNextDaemon) {
  constexpr PageNo kSaved = 3;
  constexpr PageNo kUntouched = 5;
  RawGuest guest(kPages);
  const Fd lock(::open(attach::lock_path(socket_).c_str(), O_RDWR | O_CLOEXEC));
  ASSERT_TRUE(attach::take_lock(lock));
  ASSERT_TRUE(guest.attach(socket_));
  guest.byte(kSaved) = 7;
  const auto offset = static_cast<off_t>(kSaved * kPageSize);
  const Mapping notes = Mapping::of(guest.pager_state, 2 * kPageSize).value();
  for (const PageNo flagged : {kSaved, kUntouched}) {
    while (::lseek(guest.memory.get(), offset, SEEK_DATA) == offset) {
      for (PageNo page = kUntouched + 1; page < kPages; ++page) guest.byte(page) = 1;
    }
    stop_daemon();
    notes.as<uint64_t>(kPageSize)[1] |= 1U << flagged;
    start_daemon();
    ASSERT_TRUE(guest.attach(socket_));
    EXPECT_EQ(char{guest.byte(flagged)}, flagged == kSaved ? 7 : 0);
  }
}

TEST_F(MemoryEndpointTest, AFreeIsRepeatedUntilADaemonHasAnsweredIt) {
  attach();
  fill({0, kPages}, 100);
  stop_daemon();
  auto freed = std::async(std::launch::async, [&] { guest_->free({0, 1}); });
  EXPECT_EQ(freed.wait_for(50ms), std::future_status::timeout);
  in_daemon([&] { space_.frees.closed = true; });
  start_daemon();
  freed.get();
  EXPECT_EQ(uint64_t{word(0)}, 0);
  word(0) = 1;
  stop_daemon();
  start_daemon();
  expect_filled({1, kPages - 1}, 100);
  EXPECT_EQ(uint64_t{word(0)}, 1);
}

TEST_F(MemoryEndpointTest, UnmappingFreesNothing) {
  attach();
  fill({0, kPages}, 100);
  ASSERT_EQ(::madvise(guest_->bytes().data(), kPages * kPageSize, MADV_DONTNEED), 0);
  stop_daemon();
  ASSERT_EQ(::madvise(guest_->bytes().data(), kPages * kPageSize, MADV_DONTNEED), 0);
  start_daemon();
  expect_filled({0, kPages}, 100);
}

TEST_F(MemoryEndpointTest, AFreeBeyondItsMemoryStopsTheGuest) {
  for (const PageRange pages : {PageRange{kPages, 1}, {1, UINT32_MAX}}) {
    RawGuest guest(kPages);
    ASSERT_TRUE(guest.attach(socket_));
    attach::send_free(guest.socket, pages);
    EXPECT_TRUE(failed_with(attach::receive_notice(guest.socket), Code::invalid));
  }
}

TEST_F(MemoryEndpointTest, ASmallerGuestIsNotChargedForItsPredecessorsPages) {
  in_daemon([&] { space_.frees.closed = true; });
  attach();
  fill({0, kPages}, 100);
  push_out_all_below(0);
  guest_.reset();
  guest_ = try_attach(kPages / 2).value();
  in_daemon([&] { space_.frees.open(); });
  EXPECT_TRUE(eventually([&] { return space_.stored.empty(); }));
}

TEST_F(MemoryEndpointTest, RefusesAnOldHello) {
  RawGuest old(kPages);
  old.hello.magic.back() = '2';
  EXPECT_THAT(old.attach(socket_).error().message, HasSubstr("version 4"));
}

TEST_F(MemoryEndpointTest, RefusesWrongDescriptors) {
  const Fd shrinkable(::memfd_create("test", 0));
  ASSERT_EQ(::ftruncate(shrinkable.get(), kPages * kPageSize), 0);
  const Fd too_small = create_memfd("test", 1).value();
  for (size_t place = 0; place < attach::kMaxDescriptors; ++place) {
    for (const int wrong : {shrinkable.get(), too_small.get(), STDERR_FILENO}) {
      RawGuest guest(kPages);
      guest.descriptors.resize(std::max(guest.descriptors.size(), place + 1));
      guest.descriptors[place] = wrong;
      EXPECT_TRUE(failed_with(guest.attach(socket_), Code::invalid)) << place;
    }
  }
}

TEST_F(MemoryEndpointTest, SilentAndMalformedConnectionsHoldUpNobody) {
  RawGuest silent(kPages);
  silent.connect(socket_);
  RawGuest malformed(kPages);
  malformed.connect(socket_);
  ASSERT_EQ(::write(malformed.socket.get(), "hello", 5), 5);
  EXPECT_TRUE(failed_with(attach::receive_notice(malformed.socket), Code::invalid));
  attach();
  fill({0, kPages}, 100);
}

TEST_F(MemoryEndpointTest, ABlockingUserfaultfdDoesNotBlockTheDaemon) {
  RawGuest guest(kPages);
  ASSERT_EQ(::fcntl(guest.faults.fd(), F_SETFL, 0), 0);
  ASSERT_TRUE(guest.attach(socket_));
  std::this_thread::sleep_for(20ms);
  EXPECT_TRUE(in_daemon([] { return true; }));
}

class LimitsTest : public EndpointFixture {
 protected:
  Result<> set_limits(uint32_t quota, uint32_t resident) {
    std::promise<Result<>> done;
    in_daemon([&] { scope_.spawn(change(quota, resident, done)); });
    return done.get_future().get();
  }

  // The daemon dies with the new quota durable or not, and before it hears of that.
  void die_setting_limits(uint32_t quota, uint32_t resident, bool durable) {
    in_daemon([&] {
      const Promise<Result<>> never;
      Scope dying;
      dying.spawn(ignore(endpoint_->set_limits(in_bytes(quota, resident), await(never.future()))));
      if (durable) space_.vm.set_quota_bytes(quota * kPageSize);
    });
    stop_daemon();
  }

  std::optional<Error> refusal_;

 private:
  static pb::VmLimits in_bytes(uint32_t quota, uint32_t resident) {
    pb::VmLimits limits;
    limits.set_quota_bytes(quota * kPageSize);
    limits.set_resident_bytes(resident * kPageSize);
    return limits;
  }
  Task<> change(uint32_t quota, uint32_t resident, std::promise<Result<>>& done) {
    done.set_value(co_await endpoint_->set_limits(in_bytes(quota, resident), answer()));
  }
  Task<Result<>> answer() {
    if (refusal_) co_return std::unexpected(*refusal_);
    co_return {};
  }
  static Task<Result<>> await(Future<Result<>> future) { co_return co_await future; }
  static Task<> ignore(Task<Result<>> task) { std::ignore = co_await task; }

  Scope scope_;
};

TEST_F(LimitsTest, AGuestGrowsToItsWholeMemoryAndShrinksBackWhileIdle) {
  attach();
  ASSERT_TRUE(set_limits(kPages, kPages));
  fill({0, kPages}, 100);
  EXPECT_EQ(guest_->resident_bytes(), kPages * kPageSize);
  ASSERT_TRUE(set_limits(kPages, kLimit));
  ASSERT_TRUE(eventually([&] { return guest_->resident_bytes() < kLimit * kPageSize; }));
  expect_filled({0, kPages}, 100);
}

// A new pager would have to look at every page, and would take each resident one for changed.
TEST_F(LimitsTest, AChangeOfLimitsKeepsThePager) {
  attach();
  fill({0, kPages}, 100);
  ASSERT_TRUE(set_limits(kPages, kPages));
  for (PageNo page = 0; page < kPages; ++page) ASSERT_EQ(uint64_t{word(page)}, 100 + page);
  const auto unchanged_pages = [&] { return space_.resident.size(); };
  ASSERT_TRUE(eventually([&] { return unchanged_pages() >= kPages - kLimit; }));
  ASSERT_TRUE(set_limits(kPages / 2, kPages));
  EXPECT_GE(in_daemon(unchanged_pages), kPages - kLimit);
}

TEST_F(LimitsTest, ANewLimitOutlivesTheDaemonButNotTheGuest) {
  attach();
  ASSERT_TRUE(set_limits(kPages, kPages));
  stop_daemon();
  start_daemon();
  fill({0, kPages}, 100);
  EXPECT_EQ(guest_->resident_bytes(), kPages * kPageSize);
  guest_.reset();
  attach();
  fill({0, kPages}, 200);
  expect_filled({0, kPages}, 200);
}

TEST_F(LimitsTest, ACrashInMidChangeLeavesLimitsThatSuitEachOther) {
  RawGuest guest(kPages);
  ASSERT_TRUE(guest.attach(socket_));
  die_setting_limits(kPages / 2, kPages - kLimit, true);
  start_daemon();
  ASSERT_TRUE(guest.attach(socket_));
  die_setting_limits(kPages, kLimit, false);
  start_daemon();
  EXPECT_TRUE(guest.attach(socket_));
}

TEST_F(LimitsTest, AGuestGoesOnIfARecoveryFindsTheQuotaOfAChangeThatFailed) {
  RawGuest guest(kPages);
  ASSERT_TRUE(guest.attach(socket_));
  refusal_ = Error{Code::unreachable};
  EXPECT_TRUE(failed_with(set_limits(kPages / 2, kPages - kLimit), Code::unreachable));
  stop_daemon();
  in_daemon([&] { space_.vm.set_quota_bytes(kPages / 2 * kPageSize); });
  start_daemon();
  ASSERT_TRUE(guest.attach(socket_));
  const uint64_t entitlement = in_daemon([&] { return endpoint_->resident_limit_bytes(); });
  EXPECT_GT(entitlement, kPages / 2 * kPageSize);
  EXPECT_LT(entitlement, kPages * kPageSize);
}

TEST_F(LimitsTest, ALargeGuestGoesOnIfARecoveryFindsAQuotaOfUnderAThirtySecondOfIt) {
  constexpr uint64_t kBytes = 512 * kMiB;
  in_daemon([&] {
    space_.vm.set_size_bytes(kBytes);
    space_.vm.set_quota_bytes(kBytes);
  });
  RawGuest guest(kBytes / kPageSize);
  ASSERT_TRUE(guest.attach(socket_));
  stop_daemon();
  in_daemon([&] { space_.vm.set_quota_bytes(kBytes / 64); });
  start_daemon();
  const Result<attach::Notice> again = guest.attach(socket_);
  EXPECT_TRUE(again) << again.error().message;
}

TEST_F(LimitsTest, ARefusedQuotaLeavesTheResidentLimitAsItWas) {
  attach();
  refusal_ = Error{Code::no_space};
  EXPECT_FALSE(set_limits(kPages, kPages));
  EXPECT_EQ(in_daemon([&] { return endpoint_->resident_limit_bytes(); }), kLimit * kPageSize);
}

TEST_F(LimitsTest, LimitsThatTheGuestCouldNotWorkWithinAreRefused) {
  EXPECT_TRUE(failed_with(set_limits(kPages, kLimit), Code::conflict));
  attach();
  EXPECT_TRUE(failed_with(set_limits(kPages - kLimit, 0), Code::over_quota));
  EXPECT_TRUE(failed_with(set_limits(kPages, 1), Code::invalid));
}

}  // namespace
}  // namespace tierswap
