// The tuning constants of the event loop, the NVM file, TLS and the etcd client.
#pragma once

#include "base/limits.h"

namespace tierswap::tuning {

// ---- The event loop.

// The loop polls for a timer that is due this soon, since sleeping and waking takes about as long.
constexpr Duration kTimerSpinThreshold = 30us;
// Between posted callbacks it looks for I/O this often, so that a demand read passes a queue of
// other work. Each look is a system call.
constexpr Duration kIoPollInterval = 20us;
// A socket that is always ready must not keep posted callbacks waiting.
constexpr int kIoHandlersPerTurn = 32;
// Every swap-out draws a random number, and OpenSSL's cost is mostly for the call, not the bytes.
constexpr int kRandomNumbersPerRefill = 256;
// Waking a thread costs the loop several microseconds, and the job more. So while the loop is busy
// polling and jobs follow each other this closely, a worker thread stays awake for the next one.
constexpr Duration kWorkerSpinTime = 80us;
// A loop has one worker thread for each usable core, between the first two bounds, or for every
// other core up to the third. With two, a short job need not wait for a long one. Kestrel's storm
// keeps six busy, and twice its rate twelve.
constexpr size_t kMinWorkers = 2;
constexpr size_t kMaxWorkers = 8;
constexpr size_t kMaxWorkersOnManyCores = 16;
// So many of them do nearly all of a host's steady work. With the loop, they fill the four cores
// that it keeps for housekeeping.
constexpr size_t kEverydayWorkers = 3;
// Workers that begin no waiting job for this long are taken to be stuck, as in a hung drive, and
// more threads relieve them. A swap disk has taken its own batches back by then.
constexpr Duration kStuckWorkersTime = 1s;
// More than the reads that the VMs of a host give to the workers at once.
constexpr size_t kMaxWorkersBesideStuckOnes = 512;
// A loop reports its longest turn of the last one to two of these, which spans a usual scrape.
constexpr Duration kLongestTurnWindow = 1min;

// ---- Fibers.

// A fault takes about 30 KiB, and only what is touched is allocated.
constexpr size_t kFiberStackBytes = 256 * kKiB;
// Starting another job takes about this long, so a shorter wait is spent spinning.
constexpr Duration kMinOverlappedWait = 15us;

// ---- Direct I/O.

// A fault's read may wait behind all that the device has been given, and these bound that
// (journal/4250). One call starts no transfer while it has so many in flight, or so many bytes. A
// guest waits for each of such reads, but a commit's writes only have to keep the device busy.
constexpr unsigned kMaxReadsInFlight = 64;
constexpr unsigned kMaxWritesInFlight = 32;
constexpr uint64_t kMaxBytesInFlight = 512 * kKiB;
// Long reads and writes go in pieces of this size. A reader thread has one in flight.
constexpr uint64_t kMaxTransferBytes = 128 * kKiB;
// A thread that waits for one read polls for this long before it sleeps, if cores are spare.
constexpr Duration kReadPollTime = 200us;

// ---- Busy polling.

// Each request extends polling by this much, so from 1,000 requests a second the loop never sleeps.
constexpr Duration kBusyPollPerRequest = 1ms;
// Polling ends at most this long after the last request, however many came before it.
constexpr Duration kMaxBusyPoll = 50ms;
// How often the machine's idle time is read. The kernel reports it in steps of 10 ms.
constexpr Duration kIdleTimeSampleInterval = 100ms;
// With fewer cores, or less idle time than this share, polling would take a core from the guests.
constexpr double kMinCoresForBusyPoll = 4;
constexpr double kMinIdleShareForBusyPoll = 0.2;
// One core's idle time takes longer to judge. A thread that is put on a core which has been idle
// for this share of the time seldom waits there.
constexpr Duration kIdleCoreSampleInterval = 200ms;
constexpr double kMinShareOfIdleCore = 0.7;
// ---- The NVM file.

// A run of writes that is this long is sent to the device at once, and not only by the sync.
constexpr uint64_t kMinEarlyWritebackBytes = 256 * kKiB;
// A thread waits out a shorter added latency by spinning, since sleeping would take longer.
constexpr Duration kMaxLatencySpin = 60us;
// How many long reads can run at once.
constexpr size_t kNvmReaderThreads = 4;
// The short reads that io_uring has in flight. Further ones wait in a queue.
constexpr unsigned kReadRingEntries = 128;
// How soon an idle node notices that its file was deleted. A write notices it at once.
constexpr Duration kNvmDeletionCheckInterval = 1s;
// A killed process keeps its lock on the file until the kernel has finished its last writes.
constexpr Duration kNvmLockTimeout = 2s;
// A new file is zeroed in writes of this size. That also sets the size of the page cache's folios,
// and larger folios make later small writes slower.
constexpr uint64_t kZeroFillWriteBytes = 64 * kKiB;
// A file that is to bypass the page cache has at most this much in it, while it is written out.
constexpr uint64_t kMaxCachedZeroBytes = 64 * kMiB;
// A new block device is checked for zeros in reads of this size.
constexpr uint64_t kDeviceScanBytes = 8 * kMiB;

// ---- TLS.

// The remote kernel answers a TCP connect however busy its machine is, so this can be short.
constexpr Duration kTcpConnectTimeout = 500ms;
// A handshake needs the remote process, which may be busy. The server waits longer than the client,
// so it is the client that gives up and tries again.
constexpr Duration kClientHandshakeTimeout = 3s;
constexpr Duration kServerHandshakeTimeout = 10s;
// Beyond this the oldest handshake is dropped, so silent clients cannot lock real ones out.
constexpr size_t kMaxPendingHandshakes = 512;
// Refused clients are logged at most this often, so that they cannot flood the log.
constexpr Duration kRefusedClientLogInterval = 10s;
// A peer that leaves more than two of the largest messages unread is disconnected.
constexpr uint64_t kMaxUnsentBytesPerConnection = 2 * kMaxMessageBytes;
// A message's buffer is at most this many times what has arrived of it. A smaller factor copies
// more; a larger one lets a peer claim more memory with a few bytes.
constexpr uint64_t kReceiveBufferGrowthFactor = 16;
// A segment of this size fills half a huge page, and gets one.
constexpr uint64_t kMinLongBufferBytes = 1 * kMiB;
// So many are kept once they have been needed, each with 2 or 4 MiB. That is what one commit frees
// at 5 GB a second.
constexpr size_t kMaxSpareLongBuffers = 64;
// One that is not used for once or twice this time is given up, so that a storm leaves none behind.
constexpr Duration kLongBufferIdleTime = 1s;
// An I/O thread's workers start when first needed. Two can hash all that their thread can receive.
constexpr size_t kWorkersPerIoThread = 2;
// An I/O thread stops reading a connection while the loop has this much of it still to take. Each
// message counts as somewhat longer than it is, for the callback that carries it.
constexpr uint64_t kMaxUndeliveredBytes = 4 * kMiB;
constexpr uint64_t kUndeliveredMessageOverhead = 256;

// ---- The etcd client.

// After this long a read of one key is sent to the next member.
constexpr Duration kEtcdReadTimeout = 1s;
// For listing a prefix, which may be large, for a change, which waits for a quorum's sync, and for
// a read from the only member, since there is no next one to try.
constexpr Duration kEtcdSlowCallTimeout = 3s;
// A read or a list that is answered after the first time shows that etcd is busy. For the second
// time, all reads then have the longer timeout. It is no longer than that timeout, so that an
// outage costs only one such wait, as kRivalAnswerTime assumes.
constexpr Duration kBusyEtcdAnswerTime = kEtcdReadTimeout / 2;
constexpr Duration kBusyEtcdTime = kEtcdSlowCallTimeout;
// Connections to one server that are kept open. A starting host makes about four calls at a time.
constexpr size_t kMaxIdleHttpsConnections = 8;
// A call that has timed out keeps its connection for this long, in case the server is only busy.
constexpr Duration kLateHttpsCallTimeout = 10s;
// How often the next call looks whether such a connection's handshake has ended.
constexpr Duration kLateHandshakePollInterval = 20ms;
// Between TCP's keepalives during that handshake, and the wait for each. Linux has none shorter.
constexpr int kLateHandshakeProbeSeconds = 1;

// How much of a long HTTPS answer is read at a time: one TLS record. Beast's default is 512 bytes.
constexpr size_t kHttpsReadBytes = 16 * kKiB;

// How often a request looks whether its server's name has been resolved for the first time.
constexpr Duration kNameLookupPollInterval = 2ms;

// How soon a change to a key's files is noticed. Each look is four system calls on the loop.
constexpr Duration kKeyFileCheckInterval = 1s;
// A node remembers so many certificates that came with signatures. Checking one costs several times
// as much as checking a signature, and keeping it takes a few KiB.
constexpr size_t kMaxKnownCertificates = 4096;

// What the holder of one certificate can tie up in an HTTPS server. A boot storm may add all of a
// host's VMs at once, each on a connection of its own. No request of the API comes near the size.
constexpr size_t kMaxHttpConnectionsPerCaller = 256;
constexpr uint64_t kMaxHttpRequestBytes = 16 * kKiB;
// A connection is closed if no whole request arrives for this long.
constexpr Duration kHttpRequestTimeout = 60s;

}  // namespace tierswap::tuning
