// The thread that takes one guest's faults from its userfaultfd, and hands them to the pager. Each
// guest has its own, so no fault waits behind another guest's. Nor does one wait for
// another's read, since the thread takes new faults meanwhile. LinuxGuestMemory owns it.
#pragma once

#include <poll.h>

#include <atomic>
#include <functional>
#include <thread>

#include "attach/userfaultfd.h"
#include "host/pager/core_handoff.h"
#include "host/pager/remapper.h"
#include "io/guest_memory.h"

namespace tierswap {

class FaultThread {
 public:
  // Called on the thread, which then ends, if the guest has misused its userfaultfd.
  using OnError = std::function<void(const Error&)>;

  // Throws std::system_error at a limit on threads or on open files.
  FaultThread(const Userfaultfd& faults, Remapper& remapper, CoreHandoff handoff,
              GuestMemory::Observer& observer, OnError on_error);
  ~FaultThread();  // Waits for the thread to end.

  // Tells the thread to end, and returns whether it has.
  bool try_stop();

 private:
  using Waits = std::array<pollfd, 2>;

  Result<> run(const std::stop_token& closed);
  void await(Waits& waits);
  Result<> serve();
  std::optional<Fault> fault_for_pager(const uffd_msg& event, PageNo page);

  const Userfaultfd& faults_;
  Remapper& remapper_;
  CoreHandoff handoff_;
  GuestMemory::Observer& observer_;
  Duration last_wait_ = Duration::max();
  Fd closing_;  // An eventfd that tells the thread to end.
  std::atomic<bool> has_ended_ = false;
  std::jthread thread_;
};

}  // namespace tierswap
