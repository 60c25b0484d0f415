// The interface to the rollback marker: a commit counter that is kept outside the disk. It survives
// a restart of the process, but not a reboot. The journal writes it before it acknowledges a
// commit, so a restart can tell that the disk has lost commits. Only the node's loop calls it.
#pragma once

#include <array>
#include <optional>
#include <utility>

#include "base/ids.h"

namespace tierswap {

class RollbackMarker {
 public:
  // Pages whose latest change no other node has heard of. A slot with no pages is free.
  struct Unrecorded {
    VmId vm{};
    PageRange pages;
  };
  using UnrecordedSlots = std::array<Unrecorded, 255>;

  virtual ~RollbackMarker() = default;

  // Empty on a first start and after a reboot.
  virtual std::optional<CommitCounter> read() const = 0;

  // Called at every commit, so it must not block. A crash leaves the old value or the new.
  virtual void write(CommitCounter counter) = 0;

  virtual void erase() = 0;

  // Memory that lasts as long as the counter does. See host/store/unrecorded_changes.h.
  virtual UnrecordedSlots& unrecorded() = 0;
  // Likewise, for pool/witness/record_log.h. That uses it from any thread, under its own lock.
  virtual uint64_t& last_logged_batch() = 0;
};

}  // namespace tierswap
