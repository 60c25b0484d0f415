// The two ways in to each VM of one shard. It belongs to the shard's loop.
//
// Clients reconnect by path for as long as they live. So a VM's files are named after its random
// id, never after its name, and a client of a removed VM cannot reach a later one.
#pragma once

#include <map>

#include "format/messages.pb.h"
#include "host/config/host_config.h"
#include "host/nbd/nbd_export.h"
#include "host/pager/memory_endpoint.h"

namespace tierswap {

pb::VmSockets socket_paths(const std::filesystem::path& folder, const pb::VmSpec& vm);

class VmSockets {
 public:
  // The most that one VM's clients can make the daemon hold.
  static constexpr uint64_t kMostRequestBytes = NbdExport::kMostBytes;
  static constexpr uint64_t kMostDescriptors =
      NbdExport::kMostDescriptors + MemoryEndpoint::kMostDescriptors;

  VmSockets(LinuxLoop& loop, const HostConfig& config, nbd::Borrowed& borrowed)
      : loop_(loop), config_(config), borrowed_(borrowed) {}

  void open(const VmBackends& vm);
  // Hangs up on the VM's clients, stops its memory guest and removes its files. May be repeated.
  void close(const std::string& vm);
  // Removes what VMs that are no longer open have left behind. Call it once all are open.
  void remove_stale_files(OwnerId owner) const;

  // Whether opening the VM's sockets went well.
  Result<> outcome(const std::string& vm) const;
  // What uses the VM, in words for an operator. Empty if nothing does.
  std::optional<std::string> user_of(const std::string& vm) const;

  const pb::VmSockets& paths(const std::string& opened_vm) { return vms_.at(opened_vm).paths; }
  MemoryEndpoint& memory(const std::string& opened_vm) { return *vms_.at(opened_vm).pair->memory; }

 private:
  struct Pair {
    std::unique_ptr<VmMode> mode;
    std::unique_ptr<NbdExport> disk;
    std::unique_ptr<MemoryEndpoint> memory;
  };
  struct Entry {
    pb::VmSockets paths;
    Result<Pair> pair;
  };

  Result<Pair> open_pair(const VmBackends& vm, const pb::VmSockets& paths);

  LinuxLoop& loop_;
  const HostConfig& config_;
  nbd::Borrowed& borrowed_;
  std::map<std::string, Entry> vms_;
};

}  // namespace tierswap
