// Keeps a shard from starting with the wrong secret. It could open none of its pages, and would
// seal new ones that the right secret cannot open.
//
// A check value of the secret is kept on the shard's disk, so that a restart needs no etcd. It is
// also kept in etcd, for a shard whose disk is empty. If etcd has forgotten it, the manifests in
// the pool decide, since only the right secret opens them. Nothing is recorded before that.
#pragma once

#include "format/manifest.h"
#include "host/index/index_writer.h"
#include "host/recovery/start_wait.h"
#include "host/shard/shard_options.h"
#include "registry/registry.h"

namespace tierswap {

class SecretCheck {
 public:
  SecretCheck(Machine machine, const ShardOptions& options, const Index& index,
              IndexWriter& index_writer);

  // Call both after the replay and before the first commit, which then records the check value on a
  // new disk. The second comes once the pool has been heard. If the secret is wrong one of them
  // fails, and nothing has been changed.
  Task<Result<>> run(StartWait& wait);
  Task<Result<>> finish(std::map<PoolNodeId, pb::SealedManifest> manifests);

 private:
  Task<Result<Bytes>> ask_registry(bool claims);
  std::unexpected<Error> wrong_secret(const std::string& witness) const;
  Task<> refresh_loop();

  Loop& loop_;
  Registry registry_;
  const Index& index_;
  IndexWriter& index_writer_;
  const OwnerId owner_;
  const Bytes& secret_;
  const Bytes check_;
  bool is_confirmed_ = false;
  Scope scope_;
};

}  // namespace tierswap
