// Keeps a shard from starting with the wrong secret. It could open none of its pages, and would
// seal new ones that the right secret cannot open.
//
// A check value of the secret is kept on the shard's disk, so that a restart needs no etcd. It is
// also kept in etcd, for a shard whose disk is empty.
#pragma once

#include "host/index/index_writer.h"
#include "host/recovery/start_wait.h"
#include "host/shard/shard_options.h"
#include "registry/registry.h"

namespace tierswap {

class SecretCheck {
 public:
  SecretCheck(Machine machine, const ShardOptions& options, const Index& index,
              IndexWriter& index_writer);

  // Call it after the replay and before the first commit, which then records the check value on a
  // new disk. If the secret is wrong it fails, and has changed nothing.
  Task<Result<>> run(StartWait& wait);

 private:
  Task<Result<Bytes>> ask_registry();
  Task<> refresh_loop();

  Loop& loop_;
  Registry registry_;
  const Index& index_;
  IndexWriter& index_writer_;
  const OwnerId owner_;
  const Bytes check_;
  Scope scope_;
};

}  // namespace tierswap
