#include "fleet/checked_vm.h"

#include <gtest/gtest.h>

#include "host/pager/fake_space_test.h"
#include "io/linux/linux_loop.h"

namespace tierswap {
namespace {

struct CheckingAVm : testing::Test {
  uint32_t write(std::vector<PageNo> pages) { return loop.run(vm.write(std::move(pages), kNever)); }
  uint32_t read(PageNo page) { return loop.run(vm.read(page)); }

  LinuxLoop loop;
  const HostShape shape{{}, 0};
  FakeSpace space{loop, shape.vm_pages()};
  GeneratorFigures figures;
  CheckedVm vm{loop, space.backend(), 7, shape, figures};
};

TEST_F(CheckingAVm, WrittenFreedAndRefusedPagesAreRight) {
  space.vm.set_quota_bytes(2 * kPageSize);
  EXPECT_EQ(write({1, 2, 3}), 2);
  loop.run(vm.free({2, 1}));
  EXPECT_EQ(read(1) + read(2) + read(3), 3);
  EXPECT_EQ(figures.refused, 1);
  EXPECT_EQ(figures.wrong + figures.lost, 0);
}

TEST_F(CheckingAVm, AnOldVersionAnotherPageAndZerosAreWrong) {
  write({1, 2, 3});
  const SwappedIn old = space.stored[1];
  write({1});
  space.stored[1] = old;
  space.stored[2] = space.stored[3];
  space.stored.erase(3);
  EXPECT_EQ(read(1) + read(2) + read(3), 0);
  EXPECT_EQ(figures.wrong, 3);
}

TEST_F(CheckingAVm, AFailedReadIsALostPage) {
  write({1});
  space.lost.insert(1);
  EXPECT_EQ(read(1), 0);
  EXPECT_EQ(figures.lost, 1);
}

}  // namespace
}  // namespace tierswap
