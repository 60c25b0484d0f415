// The seams of one emulated host: its own keys, connections and etcd client, and NVM in memory. It
// belongs to its loop, and lives until its process ends.
#pragma once

#include "fleet/counting_network.h"
#include "fleet/memory_nvm.h"
#include "host/config/host_config.h"
#include "io/machine.h"

namespace tierswap {

class EmulatedMachine {
 public:
  EmulatedMachine(LinuxLoop& loop, uint64_t nvm_bytes);

  // It must succeed before any other call.
  Result<> open(const HostConfig& config, const RunClock& clock, GeneratorFigures& figures);

  Machine seams() { return {loop_, nvm_, *rollback_marker_, *network_, *etcd_, *signer_}; }
  CountingNetwork& network() { return *network_; }

 private:
  LinuxLoop& loop_;
  MemoryNvm nvm_;
  std::unique_ptr<RollbackMarker> rollback_marker_;
  std::unique_ptr<CountingNetwork> network_;
  std::unique_ptr<KeyValue> etcd_;
  std::unique_ptr<Signer> signer_;
};

}  // namespace tierswap
