// Tells whether a disk is this member's own, from the ids that etcd keeps on it. So it also knows
// the backups of earlier releases.
#pragma once

#include "etcd/disk_check.h"
#include "etcd/member_config.h"

namespace tierswap {

// `disk` must be usable, and `owner` has the ids in its log.
Result<> check_owner(const EtcdMemberConfig& config, const CheckedDisk& disk, LogOwner owner);

}  // namespace tierswap
