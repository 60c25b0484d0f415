// The thread that takes one guest's faults from its userfaultfd, and hands them to the pager. Each
// guest has its own, so no fault waits behind another guest's. LinuxGuestMemory owns it.
#pragma once

#include <poll.h>

#include <functional>
#include <mutex>
#include <thread>

#include "attach/userfaultfd.h"
#include "host/pager/core_handoff.h"
#include "io/guest_memory.h"

namespace tierswap {

class FaultThread {
 public:
  // Called on the thread, which then ends, if the guest has misused its userfaultfd.
  using OnError = std::function<void(const Error&)>;

  // Throws std::system_error at a limit on threads or on open files.
  FaultThread(const Userfaultfd& faults, CoreHandoff handoff, GuestMemory::Observer& observer,
              OnError on_error);
  ~FaultThread();  // Waits for the thread to end.

 private:
  using Waits = std::array<pollfd, 2>;

  Result<> run(CoreHandoff& handoff_, int number);
  void await(CoreHandoff& handoff_, Waits& waits);
  Result<> serve(CoreHandoff& handoff_, std::span<const uffd_msg> events);

  const Userfaultfd& faults_;
  CoreHandoff first_;
  CoreHandoff second_ = first_.twin();
  CoreHandoff::Relay relay_;
  std::mutex serving_;
  GuestMemory::Observer& observer_;
  Duration last_wait_ = Duration::max();
  Fd closing_;  // An eventfd that tells the thread to end.
  std::jthread thread_;
  std::jthread twin_{[this] { std::ignore = run(second_, 1); }};
};

}  // namespace tierswap
