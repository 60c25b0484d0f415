// A small child that stays beside etcd. It notes in the witness how far etcd's log has come, asks
// for a learner's promotion, and keeps the gate.
#pragma once

#include "etcd/member_config.h"
#include "io/linux/fd.h"
#include "io/linux/rollback_marker_file.h"

namespace tierswap {

// The lock passes from a minder to the next start, which so sees the minder's last note.
struct LockedMarker {
  Fd lock;
  std::unique_ptr<RollbackMarker> rollback_marker;
};

Result<LockedMarker> lock_marker(const EtcdMemberConfig& config);

// Returns the end of the pipe that etcd is to hold. The kernel kills etcd when the other end
// closes, since without its minder it would vote unnoted, and no client could reach it.
Result<Fd> start_supervisor(const EtcdMemberConfig& config);

}  // namespace tierswap
