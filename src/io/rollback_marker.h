// The seam for a note that outlives the process and its disk, but not the machine's uptime. It
// holds the disk's mark as of the last acknowledgement, which is how a restart notices an old disk.
#pragma once

#include <optional>

#include "base/ids.h"

namespace tierswap {

class Witness {
 public:
  virtual ~Witness() = default;

  // Empty on a first start and after a reboot.
  virtual std::optional<DiskMark> read() const = 0;

  // Called at every commit, so it must not block. A crash leaves the old mark or the new one.
  virtual void write(DiskMark mark) = 0;

  virtual void erase() = 0;
};

}  // namespace tierswap
