#include "host/pager/released_ram.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "attach/memfd.h"
#include "io/linux/scratch_folder.h"

namespace tierswap {
namespace {

TEST(ReleasedRamTest, CountsWhatIsUntouchedUntilItsGuestLetsGo) {
  const ScratchFolder folder;
  attach::Request request;
  request.descriptors.push_back(create_memfd("guest", 100 * kPageSize).value());
  const int descriptor = request.descriptors[0].get();
  ASSERT_TRUE(note_released_ram(folder / "", HelloNote::of({.id = ::getpid()}, request)));
  ASSERT_EQ(::fallocate(descriptor, 0, 0, 30 * kPageSize), 0);
  const std::vector<ReleasedRam> found = find_released_ram(folder / "").value();
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(found[0].untouched_pages, 70);

  const Fd other = create_memfd("guest", 100 * kPageSize).value();
  ASSERT_EQ(::dup2(other.get(), descriptor), descriptor);
  EXPECT_TRUE(find_released_ram(folder / "").value().empty());
  EXPECT_TRUE(std::filesystem::is_empty(folder / "released"));
}

}  // namespace
}  // namespace tierswap
