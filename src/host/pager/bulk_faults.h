// Tells the faults with which QEMU copies its guest's memory from those of the guest itself. Only
// that guest's fault thread uses it. A mistake costs time, and never affects what a page holds.
//
// Migrations and dumps have threads of their own, known by their names. QEMU's main thread loads
// guests and writes snapshots, but also serves devices, so its faults count only while they ascend.
#pragma once

#include <map>

#include "io/guest_memory.h"
#include "io/linux/fd.h"

namespace tierswap {

class BulkFaults {
 public:
  // `process` is the guest's folder in /proc.
  explicit BulkFaults(const Fd& process);

  bool includes(const Fault& next);

 private:
  bool is_copier(pid_t thread) const;

  const Fd& process_;
  // Faults name threads as the guest's own PID namespace does. Zero unless the guest is QEMU.
  pid_t main_thread_ = 0;
  bool has_own_namespace_ = false;
  std::map<pid_t, bool> known_;
  Time forget_at_;  // Since ids are reused.
  PageNo last_of_main_ = 0;
  uint32_t ascending_ = 0;
};

}  // namespace tierswap
