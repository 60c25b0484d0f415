// The etcd supervisor's tuning constants.
#pragma once

#include "base/units.h"
#include "io/retry.h"

namespace tierswap::tuning {

// How often the supervisor copies the position of etcd's log into the rollback marker. If etcd and
// the supervisor are both killed, a rollback of less than this is treated like a reboot. A shorter
// interval costs more syncs of the log.
constexpr Duration kEtcdMarkerInterval = 50ms;
// How much of the log, from its end on, is then locked in memory. Two such ranges fit the smallest
// default of RLIMIT_MEMLOCK.
constexpr uint64_t kEtcdPinnedLogBytes = 32 * kKiB;

// How often a member looks whether etcd has written its first log.
constexpr Duration kEtcdFirstLogPollInterval = 20ms;

// How often a member that waits to catch up asks the others again. The pause grows, because an
// attempt that fails late has cost another member a copy of its disk.
constexpr RetryPolicy kEtcdCatchUpRetry{.delay = 100ms, .max_delay = 1s};

// How often a member tries to begin a new era. No node is answered until it has.
constexpr RetryPolicy kEtcdNewEraRetry{.delay = 50ms};

// How long it waits for another member's answer. The timeout begins short, so that a member which
// hangs delays it little. It doubles after each attempt that took that long, because on a busy
// machine no answer may ever come within a second. The requests of a copy always get the maximum.
constexpr Duration kEtcdFirstPeerTimeout = 1s;
constexpr Duration kEtcdMaxPeerTimeout = 16s;

// A running member checks its disk this often, or rests for so many times as long as a check took.
// The upper bound is well below the five minutes for which etcd keeps the sealed revision.
constexpr Duration kEtcdMinScrubInterval = 10s;
constexpr Duration kEtcdMaxScrubInterval = 60s;
constexpr int kEtcdScrubRestFactor = 20;
// The pause before the first check, and after one that has come to no verdict.
constexpr Duration kEtcdScrubRetryDelay = 1s;
// How often the pause looks whether an answer waits for a check; see known_values.h.
constexpr Duration kEtcdScrubWakeInterval = 20ms;
// A fault that moves may be a write that was under way, but not in this many checks in a row.
constexpr int kEtcdScrubFaultsInARow = 10;
// A start fails if no two in a row of so many reads of one file agree.
constexpr int kEtcdMaxReadsAtAStart = 8;

// How often a connection between members looks whether its check has ended; see raft_gate.h.
constexpr Duration kEtcdGatePollInterval = 2ms;

// A member that finds another this many terms ahead catches up, although its disk is confirmed.
// Elections are rare, but a history that began a second later is that far ahead; see new_history.h.
constexpr uint64_t kEtcdTermsOfANewHistory = 1000;

// How long `keys revoke` tries to remove a member. etcd refuses that during an election, and until
// the remaining members have been connected for five seconds.
constexpr RetryPolicy kEtcdRemovalRetry{.delay = 200ms, .timeout = 30s};

// How long a connection to another member may take to open, and how long its link may be silent.
// Both are etcd's own limits for TCP.
constexpr Duration kEtcdPeerConnectTimeout = 2s;
constexpr Duration kEtcdPeerSilence = 5s;

// How much of a file the proxy reads for one request, while its other clients wait. It must exceed
// etcd's largest entry of 1.5 MiB, since a piece of zeros is taken for the end of a log.
constexpr size_t kEtcdCopyPieceBytes = 2 * kMiB;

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
constexpr size_t kProxyMaxRequestBytes = 32 * kKiB;
// The operator's may be a revocation list, with 40 bytes for each key.
constexpr size_t kProxyMaxOperatorRequestBytes = 1 * kMiB;

// How often a member looks whether etcd is full, and takes the next step to make room.
constexpr Duration kEtcdAlarmInterval = 1s;
// A member answers nobody while it rewrites its database, so the pause between two doubles to this.
constexpr Duration kEtcdMaxRewritePause = 300s;

// Once a member has confirmed no answer for this long, the next is asked. A node waits a second.
constexpr Duration kEtcdConfirmationHedgeDelay = 100ms;
// A read can overtake the answer to a swap, so an unknown value asks for a check only after this.
constexpr Duration kEtcdUnknownValueGrace = 20ms;
constexpr RetryPolicy kEtcdUnknownValueRetry{.delay = 1ms, .max_delay = 20ms, .timeout = 5s};
// Of the swaps since the last check, so many are remembered. A read of another needs a check.
constexpr size_t kEtcdMaxUncheckedSwaps = 100'000;
// Each kind of list has a connection while it is read. Each beyond this costs a handshake.
constexpr size_t kEtcdMaxIdleConfirmationConnections = 1024;

// etcd takes 128 operations and 1.5 MiB in one transaction.
constexpr size_t kEtcdMaxReadsPerBatch = 128;
constexpr size_t kEtcdMaxReadBatchBytes = 256 * kKiB;
// The next reads wait this long for the call before them, which may be on a dead connection.
constexpr Duration kEtcdReadBatchPatience = 100ms;

// What one host or pool node may ask of one member. Each request costs its caller time, and waits
// once that caller has spent more than has passed, beyond a burst. That allows 1,000 requests, 400
// kB of requests or 16 MB of answers a second. etcd keeps every value for up to ten minutes, and
// the second figure keeps that well below its limit of 2 GiB, also through five members.
constexpr Duration kProxyRequestCost = 1ms;
constexpr Duration kProxyRequestByteCost = 2500ns;
constexpr Duration kProxyAnswerByteCost = 60ns;
constexpr Duration kProxyBurst = 10s;
// Beyond this, its oldest connection is closed. A node has one for each request that is under way.
constexpr size_t kProxyMaxConnectionsPerCaller = 256;
// An answer is charged only once its size is known, and takes several times that in etcd's memory.
constexpr size_t kProxyMaxAnswersPerCaller = 16;
// How often a request that waits looks whether its turn has come.
constexpr Duration kProxyTurnInterval = 10ms;

// The most that one host's records may take in etcd, where each counts for so much more than its
// key and value. It is enough for 10,000 VMs.
constexpr uint64_t kHostRecordQuotaBytes = 8 * kMiB;
constexpr uint64_t kRecordOverheadBytes = 256;
// They are counted whenever the host has added this much, since a count reads every VM's record. A
// host that is over its quota is counted again after the interval.
constexpr uint64_t kRecordRecountBytes = 512 * kKiB;
constexpr Duration kRecordRecountInterval = 30s;
// A count that is given up must begin again, and that host adds nothing until one has ended.
constexpr Duration kRecordCountPatience = 60s;

// The last lines of an etcd that has exited say why. The next start waits for the supervisor, so
// that gives a slow reader of the log only this long to take them.
constexpr Duration kEtcdLastLinesTimeout = 1s;

// The member's nice value. It is a pool node's, which would otherwise starve a member on its
// machine.
constexpr int kEtcdMemberNice = -20;

}  // namespace tierswap::tuning
