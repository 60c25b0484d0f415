// Checks that the pool would still be large enough after one of its nodes has drained.
#pragma once

#include "admin/admin.h"
#include "format/registry.pb.h"

namespace tierswap {

// Fails unless the other active nodes have room for two copies of what each host has reserved, or
// has stored if that is more. `disks` are the registry's records, which also cover hosts that are
// down. A pool node that does not answer counts as having no room.
Result<> check_drain(PoolNodeId draining, const ClusterView& view,
                     const std::map<std::string, pb::DiskRecord>& disks);

}  // namespace tierswap
