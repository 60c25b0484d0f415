// The proxy on a member's peer port. etcd checks its revocation list only during a handshake, so a
// revoked member could go on using a connection that it has opened before. This relays other
// members' connections to etcd's Unix socket, and ends each as soon as its key is revoked.
//
// It is a process of its own, so that the members' traffic does not wait for the supervisor. That
// process also carries the connections in the other direction; see peer_dialer.h. Both directions
// pass through raft_gate.h.
#pragma once

#include <sys/types.h>

#include "etcd/member_config.h"
#include "io/linux/fd.h"

namespace tierswap {

// Forks it, so the caller must have no other thread. It does not keep `unshared` open, and is
// killed when the caller exits. It closes `starting` once it listens.
Result<pid_t> start_peer_proxy(const EtcdMemberConfig& config, const Fd& unshared, Fd starting);

}  // namespace tierswap
