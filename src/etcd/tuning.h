// The etcd supervisor's tuning constants.
#pragma once

#include "base/units.h"
#include "io/retry.h"

namespace tierswap::tuning {

// How often the supervisor copies the position of etcd's log into the rollback marker. If etcd and
// the supervisor are both killed, a rollback of less than this goes unnoticed. A shorter interval
// costs more syncs of the log.
constexpr Duration kEtcdMarkerInterval = 50ms;

// The pause after each request to change etcd's membership, and between reads of the member list.
// It lets the followers apply a change before the new member's etcd contacts them.
constexpr Duration kEtcdMembershipPollInterval = 250ms;

// How long a member with a current disk waits to hear whether it has been removed. It delays every
// restart by this much while the others have no quorum.
constexpr Duration kEtcdRemovalCheckTimeout = 1s;

// How often a member that waits for a quorum asks the others again.
constexpr RetryPolicy kEtcdBootstrapRetry{.delay = 250ms};

// How long it waits for each answer. A member that takes longer counts as absent, which only delays
// the start.
constexpr Duration kEtcdBootstrapQueryTimeout = 1s;

// How long the answers must go on allowing a start. An etcd that is still replaying its log gives
// an old member list, and the other members need time to query this one before it starts.
constexpr Duration kEtcdBootstrapSettleTime = 1500ms;

// The proxy's limit on a handshake, on etcd's answer, and on sending a response. It is well above
// the clients' own timeouts of 1 and 3 s, so it only frees connections that are stuck.
constexpr Duration kProxyIoTimeout = 10s;

// The proxy closes a node's connection after this long without a request. A shorter time would cost
// more TLS handshakes.
constexpr Duration kProxyIdleTimeout = 1h;

// The pause after a failed accept, such as for lack of file descriptors, so as not to spin.
constexpr Duration kProxyAcceptRetryDelay = 50ms;

// The largest request that the proxy takes from a host or a pool node. It bounds the memory that
// one connection can hold, and so the size of a node's record.
constexpr size_t kProxyMaxRequestBytes = 16 * kKiB;

}  // namespace tierswap::tuning
