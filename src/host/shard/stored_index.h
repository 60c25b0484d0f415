// A shard's index, with the journal that keeps it. A shard makes its own, except in a daemon that
// replaces a running one. That daemon loads it while the other still serves, and then hands it to
// its shard. Only the shard's loop may use it.
#pragma once

#include "host/index/index.h"
#include "host/shard/shard_options.h"

namespace tierswap {

struct StoredIndex {
  StoredIndex(Machine machine, const ShardOptions& options);

  // As Journal::follow(). It also fails if `secret` is not the disk's.
  Task<Result<>> follow(Bytes secret);

  std::unique_ptr<Policy> policy;
  Index index;
  Journal journal;
};

}  // namespace tierswap
