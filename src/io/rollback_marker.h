// The seam for a note that outlives the process and its disk, but not the machine's uptime. It
// holds the disk's mark as of the last acknowledgement, which is how a restart notices an old disk.
#pragma once

#include <optional>

#include "base/ids.h"

namespace tierswap {

class RollbackMarker {
 public:
  virtual ~RollbackMarker() = default;

  // Empty on a first start and after a reboot.
  virtual std::optional<CommitCounter> read() const = 0;

  // Called at every commit, so it must not block. A crash leaves the old mark or the new one.
  virtual void write(CommitCounter counter) = 0;

  virtual void erase() = 0;
};

}  // namespace tierswap
