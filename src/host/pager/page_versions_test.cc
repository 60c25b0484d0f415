// Where a real guest's versions are kept, and that they outlive the daemon.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "host/pager/core_handoff.h"
#include "host/pager/raw_guest_test.h"

namespace tierswap {
namespace {

using testing::HasSubstr;

// The parameter says whether the guest brings a memfd for its versions.
class PageVersionsTest : public MemoryEndpointTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr PageNo kPage = 3;

  void SetUp() override {
    MemoryEndpointTest::SetUp();
    if (IsSkipped()) return;
    lock_ = Fd(::open(attach::lock_path(socket_).c_str(), O_RDWR | O_CLOEXEC));
    ASSERT_TRUE(attach::take_lock(lock_));
    raw_ = std::make_unique<RawGuest>(kPages);
    if (GetParam()) raw_->descriptors.push_back(versions_.get());
    ASSERT_TRUE(raw_->attach(socket_));
    raw_->fill_until_absent(kPage);
  }

  void restart_daemon(const std::function<void()>& meanwhile) {
    stop_daemon();
    in_daemon(meanwhile);
    start_daemon();
    ASSERT_TRUE(raw_->attach(socket_));
  }
  // As an old disk, or another guest's, would have it.
  void replace_copy() { space_.stored.at(kPage) = {Version{1 << 30}, pack(Bytes(kPageSize, 'o'))}; }
  // Release 0.1.0 left the first page of the notes zero after the claim, and kept no table.
  void forget_versions() {
    constexpr size_t kEndOfClaim = 32 + sizeof(CoreHandoff::Pinned) + sizeof(GuestClaim);
    const Mapping notes = Mapping::of(raw_->pager_state, kPageSize).value();
    std::ranges::fill(notes.bytes().subspan(kEndOfClaim), 0);
    const Mapping table = Mapping::of(versions_, attach::versions_bytes(kPages)).value();
    std::ranges::fill(table.bytes(), 0);
    std::filesystem::remove(attach::versions_path(socket_));
  }

  Fd versions_ = create_memfd("test", attach::versions_bytes(kPages)).value();
  Fd lock_;
  std::unique_ptr<RawGuest> raw_;
};
INSTANTIATE_TEST_SUITE_P(InAMemfd, PageVersionsTest, testing::Bool());

TEST_P(PageVersionsTest, APageComesBackAfterARestart) {
  restart_daemon([] {});
  EXPECT_EQ(char{raw_->byte(kPage)}, 1);
}

TEST_P(PageVersionsTest, AnotherVersionStopsTheGuestAfterARestart) {
  restart_daemon([&] { replace_copy(); });
  const Error stopped = expect_stop(*raw_, kPage);
  EXPECT_EQ(stopped.code, Code::lost);
  EXPECT_THAT(stopped.message, HasSubstr("page 3 of VM vm0 is lost: the copy that is left is not"));
}

TEST_P(PageVersionsTest, AMissingRecordIsNotZeros) {
  restart_daemon([&] { space_.stored.erase(kPage); });
  EXPECT_THAT(expect_stop(*raw_, kPage).message, HasSubstr("no copy of it is left"));
}

TEST_P(PageVersionsTest, APageThatWasSavedWithoutItsVersionComesBack) {
  restart_daemon([&] { forget_versions(); });
  EXPECT_EQ(char{raw_->byte(kPage)}, 1);
}

TEST_P(PageVersionsTest, SuchAPageIsCheckedFromTheNextAttachOn) {
  restart_daemon([&] { forget_versions(); });
  const Fd file(::open(attach::versions_path(socket_).c_str(), O_RDWR | O_CLOEXEC));
  const Mapping table =
      Mapping::of(GetParam() ? versions_ : file, attach::versions_bytes(kPages)).value();
  ASSERT_TRUE(eventually([&] { return table.as<Version>()[kPage] != Version::none; }));
  restart_daemon([&] { replace_copy(); });
  EXPECT_EQ(expect_stop(*raw_, kPage).code, Code::lost);
}

TEST_P(PageVersionsTest, AGuestWhoseVersionsAreGoneGetsNoUncheckedPage) {
  restart_daemon([&] {
    replace_copy();
    std::filesystem::remove(attach::versions_path(socket_));
    ASSERT_EQ(::fallocate(versions_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0,
                          attach::versions_bytes(kPages)),
              0);
  });
  EXPECT_EQ(expect_stop(*raw_, kPage).code, Code::lost);
}

TEST_F(MemoryEndpointTest, AFileOfVersionsIsPrivateAndGoesWithItsGuest) {
  using std::filesystem::perms;
  const std::string path = attach::versions_path(socket_);
  {
    RawGuest guest(kPages);
    ASSERT_TRUE(guest.attach(socket_));
    EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
  }
  EXPECT_TRUE(eventually([&] { return !std::filesystem::exists(path); }));
}

TEST_F(MemoryEndpointTest, AGuestWaitsWhileItsFileOfVersionsCannotBeMade) {
  std::filesystem::create_directory(attach::versions_path(socket_));
  const Error refusal = RawGuest(kPages).attach(socket_).error();
  EXPECT_EQ(refusal.code, Code::unreachable);
  EXPECT_THAT(refusal.message, HasSubstr(".versions"));
}

TEST_F(MemoryEndpointTest, PagesThatWereNeverSavedTakeNoMemoryForTheirVersions) {
  constexpr uint32_t kMany = 8192;
  in_daemon([&] {
    space_.vm.set_size_bytes(kMany * kPageSize);
    space_.vm.set_quota_bytes(kMany * kPageSize);
  });
  RawGuest guest(kMany);
  const Fd versions = create_memfd("test", attach::versions_bytes(kMany)).value();
  guest.descriptors.push_back(versions.get());
  ASSERT_TRUE(guest.attach(socket_));
  guest.byte(0) = 1;
  while (in_daemon([&] { return !space_.is_stored(0) || endpoint_->is_resident(0); })) {
    for (PageNo page = 1; page < kMany; ++page) ASSERT_EQ(char{guest.byte(page)}, 0);
  }
  struct stat about{};
  ASSERT_EQ(::fstat(versions.get(), &about), 0);
  EXPECT_EQ(about.st_blocks * S_BLKSIZE, kPageSize);
}

}  // namespace
}  // namespace tierswap
