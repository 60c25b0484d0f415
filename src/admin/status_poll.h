// Asks every node of a cluster for its status, side by side. The nodes in admin.toml are asked
// straight away, and any others as soon as etcd names them. Each has the whole timeout to answer,
// however late its turn comes.
#pragma once

#include "admin/admin.h"
#include "admin/admin_config.h"
#include "rpc/peer.h"

namespace tierswap {

// The connections that answered the last poll, by name and address. Reusing them saves a command
// that polls often, such as `top`, a TLS handshake with each node every time.
using ConnectionCache = std::map<std::pair<std::string, std::string>, std::unique_ptr<Peer>>;

Task<ClusterView> poll_status(LinuxLoop& loop, Network& network, ConnectionCache& connections,
                              const AdminConfig& config, Duration timeout, NodeFilter watched,
                              UnservedVms unserved);

}  // namespace tierswap
