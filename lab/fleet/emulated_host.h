// A host as the pool sees it: the shipped shard, with its own keys, connections and etcd client, on
// NVM in memory, and with no guests. It belongs to its loop. Like a daemon's shard, it lives until
// its process ends.
#pragma once

#include <deque>

#include "fleet/checked_vm.h"
#include "fleet/counting_network.h"
#include "fleet/memory_nvm.h"
#include "fleet/read_probe.h"
#include "host/config/host_config.h"
#include "host/shard/shard.h"

namespace tierswap {

class EmulatedHost {
 public:
  EmulatedHost(LinuxLoop& loop, HostConfig config, const FleetOptions& options,
               GeneratorFigures& figures);

  // Returns when the shard serves, and has its VMs. They are empty.
  Task<Result<>> start(const RunClock& clock);
  void start_probe(const RunClock& clock);

  const HostShape& shape() const { return shape_; }
  std::deque<CheckedVm>& vms() { return vms_; }

 private:
  Result<> open_machine(const RunClock& clock);
  void open_vm(const VmBackends& backends);

  LinuxLoop& loop_;
  const HostConfig config_;
  const HostShape shape_;
  const bool has_swap_disks_;
  GeneratorFigures& figures_;
  MemoryNvm nvm_;
  std::unique_ptr<RollbackMarker> rollback_marker_;
  std::unique_ptr<CountingNetwork> network_;
  std::optional<ReadProbe> probe_;
  std::unique_ptr<KeyValue> etcd_;
  std::unique_ptr<Signer> signer_;
  std::unique_ptr<Shard> shard_;
  std::deque<CheckedVm> vms_;
};

}  // namespace tierswap
