// The supervisor: a small child process that lives as long as etcd does. It records the position of
// etcd's log in the rollback marker, checks its disk, and runs the proxies on the client port and
// on the peer port.
#pragma once

#include "etcd/member_config.h"
#include "io/linux/fd.h"
#include "io/linux/rollback_marker_file.h"

namespace tierswap {

// The rollback marker, and a lock on it. A supervisor holds the lock until it exits, so the next
// start always reads that supervisor's last write.
struct LockedMarker {
  Fd lock;
  std::unique_ptr<RollbackMarker> rollback_marker;
};

Result<LockedMarker> lock_marker(const EtcdMemberConfig& config);

struct SupervisorPipes {
  // etcd must inherit this. The kernel kills etcd when the supervisor's end closes, because etcd
  // would otherwise go on voting with no record of its progress, and no client could reach it.
  Fd lifeline;
  // For etcd's stderr. etcd waits until a line is taken, so the supervisor takes them all, and
  // drops those that the log has no room for.
  Fd log;
};

Result<SupervisorPipes> start_supervisor(const EtcdMemberConfig& config);  // Forks it.

}  // namespace tierswap
