// Asks every node of a cluster how it is, all at once. The nodes in the admin's config are asked
// straight away, and any others as soon as the registry names them.
#pragma once

#include "cluster/admin.h"
#include "daemon/config.h"

namespace tierswap {

Task<ClusterView> survey(LinuxLoop& loop, Network& network, const AdminConfig& config,
                         Duration patience, NodeFilter watched, SilentVms silent);

}  // namespace tierswap
