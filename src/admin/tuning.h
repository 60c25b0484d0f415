// The tuning constants of an operator's commands.
#pragma once

#include "base/units.h"
#include "io/retry.h"

namespace tierswap::tuning {

// How long a command waits for a host to make a change. The host may itself have to wait for etcd
// and the pool. After a timeout the operator cannot tell whether the change was made, so it is
// long.
constexpr Duration kAdminChangeTimeout = 30s;

// How long a command tries a host that refuses, and waits for one answer of a silent one. A shorter
// time would report a restarting host as down.
constexpr Duration kAdminConnectTimeout = 3s;

// The pause before a command repeats a request to a node. An operator is waiting.
constexpr Duration kAdminRetryDelay = 100ms;
constexpr RetryPolicy kAdminConnectRetry{.delay = kAdminRetryDelay,
                                         .timeout = kAdminConnectTimeout};
// A host that fails a change at once has a lasting reason. One that is slow to do so may have stood
// still itself, or have waited for an etcd that did.
constexpr RetryPolicy kAdminChangeRetry{.delay = kAdminRetryDelay, .timeout = 0s};

// A command that lowers a memory budget gives up once the host has not shrunk for this long. That
// is longer than a swap-out waits for room before it is tried again.
constexpr RetryPolicy kAdminShrinkRetry{.delay = kAdminRetryDelay, .timeout = 15s};

// A status poll gives a node this time, plus so much for each host, since one thread reads all
// their answers and etcd's lists of them.
constexpr Duration kStatusPollBaseTimeout = 1500ms;
constexpr Duration kStatusPollTimeoutPerHost = 20ms;
// Beyond so many new connections that have yet to answer, it opens a further one when one of them
// ends, or else after this long, since their nodes may be silent.
constexpr size_t kStatusPollConnectionsAtOnce = 64;
constexpr Duration kStatusPollConnectionInterval = 8ms;

// For a change of settings that another caller's has overtaken. One of them succeeds in each round.
constexpr RetryPolicy kOvertakenChangeRetry{.delay = kAdminRetryDelay,
                                            .timeout = kAdminChangeTimeout};

// Before `pool drain` refuses for lack of room, it gives silent nodes this long to answer.
constexpr RetryPolicy kDrainCheckRetry{.delay = kAdminRetryDelay, .timeout = 10s};

// To `host rm` and `pool rm`, another node than the named one counts as down if it does not answer
// for this long. A shorter time would mistake a restart for death.
constexpr RetryPolicy kRemovalAnswerRetry{.delay = kAdminRetryDelay, .timeout = 2s};

// `host rm` of a silent host listens this long for signs of life. An idle host asks each pool node
// for its grant every 5 to 15 s. What was sent before its death may arrive a little later.
constexpr Duration kLongestSilenceOfAHost = 16s;
constexpr Duration kLastWordsTime = 1s;
// A host that swaps moves its root in etcd within each such delay.
constexpr RetryPolicy kRemovalListenRetry{.delay = 2s};

// How long `pool rm` waits for the hosts' next inventories, before it says that it cannot tell what
// a dead node would cost. A host takes one at least every 15 s.
constexpr RetryPolicy kRemovalInventoryRetry{.delay = 500ms, .timeout = 20s};

// For a few segments of a running node that `pool rm --force` has verified. The whole can take
// hours, so one broken connection does not end it.
constexpr Duration kRemovalVerifyTimeout = 60s;
constexpr RetryPolicy kRemovalVerifyRetry{.delay = 1s, .max_attempts = 3};
constexpr Duration kRemovalProgressInterval = 5s;  // Between the lines that say how far it is.
// How long `pool rm --force` of a silent node lets the others read their single copies.
constexpr Duration kForcedRemovalReadTime = 15s;

// How long `host rm --force` waits for a host that answers to serve, before it refuses.
constexpr RetryPolicy kRemovalServingRetry{.delay = kAdminRetryDelay, .timeout = 10s};

// How long both wait for a pool node that answers to learn of the retirement. It normally does
// within a second, but may be cut off from etcd.
constexpr RetryPolicy kRemovalPropagationRetry{.delay = kAdminRetryDelay, .timeout = 30s};

// How long `keys revoke` and `keys publish` try to reach a node, and wait for each of its answers.
// A shorter time would fail the command for a node that is only restarting or busy.
constexpr RetryPolicy kRevocationRetry{.delay = kAdminRetryDelay, .timeout = 10s};

// The thresholds of `tierswap status`. packaging/alerts.yml has the same shares.
//
// POOL_FILLING: the share of a pool node's capacity that is used. It leaves time to add a node.
constexpr double kPoolFillingShare = 0.85;
// HOST_FILLING: the share of a shard's room for pages that is used. Local NVM is meant to run
// nearly full, so this is high.
constexpr double kHostFillingShare = 0.97;
// WEAR: the share of NVM writes that moved pages back to a tier that they had just left, and the
// fewest such bytes. Without the minimum, any at all would be a large share on an idle host.
constexpr double kWearPingPongShare = 0.05;
constexpr uint64_t kWearMinPingPongBytes = 1 * kMiB;
// STALLING: the share of the last minute that a guest spent waiting for swap.
constexpr double kStallingShare = 0.05;

}  // namespace tierswap::tuning
