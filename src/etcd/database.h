// What etcd's database holds: each revision of each key since the last compaction. The format is
// private to etcd. database_check.h tells whether those are the revisions that were written.
#pragma once

#include <map>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "etcd/etcd_store.pb.h"
#include "etcd/known_values.h"

namespace tierswap {

struct EtcdDatabase {
  using Keys = std::map<ByteView, const pb::EtcdKeyValue*>;  // They point into `changes`.

  struct Change {
    void apply_to(Keys& keys) const;

    uint64_t revision = 0;
    bool is_deletion = false;  // Then `pair` has only the key.
    pb::EtcdKeyValue pair;
  };

  // Fails if the file contradicts itself.
  static Result<EtcdDatabase> parse(ByteView file);

  // What a read of that revision would find. It must not be below `compacted`.
  Keys keys_at(uint64_t wanted) const;
  uint64_t digest_at(uint64_t wanted) const;
  std::vector<ValueDigest> value_digests() const;  // Of every revision.

  std::vector<Change> changes;  // The oldest first.
  uint64_t revision = 1;        // The newest. etcd's first change makes revision 2.
  uint64_t compacted = 0;       // Up to this revision, what was replaced may have been dropped.
  uint64_t applied = 0;         // etcd skips the log's entries up to this index.
  bool may_lack_last_commit = false;
  bool may_refuse_writes = false;             // It has an alarm, or checks its users' rights.
  std::map<uint64_t, std::string> peer_urls;  // By member id.
};

// The digest of a set of keys is the sum of this over them.
uint64_t digest_of(const pb::EtcdKeyValue& pair);

}  // namespace tierswap
