// Answers the processes of this machine that are about to start a guest; see launch/protocol.h.
// It belongs to the control loop.
#pragma once

#include "attach/copy_guard.h"
#include "host/daemon/guest_settings.h"
#include "host/daemon/handover.h"
#include "host/daemon/transient_vms.h"
#include "host/daemon/unpaged_demand.h"
#include "io/linux/unix_listener.h"
#include "launch/protocol.h"

namespace tierswap {

// Also lets the group into the folder.
Result<std::unique_ptr<UnixListener>> listen_for_launches(LinuxLoop& loop,
                                                          const std::filesystem::path& folder,
                                                          const HypervisorGroup& guests);

class LaunchServer {
 public:
  LaunchServer(LinuxLoop& loop, Network& network, KeyValue& etcd, const HostConfig& config,
               HostControl& control, HypervisorGroup guests,
               std::unique_ptr<UnixListener> listener);

 private:
  // A start of paged RAM.
  struct RamStart {
    launch::Request request;
    ClientProcess launcher;
    std::optional<GuestParts> last;  // Of the guest's last QEMU on this host.
    TransientVms::Arrival arrival = TransientVms::Arrival::start;
    bool source_never_switches = false;
    pb::GuestRecord record{};  // For the VM that has the guest's name.
  };

  Task<> serve_clients();
  Task<Result<launch::Request>> receive(const Fd& socket);
  Task<Result<launch::Vm>> answer(const Fd& socket);
  Task<Result<launch::Vm>> provide_ram(launch::Request request, ClientProcess launcher,
                                       SourceSearch& source);
  Task<Result<std::optional<std::string>>> why_unpaged(launch::Request request,
                                                       SourceSearch& source);
  Task<bool> meets_condition(launch::Request request, ClientProcess launcher, SourceSearch& source);
  Task<Result<RamStart>> plan(launch::Request request, ClientProcess launcher, pb::VmSpec own,
                              SourceSearch& source);
  Task<Result<launch::Vm>> provide_own_vm(RamStart start, pb::VmStatus vm, SourceSearch& source);
  Task<Result<launch::Vm>> prepare(RamStart start, pb::VmStatus vm, SourceSearch& source);
  Task<Result<launch::Vm>> provide_disk(launch::Request request, ClientProcess launcher,
                                        SourceSearch& source);
  Task<Result<launch::Vm>> provide_plugged_ram(launch::Request request, ClientProcess hypervisor);
  Task<Result<launch::Vm>> make_room(uint64_t ram_bytes, ClientProcess launcher);
  Task<Result<launch::Vm>> note_own_disk(launch::Request request, ClientProcess launcher);
  Task<Result<std::optional<pb::GuestRecord>>> record_of(std::string guest,
                                                         ClientProcess hypervisor);
  pb::GuestTerms terms_for(const RamStart& start, const std::optional<GuestParts>& replaced) const;
  Result<> add_guard(const std::string& socket, attach::CopyState state) const;
  Task<Result<pb::VmStatus>> find(std::string name);

  LinuxLoop& loop_;
  Network& network_;
  KeyValue& etcd_;
  const HostConfig& config_;
  HostControl& control_;
  HypervisorGroup guests_;
  KnownHosts hosts_;
  TransientVms transient_vms_;
  GuestSettings settings_;
  std::optional<UnpagedDemand> unpaged_;  // Only a host that lends the machine's memory has one.
  std::unique_ptr<UnixListener> listener_;
  Scope tasks_;
};

}  // namespace tierswap
