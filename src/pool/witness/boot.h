// Decides at a pool node's start whether its disk may have gone back, and gives the node its ids as
// a witness. Only the rollback marker can show that nothing was lost. Any other start is a
// *reboot*, and draws a new boot id. One that finds the disk old or empty also draws a new disk id.
// The node's loop owns this.
//
// A reboot also takes a new incarnation from etcd, and the node then records its commit counter
// there every second. That exposes most old disks, and stops an earlier process of the same node.
// One that is cut off from etcd cannot be stopped, so a start on another machine needs an order.
// So does one that may be a clone's.
#pragma once

#include "pool/store/pool_state.h"
#include "pool/witness/pool_machine.h"
#include "registry/registry.h"

namespace tierswap {

class Boot {
 public:
  Boot(Machine machine, Journal& journal, const PoolState& state, PoolNodeId self,
       std::string address, std::string certificate, PoolMachine runs_on);

  // A start makes these three calls in order. After a reboot, each waits for etcd.
  //
  // Before the journal starts. Fails if the disk lacks a commit, and damage may be the reason.
  Task<Result<>> check_for_damage();
  // Returns whether the journal has lost commits. A gap in the record log only changes the ids.
  // Fails with `fenced` if the node may last have run on another machine, and there is no order.
  Task<Result<bool>> examine(bool has_whole_record_log);
  // Commits the incarnation and the ids, with whatever has been appended since examine().
  Task<> commit();

 private:
  Task<Result<bool>> take_incarnation();
  Task<Result<>> check_machine(pb::DiskRecord stored, bool is_disk_old);
  Task<Result<>> swap_record(pb::DiskRecord stored);
  Task<Result<>> publish();
  Task<> publish_loop();

  Machine machine_;
  Journal& journal_;
  const PoolState& state_;
  Registry registry_;
  const PoolNodeId self_;
  const std::string address_;
  const std::string certificate_;
  const PoolMachine runs_on_;
  const uint32_t start_;  // See DiskRecord.starts.
  uint32_t incarnation_ = 0;
  pb::Witness ids_;
  Scope scope_;
};

}  // namespace tierswap
