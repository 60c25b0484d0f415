// A node's status, as Prometheus wants it. packaging/alerts.yml relies on these names.
#pragma once

#include "daemon/monitor.h"
#include "format/status.pb.h"

namespace tierswap {

Checkup checkup_of(const pb::HostStatus& host, bool each_vm);
Checkup checkup_of(const pb::PoolNodeStatus& node);

}  // namespace tierswap
