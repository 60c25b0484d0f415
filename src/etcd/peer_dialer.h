// Makes etcd's connections to the other members for it. etcd itself would check no revocation list
// on a connection that it dials, nor which node the certificate names. So its member list names
// Unix sockets, and this passes each connection on to that member's peer port. It relays nothing
// unless the certificate there is that member's, and ends the connection as soon as that is
// revoked.
#pragma once

#include "etcd/member_config.h"
#include "etcd/raft_gate.h"
#include "io/linux/linux_loop.h"

namespace tierswap {

// The sockets are in the working directory, and are served for as long as the loop runs.
Result<> dial_peers_for_etcd(LinuxLoop& loop, const EtcdMemberConfig& config, RaftGate& gate);

}  // namespace tierswap
