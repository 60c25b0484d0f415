// Asks every node of a cluster how it is, all at once. The nodes in the admin's config are asked
// straight away, and any others as soon as the registry names them.
#pragma once

#include "admin/admin.h"
#include "admin/admin_config.h"
#include "rpc/peer.h"

namespace tierswap {

// Connections that answered the last survey, by name and address. They save a frequent watcher, and
// each node, a handshake every time.
using KeptLines = std::map<std::pair<std::string, std::string>, std::unique_ptr<Peer>>;

Task<ClusterView> survey(LinuxLoop& loop, Network& network, KeptLines& lines,
                         const AdminConfig& config, Duration patience, NodeFilter watched,
                         SilentVms silent);

}  // namespace tierswap
