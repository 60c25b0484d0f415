// The roll call of a shard that serves (registry/era.h). It belongs to the shard's loop.
//
// etcd may have forgotten a successor of this daemon, which then has fenced a majority of the pool.
// So in any new era, etcd alone records nothing until a majority has accepted this daemon's epoch.
//
// After a restore the shard hears every pool node instead, once each has had its own roll call. It
// then writes again all that etcd may have forgotten of it, and notes the restore on its disk. From
// then on only a disk without that note is still in doubt.
//
// A host without a pool has nobody to hear. After a restore it waits for an operator's order.
#pragma once

#include "host/pool_client/progress_recorder.h"
#include "registry/disk_check.h"

namespace tierswap {

class HostRollCall {
 public:
  struct Host {
    std::function<bool()> is_confirmed;  // etcd and a majority of the pool found its disk current.
    std::function<bool()> has_pool;
    // Makes up for what that restore has taken. Returns what it still waits for, if anything.
    std::function<Task<std::string>(uint64_t restore)> record_again;
  };

  HostRollCall(Loop& loop, DiskCheck& disk_check, PoolLinks& links, ProgressRecorder& progress,
               Host host);

  // Empty unless it owes one since a restore.
  std::string waiting_for() const { return is_after_restore_ ? waiting_for_ : ""; }

  bool awaits_order() const {
    return disk_check_.owes_roll_call() && restore_in_doubt_.has_value();
  }
  void take_order() { trusted_restore_ = std::exchange(restore_in_doubt_, {}); }
  // The start has dealt with that restore, so it needs no second order.
  void trust_after(uint64_t restore) { trusted_restore_ = restore; }

 private:
  Task<> run();
  Task<std::string> try_to_finish(pb::Era era);
  Task<std::string> await_roll_calls_of_pool(pb::Era era);
  Task<std::vector<PoolNodeId>> call_pool(uint64_t era);

  Loop& loop_;
  DiskCheck& disk_check_;
  PoolLinks& links_;
  ProgressRecorder& progress_;
  const Host host_;
  std::map<PoolNodeId, uint64_t> heard_in_;  // The era in which each has accepted this epoch.
  bool is_after_restore_ = false;
  std::optional<uint64_t> restore_in_doubt_;
  std::optional<uint64_t> trusted_restore_;
  std::string waiting_for_;
  Scope scope_;
};

}  // namespace tierswap
