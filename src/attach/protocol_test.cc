#include "attach/protocol.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "io/linux/scratch_folder.h"

namespace tierswap::attach {
namespace {

TEST(GuestLock, IsAConflictOnlyIfAnotherGuestHasIt) {
  const ScratchFolder folder;
  const std::string path = folder / "lock";
  const auto opened = [&](int flags) { return Fd(::open(path.c_str(), flags | O_CLOEXEC, 0600)); };
  const Fd first = opened(O_RDONLY | O_CREAT);
  // No lock can be taken through such a descriptor.
  const Result<> refused = take_lock(opened(O_PATH));
  ASSERT_TRUE(failed_with(refused, Code::io));
  EXPECT_THAT(refused.error().message, testing::HasSubstr("Bad file descriptor"));
  ASSERT_TRUE(take_lock(first));
  EXPECT_TRUE(failed_with(take_lock(opened(O_RDONLY)), Code::conflict));
}

}  // namespace
}  // namespace tierswap::attach
