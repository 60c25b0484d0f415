// Memory of this process that a host daemon pages. The owner only loads, stores and frees, from any
// thread. A background thread attaches again whenever the daemon restarts; meanwhile
// faults and frees wait. A forked child does not inherit the memory.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "attach/memfd.h"
#include "base/ids.h"
#include "base/result.h"

namespace tierswap {

class PagedMemory {
 public:
  struct Options {
    std::string socket;  // The VM's memory socket.
    uint64_t bytes = 0;
    uint64_t resident_bytes = 0;
    // Lets system calls touch the memory too, as a hypervisor's do. This needs privilege.
    bool kernel_faults = false;
    void* address = nullptr;  // If given, the memory replaces whatever is mapped there.
    // Called once, on another thread, when the guest cannot go on (`lost` for a lost page). Faults
    // are never served again, so it should end the process. The default prints why and exits.
    std::function<void(const Error&)> on_stop;
    bool waits_for_daemon = false;  // Instead of failing while the VM's daemon is down.
  };

  // Whether this process may use userfaultfd, and if not, what to change.
  static Result<> probe(bool kernel_faults = false);

  // Returns once the daemon has admitted the guest. All pages read as zeros. Fails with
  // `unreachable` if no daemon answers, and with `conflict` if the VM has a guest already.
  static Result<std::unique_ptr<PagedMemory>> attach(Options options);

  // The daemon frees its pages. Its addresses stay reserved, and must not be given to attach().
  ~PagedMemory();

  std::span<char> bytes() const { return bytes_; }

  // The pages read as zeros afterwards. One call for a range costs little more than for one page.
  void free(PageRange pages);

  // What the kernel says the memory holds now. One cheap system call.
  uint64_t resident_bytes() const;
  // The offset of the first present page from that one on. It is the size if there is none.
  uint64_t next_present_byte(uint64_t offset) const;
  // It is true before the kernel fills its first hole, as it does once the guest is unpaged.
  bool is_released() const;
  Result<Mapping> map_notes() const;  // They are the daemon's to change.
  // For measurements: maps the page that has the FaultStamps, at attach::kFaultStampsOffset.
  Result<Mapping> map_fault_stamps() const;

 private:
  struct Parts;
  explicit PagedMemory(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
  std::span<char> bytes_;
};

}  // namespace tierswap
