// A store that reaches a guest's RAM through a pinned page, and not through its mapping.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "base/deferred.h"
#include "host/pager/endpoint_fixture_test.h"

namespace tierswap {
namespace {

using PinnedStore = EndpointFixture;

// The call pins its target and then reads its source, where a userfaultfd holds it up.
TEST_F(PinnedStore, OutlastsAnEviction) {
  attach();
  word(0) = 1;
  void* source = ::mmap(nullptr, kPageSize, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const Deferred unmap([&] { ::munmap(source, kPageSize); });
  std::future<ssize_t> written;
  {
    const Fd gate(static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC)));
    if (!gate) GTEST_SKIP() << "holding up the kernel needs CAP_SYS_PTRACE";
    uffdio_api api{.api = UFFD_API};
    uffdio_register range{.range = {reinterpret_cast<uintptr_t>(source), kPageSize},
                          .mode = UFFDIO_REGISTER_MODE_MISSING};
    ASSERT_EQ(::ioctl(gate.get(), UFFDIO_API, &api), 0);
    ASSERT_EQ(::ioctl(gate.get(), UFFDIO_REGISTER, &range), 0);
    written = std::async(std::launch::async, [&] {
      const iovec from{source, sizeof(uint64_t)};
      const iovec to{const_cast<uint64_t*>(&word(0)), sizeof(uint64_t)};
      return ::process_vm_writev(::getpid(), &from, 1, &to, 1, 0);
    });
    uffd_msg fault{};
    ASSERT_GT(::read(gate.get(), &fault, sizeof fault), 0);
    // Without its pin, the page would leave within a few laps.
    for (int lap = 0; lap < 30 && in_daemon([&] { return endpoint_->is_resident(0); }); ++lap)
      fill({1, kPages - 1}, 9000);
  }
  ASSERT_EQ(written.get(), ssize_t{sizeof(uint64_t)});
  EXPECT_EQ(uint64_t{word(0)}, 0) << "the store is lost";
  push_out_all_below(1);
  EXPECT_EQ(uint64_t{word(0)}, 0) << "the store is lost at the next eviction";
}

// Each call pins its pages one by one, and waits for the absent ones while the others are victims.
TEST_F(PinnedStore, RacesWithEvictions) {
  if (!PagedMemory::probe(true)) GTEST_SKIP() << "the kernel's faults need CAP_SYS_PTRACE";
  guest_ = PagedMemory::attach({.socket = socket_,
                                .bytes = kPages * kPageSize,
                                .resident_bytes = kLimit * kPageSize,
                                .kernel_faults = true})
               .value();
  constexpr uint32_t kPagesPerCall = kLimit / 2;
  const std::jthread guest([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) fill({kPages / 2, kPages / 2}, 9000);
  });
  for (uint64_t call = 1; call <= 200; ++call) {
    std::vector<uint64_t> words(kPagesPerCall * kPageSize / sizeof call, call);
    const PageNo first = call % 4 * kPagesPerCall;
    const iovec from{words.data(), kPagesPerCall * kPageSize};
    const iovec to{&guest_->bytes()[first * kPageSize], from.iov_len};
    ASSERT_EQ(::process_vm_writev(::getpid(), &from, 1, &to, 1, 0), from.iov_len);
    for (PageNo page = first; page < first + kPagesPerCall; ++page)
      ASSERT_EQ(uint64_t{word(page)}, call) << "the store to page " << page << " is lost";
  }
}

}  // namespace
}  // namespace tierswap
