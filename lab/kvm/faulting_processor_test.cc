// A fault that KVM has left to a worker of the kernel is traced to its virtual processor's core.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <latch>
#include <thread>

#include "attach/memfd.h"
#include "attach/userfaultfd.h"
#include "base/limits.h"
#include "host/pager/faulting_threads.h"
#include "kvm/virtual_cpu.h"

namespace tierswap {
namespace {

TEST(FaultingProcessor, AWorkersFaultIsTracedToItsProcessorsCore) {
  constexpr uint32_t kProcessors = 3;
  constexpr uint32_t kFaultsEach = 8;
  constexpr uint32_t kPages = kProcessors * kFaultsEach;
  if (const Result<> usable = VirtualCpu::probe(); !usable) GTEST_SKIP() << usable.error().message;
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  if (std::cmp_less(CPU_COUNT(&allowed), kProcessors)) GTEST_SKIP() << "it takes three cores";
  const Fd file = create_memfd("ram", kPages * kPageSize).value();
  const Mapping ram = Mapping::of(file, kPages * kPageSize).value();
  const Result<Userfaultfd> faults = Userfaultfd::create({ram.address(), kPages}, true);
  if (!faults) GTEST_SKIP() << faults.error().message;
  const Fd process(::open("/proc/self", O_PATH | O_DIRECTORY | O_CLOEXEC));

  // Each processor has a core, and they take their faults one after another.
  std::array<FaultingThreads::Place, kProcessors> places;
  std::latch ready(kProcessors);
  std::atomic<uint32_t> turn = 0;
  const auto await_turn = [&](uint32_t wanted) {
    for (uint32_t seen = turn; seen < wanted; seen = turn) turn.wait(seen);
  };
  const auto run = [&](uint32_t number, int core) {
    cpu_set_t there{};
    CPU_SET(core, &there);
    ::sched_setaffinity(0, sizeof there, &there);
    places[number] = {core};
    const auto processor = VirtualCpu::create(ram.bytes()).value();
    ready.arrive_and_wait();
    await_turn(number);
    for (PageNo page = 0; page < kFaultsEach; ++page)
      processor->load(number * kFaultsEach + page, false).value();
    ++turn;
    turn.notify_all();
    await_turn(kProcessors);
  };
  std::vector<std::jthread> processors;
  for (int core = 0; processors.size() < kProcessors; ++core) {
    if (CPU_ISSET(core, &allowed)) processors.emplace_back(run, processors.size(), core);
  }
  ready.wait();

  FaultingThreads threads(process);
  std::array<FaultingThreads::Place, kProcessors> found;
  for (uint32_t served = 0; served < kPages;) {
    pollfd readable{faults->fd(), POLLIN, 0};
    ::poll(&readable, 1, -1);
    std::array<uffd_msg, 1> events{};
    if (faults->read(events).value().empty()) continue;
    const auto thread = static_cast<pid_t>(events[0].arg.pagefault.feat.ptid);
    found[served / kFaultsEach] = threads.locate(thread, std::chrono::steady_clock::now());
    faults->copy(served++, Bytes(kPageSize, '\0')).value();
  }
  for (uint32_t number = 0; number < kProcessors; ++number) {
    EXPECT_EQ(found[number].core, places[number].core);
  }
}

}  // namespace
}  // namespace tierswap
