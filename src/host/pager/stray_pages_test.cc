// A stranger's read through a second mapping puts pages of zeros into the holes of a guest's RAM.
#include <fcntl.h>
#include <sys/mman.h>

#include "attach/page_flags.h"
#include "attach/ram_lease.h"
#include "host/pager/linux_guest_memory.h"
#include "host/pager/raw_guest_test.h"
#include "host/pager/transits.h"

namespace tierswap {
namespace {

class StrayPages : public MemoryEndpointTest {
 protected:
  void SetUp() override {
    MemoryEndpointTest::SetUp();
    if (IsSkipped()) return;
    raw_.emplace(kPages);
    lock_ = Fd(::open(attach::lock_path(socket_).c_str(), O_RDWR | O_CLOEXEC));
    ASSERT_TRUE(attach::take_lock(lock_));
    ASSERT_TRUE(raw_->attach(socket_));
    for (PageNo page = 0; page < kPages; ++page) raw_->byte(page) = mark_of(page);
  }

  static char mark_of(PageNo page) { return static_cast<char>(1 + page % 100); }

  void scan() const {
    const Mapping view = Mapping::of(raw_->memory, kPages * kPageSize).value();
    ASSERT_EQ(::madvise(view.as<char>(), kPages * kPageSize, MADV_POPULATE_READ), 0);
  }
  void unmap() const {
    ASSERT_EQ(::madvise(raw_->mapping.as<char>(), kPages * kPageSize, MADV_DONTNEED), 0);
  }
  PageNo first_hole() const { return ::lseek(raw_->memory.get(), 0, SEEK_HOLE) / kPageSize; }
  void expect_every_mark() const {
    for (PageNo page = 0; page < kPages; ++page)
      ASSERT_EQ(char{raw_->byte(page)}, mark_of(page)) << "page " << page;
  }

  std::optional<RawGuest> raw_;
  Fd lock_;
};

TEST_F(StrayPages, NeverReachTheGuest) {
  scan();
  expect_every_mark();
}

TEST_F(StrayPages, AreNotTakenOverByTheNextDaemon) {
  stop_daemon();
  unmap();
  scan();
  start_daemon();
  ASSERT_TRUE(raw_->attach(socket_));
  expect_every_mark();
}

// The last daemon died between flagging a page and installing it.
TEST_F(StrayPages, NorIfTheyAreFlaggedAsPresent) {
  stop_daemon();
  const PageNo saved = first_hole();
  ASSERT_LT(saved, 64);
  const Mapping notes = Mapping::of(raw_->pager_state, 2 * kPageSize).value();
  notes.as<Transits>(Transits::kOffset)->begin({saved, 1});
  notes.as<attach::PageFlags>(kPageSize)->may_be_present |= 1UL << saved;
  scan();
  start_daemon();
  ASSERT_TRUE(raw_->attach(socket_));
  expect_every_mark();
}

// The last daemon had installed it, and had yet to clear its saved bit.
TEST_F(StrayPages, DoNotIncludeAPageThatTheGuestHasCleared) {
  stop_daemon();
  const auto cleared = static_cast<PageNo>(::lseek(raw_->memory.get(), 0, SEEK_DATA) / kPageSize);
  ASSERT_EQ(::pwrite(raw_->memory.get(), "", 1, static_cast<off_t>(cleared * kPageSize)), 1);
  const Mapping notes = Mapping::of(raw_->pager_state, 2 * kPageSize).value();
  notes.as<attach::PageFlags>(kPageSize)[cleared / 64].saved |= 1UL << cleared % 64;
  unmap();
  scan();
  start_daemon();
  ASSERT_TRUE(raw_->attach(socket_));
  auto load = std::async(std::launch::async, [&] { return char{raw_->byte(cleared)}; });
  EXPECT_EQ(load.wait_for(30s), std::future_status::ready) << "it has been taken for a stray";
  raw_->faults.set_registered({cleared, 1}, false);
  EXPECT_EQ(load.get(), 0);
}

// A daemon up to 0.4.0 did not register the memory for minor faults.
TEST_F(StrayPages, StopAGuestThatHasSeenOneUnderAnEarlierDaemon) {
  stop_daemon();
  const PageNo saved = first_hole();
  ASSERT_TRUE(raw_->faults.set_registered({saved, 1}, false));
  ASSERT_EQ(char{raw_->byte(saved)}, 0);
  start_daemon();
  Result<attach::Notice> reply = raw_->attach(socket_);
  while (reply) reply = attach::receive_notice(raw_->socket);
  EXPECT_EQ(reply.error().code, Code::corrupt);
}

TEST_F(StrayPages, GiveTheirMemoryBack) {
  scan();
  EXPECT_TRUE(eventually([&] { return count_pages(raw_->memory) <= kPages / 4; }));
  expect_every_mark();
}

// Mapping a page again must not let a store past its protection.
TEST_F(StrayPages, LoseNoStoreWhilePagesAreScannedUnmappedAndEvicted) {
  const std::jthread stranger([this](const std::stop_token& ended) {
    while (!ended.stop_requested()) {
      scan();
      unmap();
      std::this_thread::sleep_for(200us);
    }
  });
  constexpr char kRounds = 20;
  for (char round = 0; round < kRounds; ++round) {
    for (PageNo page = 0; page < kPages; ++page) {
      ASSERT_EQ(char{raw_->byte(page)}, mark_of(page) + round) << "page " << page;
      raw_->byte(page) = static_cast<char>(mark_of(page) + round + 1);
    }
  }
}

TEST_F(StrayPages, LoseNoStoreToAnUnmappedPageThatIsBeingSaved) {
  in_daemon([&] { space_.writes.closed = true; });
  std::jthread filler([this] {
    for (PageNo page = 0; page < kPages; ++page) raw_->byte(page) = mark_of(page) + 1;
  });
  PageNo outgoing = 0;
  ASSERT_TRUE(eventually([&] {
    if (!space_.writes.held.empty()) outgoing = *space_.writes.held.begin();
    return !space_.writes.held.empty();
  }));
  unmap();
  volatile char& second_byte = *raw_->mapping.as<char>(outgoing * kPageSize + 1);
  EXPECT_EQ(char{second_byte}, 0);
  second_byte = 7;
  in_daemon([&] { space_.writes.open(); });
  filler.join();
  for (PageNo page = 0; page < kPages; ++page) EXPECT_EQ(char{raw_->byte(page)}, mark_of(page) + 1);
  EXPECT_EQ(char{second_byte}, 7);
}

// These guests have the library, and so a lease.
class LeasedRam : public EndpointFixture {
 protected:
  void SetUp() override {
    EndpointFixture::SetUp();
    if (IsSkipped()) return;
    attach();
    fill({0, kPages}, 100);
  }

  static void scan() {
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code closed;
      if (!read_symlink(entry, closed).string().contains("tierswap-guest")) continue;
      const Fd file(::open(entry.path().c_str(), O_RDWR | O_CLOEXEC));
      const Mapping view = Mapping::of(file, kPages * kPageSize).value();
      ASSERT_EQ(::madvise(view.as<char>(), kPages * kPageSize, MADV_POPULATE_READ), 0);
      return;
    }
    FAIL() << "the RAM has no descriptor";
  }
  void expect_every_word() {
    for (PageNo page = 0; page < kPages; ++page)
      ASSERT_EQ(uint64_t{word(page)}, 100 + page) << "page " << page;
  }
};

TEST_F(LeasedRam, HasItsUnmappedPagesMappedAgainWithoutTheDaemon) {
  stop_daemon();
  const PageNo present = guest_->next_present_byte(0) / kPageSize;
  ASSERT_EQ(::madvise(guest_->bytes().data(), kPages * kPageSize, MADV_DONTNEED), 0);
  auto load = std::async(std::launch::async, [&] { return uint64_t{word(present)}; });
  EXPECT_EQ(load.wait_for(30s), std::future_status::ready);
  start_daemon();
  EXPECT_EQ(load.get(), 100 + present);
}

TEST(DroppingStrays, EndsNoLeaseIfThereAreNone) {
  if (!PagedMemory::probe() || ::geteuid() != 0) GTEST_SKIP() << "it needs userfaultfd and root";
  constexpr uint32_t kPages = 64;
  RawGuest guest(kPages);
  const Fd leased = make_leasable(Fd(::dup(guest.memory.get())));
  const RamLease lease(leased, guest.faults);
  ASSERT_TRUE(has_lease(leased));
  attach::Request request{guest.hello};
  for (const int fd : {leased.get(), guest.faults.fd(), guest.pager_state.get()})
    request.descriptors.emplace_back(::dup(fd));
  LinuxLoop loop;
  const Fd socket(::socket(AF_UNIX, SOCK_STREAM, 0));
  Watch watch(loop, socket.get());
  const auto memory =
      LinuxGuestMemory::adopt({socket, watch, [](int64_t) {}, ::getpid()}, std::move(request), {})
          .value();
  ASSERT_TRUE(memory->install(3, Bytes(kPageSize, 'x')));
  memory->drop_strays();
  EXPECT_TRUE(has_lease(leased));
}

TEST_F(LeasedRam, IsGuardedBeforeAStrangerCanMapIt) {
  scan();
  expect_every_word();
}

TEST_F(LeasedRam, AlsoWhileItsDaemonIsDown) {
  stop_daemon();
  scan();
  auto check = std::async(std::launch::async, [&] { expect_every_word(); });
  EXPECT_EQ(check.wait_for(200ms), std::future_status::timeout) << "it has not waited for a page";
  start_daemon();
}

}  // namespace
}  // namespace tierswap
