// The search for pins, beyond plain evictions.
#include <linux/mempolicy.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "attach/userfaultfd.h"
#include "base/deferred.h"
#include "host/pager/endpoint_fixture_test.h"
#include "host/pager/tuning.h"

namespace tierswap {
namespace {

class PinFinderTest : public EndpointFixture {
 protected:
  void SetUp() override {
    EndpointFixture::SetUp();
    if (::geteuid() != 0 || !PagedMemory::probe(true)) GTEST_SKIP() << "only root can find pins";
  }
};

// The pager knows a QEMU that loads a guest by the names of its process and thread.
TEST_F(PinFinderTest, AStreamedPageOfZerosStaysWhileItIsPinned) {
  std::array<char, 16> name{};
  ::prctl(PR_GET_NAME, name.data());
  const Deferred rename([&] { ::prctl(PR_SET_NAME, name.data()); });
  ::prctl(PR_SET_NAME, "qemu-test");
  guest_ = PagedMemory::attach({.socket = socket_,
                                .bytes = kPages * kPageSize,
                                .resident_bytes = kLimit * kPageSize,
                                .kernel_faults = true})
               .value();
  const Mapping source = Mapping::of(create_memfd("test", kPageSize).value(), kPageSize).value();
  const Userfaultfd gate = Userfaultfd::create({source.address(), 1}, true).value();
  auto written = std::async(std::launch::async, [&] {
    ::prctl(PR_SET_NAME, "live_migration");
    const iovec from{source.as<char>(), 1};
    const iovec to{guest_->bytes().data(), 1};
    return ::process_vm_writev(::getpid(), &from, 1, &to, 1, 0);
  });
  pollfd held_up{.fd = gate.fd(), .events = POLLIN};
  EXPECT_TRUE(eventually([&] { return ::poll(&held_up, 1, 0) == 1; }));
  std::this_thread::sleep_for(6 * tuning::kStreamIdleTime);  // For the stream to end.
  ASSERT_TRUE(gate.copy(0, Bytes(kPageSize, 7)));
  ASSERT_EQ(written.get(), 1);
  EXPECT_EQ(uint64_t{word(0)}, 7);
}

TEST_F(PinFinderTest, EvictedPagesStayBoundToTheirNode) {
  attach();
  const unsigned long first_node = 1;
  char* ram = guest_->bytes().data();
  if (::syscall(SYS_mbind, ram, kPages * kPageSize, long{MPOL_BIND}, &first_node, 2L, 0) != 0)
    GTEST_SKIP() << "memory cannot be bound to node 0";
  fill({0, kPages}, 100);
  push_out_all_below(1);
  for (PageNo page = 0; page < kPages; ++page) {
    int policy = -1;
    ::syscall(SYS_get_mempolicy, &policy, nullptr, 0L, ram + page * kPageSize, long{MPOL_F_ADDR});
    ASSERT_EQ(policy, MPOL_BIND) << "page " << page;
  }
}

}  // namespace
}  // namespace tierswap
