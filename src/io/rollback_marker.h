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

  // The counters of one incarnation that have left this machine. See registry/disk_check.h and
  // host/pool_client/counter_labels.h.
  struct Sent {
    struct Label {
      uint64_t label = 0;
      uint64_t commits = 0;  // The highest that bore it.
    };
    uint32_t incarnation = 0;
    uint64_t commits_to_registry = 0;  // The highest.
    uint64_t settled_commits = 0;      // The labels may lack a counter up to this one.
    std::array<Label, 64> labels{};
  };

  // Upper bounds on the pool pages that a host's latest catalog may leave out. A few VMs may share
  // one. See host/pool_client/catalog_publisher.h.
  struct Unlisted {
    uint32_t& of(VmId vm) { return pages[std::to_underlying(vm) % pages.size()]; }
    uint32_t of(VmId vm) const { return pages[std::to_underlying(vm) % pages.size()]; }

    bool is_known = false;  // Not until a catalog has been stored since the reboot.
    std::array<uint32_t, 251> pages{};
  };

  virtual ~RollbackMarker() = default;

  // Empty on a first start and after a reboot.
  virtual std::optional<CommitCounter> read() const = 0;

  // Called at every commit, so it must not block. A crash leaves the old value or the new.
  virtual void write(CommitCounter counter) = 0;

  virtual void erase() = 0;

  // Memory that lasts as long as the counter does. See host/store/unrecorded_changes.h.
  virtual UnrecordedSlots& unrecorded() = 0;
  virtual Sent& sent() = 0;          // Likewise.
  virtual Unlisted& unlisted() = 0;  // Likewise.
  // Likewise, for pool/witness/record_log.h. That uses it from any thread, under its own lock.
  uint64_t& last_logged_batch() { return sent().settled_commits; }
};

}  // namespace tierswap
