// Answers an operator's calls to a host, by asking its shard. It belongs to the control loop.
#pragma once

#include <map>

#include "host/daemon/guest_presets.h"
#include "host/daemon/qemu_census.h"
#include "host/daemon/recent_guests.h"
#include "host/daemon/registration.h"
#include "host/daemon/shard_thread.h"
#include "io/signal.h"

namespace tierswap {

// Whether an operator or a guest may choose this name.
Result<> check_vm_name(const std::string& name);

Result<> check_swap_rate(uint64_t rate);

// What HostControl::set_memory_cap() last set, in this daemon or an earlier one.
uint64_t saved_memory_cap(const HostConfig& config);

// When a request to the API was sent. It may have been held up, and must then not undo a change
// that its caller has made since giving it up.
struct RequestTime {
  Time ticket;  // By this host's clock. The caller had not given it up by then.
  Time arrival;
};

class HostControl {
 public:
  HostControl(LinuxLoop& loop, const HostConfig& config, Registration& registration,
              ShardThread& shard);

  Task<pb::Reply> handle(std::string caller, pb::Request request);
  // The operator's key, a scheduler's and this host's own may see and change its VMs.
  bool may_manage(const std::string& caller) const;
  Task<pb::HostStatus> status();
  Future<Result<>> check_disk() { return shard_.check_disk(); }  // Only once the host serves.
  // Adds, sets or removes a VM, for a caller that has been authorized.
  Task<Result<pb::Reply>> change(pb::Request request, std::optional<RequestTime> sent = {});
  // Unlike an operator's change, this needs no etcd.
  Task<Result<>> set_rate_at_start(pb::VmSpec vm, uint64_t swap_rate_bytes);
  const HostConfig& config() const { return config_; }
  const GuestRecords& records() const { return records_; }
  RecentGuests& recent_guests() { return recent_guests_; }
  GuestPresets& presets() { return presets_; }
  QemuCensus& census() { return census_; }
  Signal& operator_adds_vm() { return operator_adds_vm_; }
  Time now() const { return loop_.now(); }
  // Call it just before a VM is changed, or with no name the host. It fails if a change that may be
  // later has been begun.
  Result<> take_turn(const std::string& vm, std::optional<RequestTime> sent);
  // Once a drain has begun and this has returned, no VM is added.
  Task<Result<>> set_draining(bool draining);
  // Zero lifts the cap. It needs neither etcd nor the pool, and lasts until the machine reboots.
  Result<> set_memory_cap(uint64_t bytes);
  Result<> check_serving(const pb::HostStatus& now) const;

 private:
  Task<pb::Reply> map_vm(std::string name);
  Task<pb::Reply> override_start(pb::StartOverride order);
  Task<Result<pb::Reply>> change_now(pb::Request request, std::optional<RequestTime> sent);
  Task<Result<pb::Reply>> add_vm(pb::VmSpec spec, bool is_restart, pb::HostStatus now,
                                 std::optional<RequestTime> sent);
  Task<Result<pb::Reply>> remove_vm(pb::RemoveVm request, pb::HostStatus now,
                                    std::optional<RequestTime> sent);
  void note_change(const std::string& vm, std::optional<RequestTime> sent);
  Task<Result<pb::Reply>> set_vm(pb::VmLimits limits, pb::HostStatus now,
                                 std::optional<RequestTime> sent);
  Result<> check_disk_works(const pb::HostStatus& now) const;
  Result<> check_room_for_clients(const pb::HostStatus& now) const;
  Result<pb::VmStatus> locate(const pb::HostStatus& now, const std::string& name,
                              uint64_t id = 0) const;

  Loop& loop_;
  const HostConfig& config_;
  Registration& registration_;
  ShardThread& shard_;
  GuestRecords records_;
  RecentGuests recent_guests_;
  GuestPresets presets_;
  QemuCensus census_;
  // Describes the change under way. There is one at a time, so that each sees the last one's
  // result.
  std::optional<std::string> changing_;
  Signal change_ended_;
  Signal operator_adds_vm_{loop_};
  Time started_;
  std::map<std::string, Time> last_changes_;  // When each VM's arrived, if that was lately.
};

}  // namespace tierswap
