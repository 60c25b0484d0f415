// The tuning constants of a host's ledger.
#pragma once

#include "io/retry.h"

namespace tierswap::tuning {

// Four witnesses need etcd for nothing while one of them is down. More would only add load.
constexpr size_t kWitnessesPerHost = 4;
// The witnesses that must have a catalog without a page's pool copy, unless etcd stands in.
constexpr size_t kWitnessesPerDrop = 3;
// The root names so many other nodes, which is enough for a pool of 20.
constexpr int kMaxBystanders = 16;
// A witness that fails is replaced after this long, or at once if fewer than three are left. Its
// successor needs the whole catalog, so the restart of a daemon should not cause that.
constexpr Duration kReplaceWitnessAfter = 5s;

// With the time that a write takes, the recorded head is then at most a second old.
constexpr Duration kHeadInterval = 750ms;
// A daemon that runs and reaches etcd puts its root back within this time, even if a call to an
// etcd that was down must time out first.
constexpr Duration kRivalAnswerTime = 5s;
// A host without a pool notices any etcd that has gone back by more than this from when it was last
// in reach. It costs an idle one two writes to etcd each time.
constexpr Duration kRenumberEmptySetAfter = 10s;
// A roll call after a cold start usually takes one round trip, so only a longer one is reported.
constexpr Duration kRollCallLateAfter = 5s;
// A witness that answers pings gets this long, since its disk may be very slow.
constexpr Duration kRecordTimeout = 30s;
// One that takes longer than this counts as out of reach, so that etcd can stand in for it.
constexpr Duration kRecordLateAfter = 500ms;
// Between the attempts on a witness or an etcd that fails, and between looks for late ones.
constexpr Duration kRecordRetryDelay = 100ms;
// A change is committed without asking first if another was recorded at most this long before it
// arrived. A longer time saves round trips, but leaves more writes unanswered when a host is cut
// off.
constexpr Duration kReachTrustTime = 20ms;

// A catalog that would only report dead slots follows the last one after this long. Room does not
// depend on it, since a refill, a compaction or an emptied segment gets its catalog at once.
constexpr Duration kLazyCatalogInterval = 5s;
// A host remembers this many parts' worth of changes. A witness that has missed more gets every
// segment.
constexpr size_t kCatalogHistoryParts = 16;
// A longer update takes the connection for bulk data, so that no head or fault waits behind it.
constexpr size_t kMaxUrgentCatalogBytes = 16 * kKiB;

// A manifest's count has that of the last catalog above these bits, which orders the two. A run
// makes neither 16 million manifests between two catalogs, nor a trillion catalogs.
constexpr int kManifestBitsPerCatalog = 24;
// A removal waits this long for a slow pool to store the manifest, which is half of what an
// operator's command allows. It waits less while no majority of the nodes responds.
constexpr Duration kManifestTimeout = 15s;
constexpr Duration kManifestUnreachableTimeout = 3s;

// A disk remembers the ends and the silences of so many runs of its incarnation. It keeps more, up
// to the second number, until a run has compared them with the ledger.
constexpr int kRememberedRuns = 16;
constexpr int kMaxUncheckedRuns = 1000;
// A daemon reads a node's head again after each failure, so it has only one or two in doubt.
constexpr size_t kRememberedHeads = 16;
// No daemon is restarted this often in one incarnation. Two random first boots are this close once
// in 2,000 times, and a host then gives up a disk that it could have kept.
constexpr uint64_t kMaxBootsOfAnotherCopy = 1'000'000;

// How soon after its first change a recovered host begins to delete segments again.
constexpr Duration kFirstChangePollInterval = 200ms;

}  // namespace tierswap::tuning
