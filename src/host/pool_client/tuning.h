// The tuning constants of a shard's side of the pool.
#pragma once

#include "base/units.h"
#include "io/retry.h"

namespace tierswap::tuning {

// ---- Membership ----

// How often a shard reads the pool's members from etcd. Four hundred hosts do so, hence the long
// interval.
constexpr Duration kMemberRefreshInterval = 5s;
// While a node is nearly full, a new one must be found well within a write's timeout.
constexpr Duration kMemberRefreshIntervalWhenFull = 1s;
// Nodes that start together should find each other at once. This applies for kPoolStartupTime, and
// for as long as the shard knows fewer than two nodes.
constexpr Duration kMemberRefreshIntervalAtStart = 300ms;
constexpr Duration kPoolStartupTime = 3s;

// ---- Uploads ----

// A durable write to two nodes is tried on others once it is later than usual. The lower bound
// keeps ordinary jitter from doubling the traffic. The upper bound is also the timeout of a single
// attempt.
constexpr Duration kMinPoolWriteHedgeDelay = 20ms;
constexpr Duration kPoolWriteTimeout = 10s;
// A call whose timeout is at least this long waits for a slow link, as long as that makes progress.
constexpr Duration kMinPatientTimeout = 5s;
// A refill that is given up has been written for nothing, so it may take this long at least.
constexpr Duration kMinRefillTimeout = 200ms;
// One upload in this many may be hedged for being late, with a burst of the second value. When all
// nodes are slow, more would only add to their load.
constexpr uint32_t kUploadsPerHedge = 16;
constexpr uint32_t kMaxHedgeBurst = 4;
// A request for a permit may take at least this long, since a busy node holds it for up to 450 ms.
// A node that is silent is noticed sooner, by its pings.
constexpr Duration kMinPermitTimeout = 700ms;
constexpr RetryPolicy kPermitRetry{.delay = 20ms};
// The pool counts as busy for this long after a permit was contended. For as long after a node gave
// none, others are asked first.
constexpr Duration kBusyPoolMemory = 1s;
// A host has as much under way as it has stored in this time, so room comes at least this often.
// The minimum is eight full segments, which keep eight slow nodes busy.
constexpr Duration kHostWindowTime = 400ms;
constexpr uint64_t kMinHostWindowBytes = 17 * kMiB;
// The quickest upload shows what idle nodes would take. It is forgotten after this long.
constexpr Duration kQuickestUploadLifetime = 10s;
// Enough to get past one dead node and one full node.
constexpr uint32_t kMaxUploadAttempts = 4;
// How soon an upload notices that one of its nodes has stopped responding.
constexpr Duration kUploadCheckInterval = 50ms;
// Only the first node of a pair answers a write, so the shard pings the second to notice its
// failure.
constexpr Duration kPartnerPingInterval = 100ms;
// A host carries puts between two nodes once they have failed to reach each other for this long.
// Nodes that have just started find each other sooner.
constexpr Duration kCarryPutsAfter = 1s;
// A lost request to drop segments costs little: the next reconciliation finds them.
constexpr Duration kDropTimeout = 5s;

// ---- Reads ----

// A read asks the second copy once the first is later than usual, within these bounds. The lower is
// some ten times a healthy read, and the upper keeps a fault under a second when a node fails.
constexpr Duration kMinPoolReadHedgeDelay = 3ms;
constexpr Duration kMaxPoolReadHedgeDelay = 500ms;
// The node that is awaited must be this many times as far behind as the next one to be asked.
// Otherwise that one would hardly answer sooner.
constexpr int kMinBacklogRatioToHedge = 2;
constexpr Duration kPoolReadTimeout = 5s;  // Of one request to a node that still answers pings.
constexpr RetryPolicy kPoolReadRetry{.delay = 100ms};
// While a holder is awaited, a node that has denied having a copy is asked again only this often.
constexpr Duration kDenialLastsBesideAHolder = 1s;
// Reads from a node wait for an earlier one that has taken this long, which is more than a healthy
// read takes beside full intake. They wait for the second time at most.
constexpr Duration kGatherReadsAfter = 5ms;
constexpr Duration kMaxReadGatheringTime = 25ms;
// A host's further reads of a node wait their turn on the host. So many are 4 MiB, which keep a
// link of 25 Gbit/s busy for over a millisecond, and are a quarter of what a connection takes.
constexpr size_t kMaxOpenReadsPerNode = 1024;
// A copy that repair is moving can be missed at both ends, but not this many times in a row.
constexpr int kMissesBeforePageIsLost = 3;
// A device error may pass, so this many count as one miss.
constexpr int kReadErrorsPerMiss = 7;
// The delays between them are random, so the node is also asked for the time that is promised.
constexpr Duration kMinUnreadableCopyTime = 2s;

// ---- Credit and room ----

// The upload rate that credit follows is halved at this interval, so credit returns within seconds.
constexpr Duration kCreditReviewInterval = 1s;
// Repair and rebalancing change what a shard uses on a node without telling it, so it asks every
// node again after this many reviews. At their slowest they take 9 s, and the API promises a
// `room_bytes` that is at most 10 s old.
constexpr uint64_t kCreditReviewsPerRenewal = 6;
// Other hosts could fill this much of a node between two renewals. A shard compacts its garbage
// only once it knows that room is short, so it asks a node that has less at every review.
constexpr uint64_t kPoolBytesThatCanFillUnseen = 8 * kGiB;
// A node that is over a quarter full, and has less room than this, is asked more often still.
constexpr uint64_t kPoolBytesInOneBurst = 256 * kMiB;
constexpr Duration kSmallNodePollInterval = 150ms;
// Also how long `vm add` waits for two nodes to respond.
constexpr Duration kGrantTimeout = 3s;
constexpr RetryPolicy kGrantRetry{.delay = 200ms};
// A node's record of a reservation can make its journal claim this many more blocks, which it then
// cannot grant. The room that a host reports leaves them out.
constexpr uint64_t kBlocksThatAGrantMayCost = 2;
// With less than this share of the pool free, compaction accepts segments with little garbage.
constexpr double kTightPoolFreeShare = 0.2;
// A difference in free room of fewer blocks than this is not worth moving segments for.
constexpr uint64_t kNegligiblePoolBlocks = 16;
// After a refused upload, the pool counts as full for the first time and as tight for the second.
// This keeps a shard from sending segments that will be refused too.
constexpr Duration kPoolFullAfterRefusal = 200ms;
constexpr Duration kPoolTightAfterRefusal = 5s;

// ---- Reconciliation ----

// Each reconciliation lists all of a shard's segments on a node, so it is rare unless one has
// failed or the pool is full.
constexpr Duration kReconcileInterval = 10s;
constexpr Duration kReconcileRetryDelay = 1s;
// A node refuses to parse a message with over 400,000 names.
constexpr int kMaxNamesPerDrop = 65'536;

// Copies of segments this long are paced, so that they take about this much time on the host's link
// together, which is half of what a grant may take. Each counts for that turn at most, which lets
// 200 MB of full segments a second through whatever the round trip is.
constexpr uint64_t kMinPacedSegmentBytes = 32 * kKiB;
constexpr Duration kMaxCopyQueue = 5ms;
constexpr Duration kMaxCopyTurn = 10ms;

}  // namespace tierswap::tuning
