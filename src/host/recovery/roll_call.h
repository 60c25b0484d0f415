// The roll call of a shard that serves (registry/era.h). It belongs to the shard's loop.
//
// etcd may have forgotten a successor of this daemon, which then has fenced a majority of the pool.
// So in any new era, etcd alone records nothing until a majority has accepted this daemon's epoch.
//
// After a restore the shard hears every pool node instead, once each has had its own roll call. It
// then notes how far its disk, its catalog and its manifest have come. That stands in for all that
// etcd has forgotten of this host: only something older than the note is still in doubt.
//
// A host without a pool has nobody to hear. After a restore it waits for an operator's order.
#pragma once

#include "host/pool_client/catalog_publisher.h"
#include "host/pool_client/manifest_publisher.h"
#include "host/pool_client/progress_recorder.h"
#include "registry/disk_check.h"

namespace tierswap {

class HostRollCall {
 public:
  // `is_confirmed` says whether etcd and a majority of the pool have found the disk current.
  HostRollCall(Loop& loop, const Journal& journal, DiskCheck& disk_check, PoolLinks& links,
               ProgressRecorder& progress, const CatalogPublisher& catalog,
               const ManifestPublisher& manifest, std::function<bool()> is_confirmed);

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
  const Journal& journal_;
  DiskCheck& disk_check_;
  PoolLinks& links_;
  ProgressRecorder& progress_;
  const CatalogPublisher& catalog_;
  const ManifestPublisher& manifest_;
  const std::function<bool()> is_confirmed_;
  std::map<PoolNodeId, uint64_t> heard_in_;  // The era in which each has accepted this epoch.
  bool is_after_restore_ = false;
  std::optional<uint64_t> restore_in_doubt_;
  std::optional<uint64_t> trusted_restore_;
  std::string waiting_for_;
  Scope scope_;
};

}  // namespace tierswap
