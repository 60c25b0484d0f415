// A host as the pool sees it: the shipped shard on an emulated machine, with no guests. It belongs
// to its loop. Like a daemon's shard, it lives until its process ends.
#pragma once

#include <deque>

#include "fleet/checked_vm.h"
#include "fleet/emulated_machine.h"
#include "fleet/read_probe.h"
#include "host/shard/shard.h"

namespace tierswap {

class EmulatedHost {
 public:
  EmulatedHost(LinuxLoop& loop, HostConfig config, const FleetOptions& options,
               GeneratorFigures& figures);

  // Returns when the shard serves, and has its VMs. They are empty.
  Task<Result<>> start(const RunClock& clock);
  void start_probe(const RunClock& clock);

  uint32_t id() const { return config_.id; }
  CountingNetwork& network() { return machine_.network(); }
  const HostShape& shape() const { return shape_; }
  std::deque<CheckedVm>& vms() { return vms_; }

 private:
  void open_vm(const VmBackends& backends);

  LinuxLoop& loop_;
  const HostConfig config_;
  const HostShape shape_;
  const bool has_swap_disks_;
  GeneratorFigures& figures_;
  EmulatedMachine machine_;
  std::optional<ReadProbe> probe_;
  std::unique_ptr<Shard> shard_;
  std::deque<CheckedVm> vms_;
};

}  // namespace tierswap
