#include "attach/ram_lease.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <condition_variable>

#include "attach/quiet_thread.h"
#include "attach/tuning.h"

namespace tierswap {
namespace {

void watch(const Fd& memory, const Userfaultfd& faults, const std::stop_token& ended) {
  std::mutex unshared;
  std::unique_lock lock(unshared);
  std::condition_variable_any pause;
  while (has_lease(memory) || !end_lease(memory, faults)) {
    if (pause.wait_for(lock, ended, tuning::kLeaseCheckInterval,
                       [&] { return ended.stop_requested(); }))
      return;
  }
}

}  // namespace

Fd make_leasable(Fd memfd) {
  Fd again(::open(fmt::format("/proc/self/fd/{}", memfd.get()).c_str(), O_RDWR | O_CLOEXEC));
  return again ? std::move(again) : std::move(memfd);
}

bool has_lease(const Fd& memory) { return ::fcntl(memory.get(), F_GETLEASE) == F_WRLCK; }

bool end_lease(const Fd& memory, const Userfaultfd& faults) {
  if (!faults.add_minor_faults()) return false;
  ::fcntl(memory.get(), F_SETLEASE, F_UNLCK);
  return true;
}

// The hypervisor must get no signal. Until the owner is cleared, it is one that is ignored.
RamLease::RamLease(const Fd& memory, const Userfaultfd& faults) : memory_(memory) {
  ::fcntl(memory.get(), F_SETSIG, SIGURG);
  if (::fcntl(memory.get(), F_SETLEASE, F_WRLCK) != 0) return;
  ::fcntl(memory.get(), F_SETOWN, 0);
  Result<std::jthread> started = start_quiet_thread(
      [&memory, &faults](const std::stop_token& ended) { watch(memory, faults, ended); });
  if (started) {
    watcher_ = std::move(*started);
  } else {
    ::fcntl(memory.get(), F_SETLEASE, F_UNLCK);
  }
}

RamLease::~RamLease() {
  watcher_ = {};
  ::fcntl(memory_.get(), F_SETLEASE, F_UNLCK);
}

}  // namespace tierswap
