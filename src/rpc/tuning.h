// The tuning constants of the connections between nodes.
#pragma once

#include "base/limits.h"
#include "io/retry.h"

namespace tierswap::tuning {

// ---- The calling end.

// An idle connection is pinged this often. It only has to keep the server from closing it, and to
// notice a dead node before the next call.
constexpr Duration kIdlePingInterval = 2s;
// While a long reply is arriving, a ping follows once the caller has sent nothing for this long. It
// must be well under kIdleConnectionSweepInterval.
constexpr Duration kKeepAliveInterval = 10s;
// With calls open, a ping follows this much silence. It tells a slow call from a dead node.
constexpr Duration kBusyPingInterval = 100ms;
// A node is unresponsive once a ping is unanswered for much longer than is usual, within
// these bounds. A lower minimum takes busy nodes for dead; a higher maximum delays failover.
constexpr Duration kMinPingTimeout = 150ms;
constexpr Duration kMaxPingTimeout = 750ms;

// After a partition TCP may wait many seconds to retransmit, so after this much silence a new
// connection is tried.
constexpr Duration kSilenceBeforeReconnect = 1s;
// The longest delay between attempts to connect bounds how late a restarted node is noticed.
constexpr RetryPolicy kReconnectRetry{.delay = 20ms, .max_delay = 300ms};

// A call that is still held up by a long message after this long shows a slow link.
constexpr Duration kSlowCallTime = 1s;
// Such a link also loses packets, and TCP then falls silent for seconds. So silence is excused for
// twice as long as a request has been on its way, up to this.
constexpr Duration kMaxSilenceOfASlowLink = 10s;
// A node could feign progress for ever. This is enough for a segment of 2 MiB at 20 kbit/s.
constexpr Duration kLongestPatientCall = 900s;

// Bounds the memory of calls to a node that does not answer. The server would refuse more anyway.
constexpr size_t kMaxOpenCallsPerPeer = 4096;

// ---- Parsing.

// What a parsed field is taken to cost: a number, with the spare room of its list; and a string or
// a message, with its pointer and the allocator's header.
constexpr uint64_t kParsedBytesPerNumber = 16;
constexpr uint64_t kParsedBytesPerObject = 128;
// For one message. The largest difference of a catalog comes to under half of this.
constexpr uint64_t kMaxParsingOverhead = 64 * kMiB;

// A shorter segment is encoded and parsed like any other field, since it is copied within a cache.
constexpr uint64_t kMinUncopiedSegmentBytes = 64 * kKiB;

// ---- Direct calls.

// The calling thread serves no other fault meanwhile. But the loop would only ask the same node
// again, and give it this long before it tried the other copy.
constexpr Duration kDirectCallTimeout = 3ms;
// For each node. At Kestrel's steady load, a host has 0.01 reads in flight to each.
constexpr size_t kMaxDirectConnections = 4;
// Timeouts in a row make more and more calls skip the node, up to half this many for each try.
constexpr uint32_t kMaxDirectCallsSkipped = 128;
// A connection that owes more replies is closed. Passing one over takes 16 KiB of a fiber's stack.
constexpr uint32_t kMaxLateDirectReplies = 3;

// ---- The server. The first three bound what the holder of one certificate can tie up.

// A certificate may serve many commands at once. Beyond this the oldest connection is closed.
constexpr size_t kMaxConnectionsPerCaller = 256;
constexpr uint64_t kMaxRequestsPerCaller = 4096;
constexpr uint64_t kMaxRequestBytesPerCaller = 4 * kMaxMessageBytes;
// Reads that a caller has given up stay here until the drive gets to them. They must leave room for
// its records, which its writes wait for.
constexpr uint64_t kMaxRequestsToAdmitARead = kMaxRequestsPerCaller / 4 * 3;
// A connection that was silent for a whole interval is closed. A live peer pings within it.
constexpr Duration kIdleConnectionSweepInterval = 30s;
// Reads of records that arrive together are answered together, in one packet. They count as such
// within the first time, up to so many, and an answer waits for the others for the second time.
constexpr Duration kReadBunchArrivalTime = 100us;
constexpr size_t kMaxReadsPerBunch = 8;
constexpr Duration kMaxReadBunchWait = 1ms;
// While it answers for the server's loop, a connection's thread asks after that loop this often.
constexpr Duration kLoopProbeInterval = 50ms;
// It stops answering pings once the loop has not run for this long, so that callers fail over.
constexpr Duration kLoopHangsAfter = 500ms;

}  // namespace tierswap::tuning
