// A pool node's roll call after a restore of etcd (registry/era.h). The node's loop owns this.
//
// etcd may have forgotten that this node has drained, or that another daemon has replaced it. Some
// peer then knows, and refuses it. So until every peer has answered, etcd alone is no third record
// (third_record.h), and no catalog can count without the nodes that know better. The record that
// notes the roll call also gives etcd back this node's term and hand-overs, so hosts wait for it.
#pragma once

#include "pool/recovery/catch_up.h"
#include "registry/disk_check.h"

namespace tierswap {

class PoolRollCall {
 public:
  PoolRollCall(Loop& loop, const PoolState& state, Membership& membership, Peers& peers,
               const Witnesses& witnesses, const CatchUp& catch_up, DiskCheck& disk_check)
      : loop_(loop),
        state_(state),
        membership_(membership),
        peers_(peers),
        witnesses_(witnesses),
        catch_up_(catch_up),
        disk_check_(disk_check) {}

  void start() { scope_.spawn(run()); }
  const std::string& waiting_for() const { return waiting_for_; }  // Empty if none is owed.

 private:
  Task<> run();
  Task<std::string> try_to_finish(pb::Era era);
  Task<bool> hear(PoolNodeId peer);

  Loop& loop_;
  const PoolState& state_;
  Membership& membership_;
  Peers& peers_;
  const Witnesses& witnesses_;
  const CatchUp& catch_up_;
  DiskCheck& disk_check_;
  std::map<PoolNodeId, uint64_t> heard_after_;  // The restore since which each has answered.
  std::string waiting_for_;
  Scope scope_;
};

}  // namespace tierswap
