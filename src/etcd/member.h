// The entry point of `tierswap etcd-member`, which runs an unmodified etcd under supervision. This
// folder is optional: a cluster can use an external etcd instead (docs/deployment.md), and only the
// command line depends on it. It adds four guarantees to etcd's own:
//
// - A member never votes from an old or empty disk, which Raft takes for granted. supervisor.h
//   records how far the log has come, and member.cc compares the disk with that at the next start.
//   A member whose disk is not confirmed in that way first catches up; see catch_up.h.
// - A damaged disk is neither believed nor copied; see disk_check.h and scrub.h.
// - If etcd may have lost writes all the same, the nodes are told; see pending_era.h.
// - A host or a pool node can change only its own records, and none once it is retired; see
//   auth_proxy.h.
#pragma once

#include "etcd/member_config.h"

namespace tierswap {

// What an operator may order when other members are gone for good. Either may lose writes.
enum class EtcdOverride : uint8_t {
  none,
  trust_disk,  // Vote without having heard from every member.
  alone,       // Start a new cluster from what this member has.
};

// Waits until it is safe for this member to start, which may involve replacing its data folder.
// Then it executes etcd in this process, so that a signal to the process reaches the member.
// Returns only on failure.
Result<> run_etcd_member(const EtcdMemberConfig& config, EtcdOverride order);

}  // namespace tierswap
