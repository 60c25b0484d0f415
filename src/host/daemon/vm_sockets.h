// The front ends of one shard's VMs: each VM's NBD export and its memory endpoint.
// It belongs to the shard's loop.
//
// Clients reconnect by path for as long as they live. So a VM's files are named after its random
// id, never after its name, and a client of a removed VM cannot reach a later one.
#pragma once

#include <map>

#include "format/messages.pb.h"
#include "host/config/host_config.h"
#include "host/daemon/hypervisor_group.h"
#include "host/nbd/nbd_export.h"
#include "host/pager/memory_endpoint.h"

namespace tierswap {

pb::VmSockets socket_paths(const std::filesystem::path& folder, const pb::VmSpec& vm);

// A guest shows that it lives only by its files in the socket folder, so in any other folder it
// would pass for one that has exited. A note in the data folder and one beside the config name the
// last socket folder, and the check fails if that was another one, and a VM there is still in use.
Result<> check_socket_folder(const HostConfig& config, const std::filesystem::path& config_file);
// Call it once the disk has been accepted.
void note_socket_folder(const HostConfig& config, const std::filesystem::path& config_file);

// Whether a VM's disk would admit this process as its hypervisor now. Any thread may call it.
Result<> check_may_hold_disk(const pb::VmSockets& paths, const ClientProcess& process,
                             bool has_pages);

bool has_disk_client(const pb::VmSockets& paths);  // Any thread may call it.

// The process that has last attached RAM to a VM. Any thread may call it.
std::optional<ClientProcess> memory_guest_of(const pb::VmSockets& paths);

// The size of the RAM that this process has attached to a VM, or zero. Any thread may call it.
uint64_t ram_bytes_attached(const pb::VmSockets& paths, const ClientProcess& process);

class VmSockets {
 public:
  // The most that one VM's clients can make the daemon hold.
  static constexpr uint64_t kMaxRequestBytes = NbdExport::kMaxRequestBytes;
  static constexpr uint64_t kMaxDescriptors =
      NbdExport::kMaxDescriptors + MemoryEndpoint::kMaxDescriptors;

  VmSockets(LinuxLoop& loop, const HostConfig& config, HypervisorGroup guests)
      : loop_(loop), config_(config), guests_(guests) {}

  // QEMU sleeps for a second when its disk refuses a connection. So a daemon that replaces another
  // keeps that one's listening sockets, by their paths, until it has opened its VMs.
  void set_former_listeners(std::map<std::string, Fd> listeners) {
    former_listeners_ = std::move(listeners);
  }

  void open(const VmBackends& vm);
  // Hangs up on the VM's clients, stops its guest and removes its files. May be repeated.
  void close(const std::string& vm);
  // It does the same as it starts, but the loop runs on while the VM's threads wait for the drive.
  Task<> close_without_blocking(std::string vm);
  // Removes what VMs that are no longer open have left behind. Call it once all are open.
  void remove_stale_files(OwnerId owner) const;
  bool has_arrivals() const;  // Whether a guest is on its way into a VM that it uses already.
  // Fails the migration of each guest that is on its way here. Call it once pages are lost.
  Result<> turn_away_arrivals(OwnerId owner) const;

  // Fails if the VM is not open, or with the reason why its sockets could not be made.
  Result<> check_open(const std::string& vm) const;
  // Describes what uses the VM, for an error message. Empty if nothing does.
  std::optional<std::string> user_of(const std::string& vm) const;
  // Whether the VM has no sockets, or a memory guest that has yet to attach again.
  bool is_cut_off(const std::string& vm) const;
  bool has_paused_guest(const std::string& opened_vm) const {
    return vms_.at(opened_vm).front_ends->disk->has_paused_guest();
  }

  const pb::VmSockets& paths(const std::string& opened_vm) { return vms_.at(opened_vm).paths; }
  MemoryEndpoint& memory(const std::string& opened_vm) {
    return *vms_.at(opened_vm).front_ends->memory;
  }

 private:
  struct FrontEnds {
    std::unique_ptr<VmMode> mode;
    std::unique_ptr<NbdExport> disk;
    std::unique_ptr<MemoryEndpoint> memory;
  };
  struct Entry {
    pb::VmSockets paths;
    Result<FrontEnds> front_ends;
  };

  Result<FrontEnds> open_front_ends(const VmBackends& vm, const pb::VmSockets& paths);
  void begin_closing(const std::string& vm);
  bool try_finish_closing(const std::string& vm);

  LinuxLoop& loop_;
  const HostConfig& config_;
  HypervisorGroup guests_;
  nbd::BorrowedBytes borrowed_ = 0;
  std::map<std::string, Fd> former_listeners_;
  std::map<std::string, Entry> vms_;
  std::map<std::string, FrontEnds> closing_;
};

}  // namespace tierswap
