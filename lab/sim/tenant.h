// One VM through the life of a simulation: its model, its guest, and, while a daemon serves it, the
// front end between them.
#pragma once

#include "host/pager/pager.h"
#include "sim/checked_space.h"
#include "sim/disk_guest.h"
#include "sim/memory_guest.h"

namespace tierswap::sim {

class Tenant {
 public:
  Tenant(World& world, pb::VmSpec spec, GuestBehavior guest_behavior,
         AllowedFailures& allowed_failures);

  void attach(Loop& daemon, const VmBackends& vm);
  void detach() { front_.reset(); }
  // Null while no daemon serves the VM.
  SwapSpace* space() { return front_ ? &front_->space : nullptr; }

  // The machine has gone, and a memory guest with it. Only while detached.
  void forget_guest() { guest_.reset(); }
  // A memory guest exits, and a new one takes its place.
  void replace_guest();

  // Whether a memory guest could go on under this quota. A disk always can.
  bool admits_quota(uint64_t pages) const { return admits(pages, behavior.resident_pages); }
  // Does nothing unless a pager runs, and every quota that the VM may have allows the entitlement.
  void set_limits(ResidentLimits limits, bool may_reattach = true);
  // Tells the pager of a change to the resident limit or the quota.
  void apply_limits(bool may_reattach = true);

  Memory& memory() { return *guest_->memory(); }  // While it has a memory guest.
  std::shared_ptr<Memory> shared_memory() { return guest_->memory(); }  // Likewise.
  pb::GuestMemoryStatus pager_status() const {
    return front_->pager->status();
  }  // While it has one.
  // NOLINTNEXTLINE(*-optional-access)
  void expect_hot(Bytes bitmap) { front_->pager->expect_hot(std::move(bitmap)); }
  std::optional<PageNo> unreadable_page() const;  // What its pager's status names.
  // All are zero without a memory guest. The minimum is the last that a pager has stated.
  uint32_t entitled_pages() const {
    return guest_ ? std::min<uint32_t>(behavior.resident_pages, model.pages.size()) : 0;
  }
  uint32_t held_pages() const { return guest_ ? guest_->memory()->held_pages() : 0; }
  uint32_t allowed_excess() const { return guest_ ? guest_->memory()->allowed_excess() : 0; }
  uint32_t minimum_pages();
  // Its memory guest has swapped out to another disk, and rests. The VM then answers no read.
  bool awaits_other_disk() {
    return front_ && front_->pager && memory().noted_claim().swap_outs > 0 &&
           front_->space.memory_backend().cache.claim().signature == 0;
  }
  // Whether its memory guest, if it has one, is a member of the daemon's budget.
  bool is_counted() const;

  std::function<void()> audit_memory = [] {};  // See Memory::audit.
  VmModel model;
  GuestBehavior behavior;

 private:
  struct Front {
    Loop& daemon;
    CheckedSpace space;
    std::optional<DiskGuest> disk{};
    std::optional<Pager> pager{};
    bool guest_exits = false;
    Scope scope{};
  };

  bool admits(uint64_t quota_pages, uint32_t resident_pages) const;
  ResidentLimits limits() const;
  Task<> page_guests(Front& front);

  World& world_;
  std::optional<MemoryGuest> guest_;
  uint32_t stated_minimum_ = 0;
  std::unique_ptr<Front> front_;
};

}  // namespace tierswap::sim
