// The Unix socket at which one VM's memory guest attaches, and that guest's pager. It belongs to
// the loop of the VM's shard. DiskClients says who may attach, and guest_terms.h with which limits.
//
// Epochs cannot fence a guest's memory: open an endpoint only while holding the host's lock, which
// proves that every earlier daemon has exited.
#pragma once

#include <memory>
#include <string>

#include "attach/protocol.h"
#include "format/messages.pb.h"
#include "host/pager/pager.h"
#include "host/pager/tuning.h"
#include "host/swap/backend.h"
#include "host/swap/vm_mode.h"

namespace tierswap {

class LinuxLoop;

// A libvirt domain keeps this name from one of its VMs to the next, on any host.
inline std::string guest_name_of(const std::string& vm) {
  return vm.substr(0, vm.find(kTransientMark));
}

// For a guest of so many pages. It fails if the limits would conflict.
Result<ResidentLimits> changed_limits(ResidentLimits limits, const pb::VmLimits& changes,
                                      uint32_t pages);

// Whether a guest is to be unpaged after these changes. New limits call an earlier order off.
bool unpages_after(const pb::VmLimits& changes, bool unpages_now);

class MemoryEndpoint {
 public:
  // Connections at a time, the guest's included. Further ones wait in the kernel's queue.
  static constexpr size_t kMaxConnections = 8;
  // Each connection's socket and the descriptors that it passes, the listener and the lock file,
  // and the guest's pidfd, pipes and files in /proc with the fault thread's eventfd.
  static constexpr size_t kMaxDescriptors =
      kMaxConnections * (1 + attach::kMaxDescriptors) + 2 + tuning::kMaxFollowedThreads + 9;

  // Replaces a socket left at `path`, and keeps `path`.lock and `path`.versions beside it. With
  // `shields`, the OOM killer takes its guests last.
  static Result<std::unique_ptr<MemoryEndpoint>> open(LinuxLoop& loop, MemoryBackend backend,
                                                      VmMode& mode, const std::string& path,
                                                      bool shields = false);

  // Leaves no task behind. An attached guest keeps its pages, and waits for the next endpoint.
  virtual ~MemoryEndpoint() = default;
  virtual bool try_stop() = 0;  // As in Pager.

  // Call it before another VM is opened. If the guest has let go of this memory, the pager keeps
  // off its addresses from then on, since the guest may map that VM's memory there.
  virtual void check_for_departure() = 0;

  // Tells the guest to stop rather than wait for another endpoint, as when its VM is removed.
  virtual void stop_guest(std::string reason) = 0;

  // Runs `set_quota`, and then holds the guest to the new limits, unless it could not work within
  // them. `changes` always has a quota. No guest can attach meanwhile. The endpoint must outlive
  // the task. With `unpage`, the guest then gets its pages back, and leaves the VM as if it had
  // ended. Until then the order outlives the daemon, and the guest's own limits are kept for it.
  virtual Task<Result<>> set_limits(pb::VmLimits changes, Task<Result<>> set_quota) = 0;

  // Also true of a guest that is about to attach, or to attach again.
  virtual bool has_guest() const = 0;
  virtual bool awaits_guest() const = 0;  // Only true of such a one.

  // Zero, empty and false while no guest is attached.
  virtual uint64_t resident_limit_bytes() const = 0;  // Its entitlement.
  virtual pb::GuestMemoryStatus status() const = 0;
  virtual bool is_resident(PageNo page) const = 0;
  virtual Task<Bytes> hot_pages(uint32_t count) = 0;  // See hot_pages.h.
};

}  // namespace tierswap
