// Owns the real NVM file, rollback marker, TLS network and etcd client of one host or pool
// node, and presents them as a Machine (io/machine.h). The simulator supplies its own in their
// place. Only the thread of the loop that it was opened on may use it.
#pragma once

#include "daemon/config.h"
#include "io/machine.h"

namespace tierswap {

// Hosts and pool nodes name their files alike, so that each finds and refuses the other's.
std::filesystem::path nvm_path(const StorageConfig& config);

// Whether the node has opened its NVM since the machine booted, as the runtime folder shows.
bool has_run_since_boot(const StorageConfig& config);

// Made of /etc/machine-id, the host name and the path of the runtime folder. Machines that were
// cloned from one image may agree in all three.
MachineId this_machine(const StorageConfig& config);

// Made of the kernel's boot id and the id of the runtime folder's file system, which tells
// containers apart. Two daemons that agree in both ids cannot run together, since the lock in that
// folder excludes the second.
Result<BootId> this_boot(const StorageConfig& config);

class RealMachine {
 public:
  // It blocks while it creates a new NVM file, or extends one.
  static Result<RealMachine> open(LinuxLoop& loop, const StorageConfig& config,
                                  const std::string& node_name, size_t io_threads,
                                  bool is_nvm_in_use = false);

  Machine machine() const {
    return {*loop_, *nvm_, *rollback_marker_, *network_, *etcd_, *signer_};
  }

 private:
  LinuxLoop* loop_ = nullptr;
  std::unique_ptr<Nvm> nvm_;
  std::unique_ptr<RollbackMarker> rollback_marker_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<KeyValue> etcd_;
  std::unique_ptr<Signer> signer_;
  std::unique_ptr<Scope> restore_watch_ = std::make_unique<Scope>();
};

}  // namespace tierswap
