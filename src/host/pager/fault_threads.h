// The threads that take one guest's faults from its userfaultfd, and hand them to the pager. Each
// guest has its own, so no fault waits behind another guest's. LinuxGuestMemory owns them.
//
// There is one at first. More are started once several of the guest's threads fault, so that one
// read from the disk or the pool does not hold up the others. They wait on one epoll instance,
// which wakes only the thread that began to wait last. So faults that do not overlap are all served
// by the same thread, which can stay on the guest's core.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "attach/userfaultfd.h"
#include "host/pager/core_handoff.h"
#include "host/pager/tuning.h"
#include "io/guest_memory.h"

namespace tierswap {

class FaultThreads {
 public:
  using Pinned = std::array<CoreHandoff::Pinned, tuning::kMaxFaultThreads>;
  // Called on one of the threads, which all then end, if the guest has misused its userfaultfd.
  using OnError = std::function<void(const Error&)>;

  // `process` is the guest's folder in /proc.
  FaultThreads(const Userfaultfd& faults, const Fd& process, Pinned& pinned,
               GuestMemory::Observer& observer, OnError on_error);
  ~FaultThreads();  // Waits for the threads to end.

 private:
  struct Thread {
    CoreHandoff handoff;
    pid_t last_served = 0;
    Duration last_wait = Duration::max();
    std::thread running;
  };

  void start(size_t number);
  void close();
  Result<> run(size_t number);
  Result<bool> await_faults(Thread& thread);
  Result<> serve(size_t number, std::span<const uffd_msg> events);

  const Userfaultfd& faults_;
  GuestMemory::Observer& observer_;
  OnError on_error_;
  Fd closing_;  // An eventfd that tells the threads to end.
  Fd epoll_;
  std::atomic<bool> one_polls_ = false;
  std::vector<Thread> threads_;  // Only the one before it starts each.
};

}  // namespace tierswap
