// The tuning constants of a pool node's accounts of its owners.
#pragma once

#include "base/units.h"

namespace tierswap::tuning {

// A sixteenth of a node's space is its reserve, which is never promised. With 1/32, a nearly full
// pool had no room left for repairs (journal/021).
constexpr uint64_t kPoolReserveDivisor = 16;
// Repairs may fill a node up to its last 1/32, which is half of the reserve.
constexpr uint64_t kHeadroomAfterRepairDivisor = 32;
// Compactions may fill it up to its last 1/256, since they are how a full pool gets room again. The
// rest lets catalogs grow. On a very small node it is the minimum, which holds a whole catalog.
constexpr uint64_t kHeadroomAfterCompactionDivisor = 256;
constexpr uint64_t kMinHeadroomAfterCompactionBytes = 16 * kKiB;
// A catalog may grow by this much beyond the room that there is, so that an owner can still free
// pages on a full node.
constexpr uint64_t kCatalogOverdraftBytes = 1 * kKiB;
// On a full node, drafts may be a third of the journal's state, themselves included. The log's
// spare room would allow three sevenths.
constexpr uint64_t kDraftOverdraftDivisor = 3;
// For this long after its last part, a draft gives way only to a later catalog.
constexpr Duration kDraftPriorityTime = 1s;
// By this time its sender has given up, however slow the disks are.
constexpr Duration kAbandonedDraftTime = 20s;
// A retired host's segments are dropped in commits of this many. More would delay other owners'
// puts.
constexpr size_t kRetiredSegmentsPerCommit = 1024;
// How often the node then looks whether that host's last space has come back.
constexpr Duration kRetiredHostCheckInterval = 100ms;

// ---- Upload permits ----

// Two nodes may have as much on its way to them as they have lately stored in this time, which is
// therefore about how long a ping or a catalog waits behind uploads.
constexpr Duration kUploadWindowTime = 50ms;
// A window whose time is less than an upload takes on idle nodes would close. An upload waits for
// the commit that is under way and then for its own, with two syncs each (journal/2724).
constexpr int kSyncsPerUploadWindow = 5;
constexpr Duration kMaxUploadWindowTime = 300ms;
// A node's windows add up to at least this, so that slow syncs or a long round trip do not close
// them. An empty window takes one upload of any size. With less, disks idle: see journal/2543.
constexpr uint64_t kMinUploadWindowBytes = 1536 * kKiB;
// No window is larger, and puts wait in the node while this much is being relayed to their partner.
// A connection is closed once it has twice as much unsent.
constexpr uint64_t kMaxUploadWindowBytes = 32 * kMiB;
// After about this long a host is told to ask again, so that it can try another node. Where a
// window's time is longer, that applies.
constexpr Duration kPermitWait = 100ms;
// A host that has died, or no longer needs its permit, holds up a window for this long.
constexpr Duration kPermitLifetime = 1s;

}  // namespace tierswap::tuning
