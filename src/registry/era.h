// Eras tell the nodes that etcd may have gone back in time. A new one begins whenever etcd resumes
// from disks that nobody can confirm, before it answers any node. etcd's supervisor sees to that
// (etcd/pending_era.h), and with an external etcd the operator does.
//
// A host then owes a *roll call*: it must hear from the pool, and note that in its DiskRecord. An
// era's ids are random, so no backup has such a note. Until the roll call, etcd alone records
// nothing for that host. After a restore, a host that cannot vouch for its own disk also waits
// before it starts. See lab/spec/ledger.md.
//
// An etcd that has never begun an era has zeros for both ids, as has a record without a roll call.
// So nothing is owed there.
#pragma once

#include "format/registry.pb.h"

namespace tierswap {

// From the mildest to the gravest.
enum class EraCause : uint8_t {
  cold_start,   // Most members have rebooted. Their disks are probably current.
  new_cluster,  // The members have empty disks, since they have never run.
  emptied,      // The members have empty disks.
  restore,      // etcd has resumed from a disk that is old, or may well be.
};

pb::Era next_era(const pb::Era& last, EraCause cause, uint64_t random);

inline bool is_of_era(const pb::RollCall& last, const pb::Era& era) {
  return last.era() == era.id();
}
inline bool is_restored_since(const pb::RollCall& last, const pb::Era& era) {
  return last.restore() != era.restore();
}

// What a node notes once it has heard the pool in that era.
pb::RollCall roll_call_in(const pb::Era& era);

}  // namespace tierswap
