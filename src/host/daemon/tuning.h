// The tuning constants of the host daemon's control path.
#pragma once

#include "base/units.h"
#include "io/retry.h"

namespace tierswap::tuning {

// A shard that does not report its status within this time is shown as busy, so that a stuck
// loop does not pass for a dead host.
constexpr Duration kShardStatusTimeout = 1s;

// A reload reads the journal afresh if the running daemon has reused the part that it had reached.
constexpr int kMaxFollowingAttempts = 5;

// A change waits this long for its turn. Without etcd each one ahead of it takes many seconds to
// fail, and docs/api.md promises an answer within 30 s.
constexpr Duration kChangeQueueTimeout = 15s;
// A request that takes longer than this is answered with `unavailable`, and goes on.
constexpr Duration kApiAnswerTimeout = 28s;

// Removing a VM waits this long for its clients to go, since one that has just exited may not have
// been noticed yet.
constexpr RetryPolicy kVmClientExitRetry{.delay = 10ms, .timeout = 500ms};

// A start waits this long for the last user of its VM, which may be exiting.
constexpr RetryPolicy kFormerUserExitRetry{.delay = 20ms, .timeout = 5s};

// How many starting guests are answered at once; the others wait in the socket's backlog. One that
// connects and sends nothing for this long is hung up on, and asks again.
constexpr int kConcurrentLaunches = 16;
// So many of those may wait for a new VM, which needs etcd. Further ones are told to ask again, so
// that a guest whose VM exists and the check of a migration are always answered.
constexpr int kConcurrentAdmissions = 12;
constexpr Duration kLaunchRequestTimeout = 1s;

// How often a new daemon looks for guests that have attached again, until all have.
constexpr Duration kEarlierGuestPollInterval = 250ms;

// How often a host that has transient VMs looks for those whose guests have ended, and how long it
// keeps one whose guest has never attached, unless it sees the launcher end.
constexpr Duration kTransientVmPollInterval = 1s;
constexpr Duration kTransientVmStartTimeout = 60s;
// The same for a hot-plugged DIMM, whose QEMU runs already and attaches at once.
constexpr Duration kPluggedVmStartTimeout = 10s;
// A transient VM's quota is what must be swapped out, and its RAM divided by this besides. The
// pager needs some for the pages that it is evicting.
constexpr uint64_t kTransientSpareQuotaDivisor = 16;

// A host keeps so many presets, each a file and some hundred bytes of memory.
constexpr size_t kMaxPresets = 16384;
// A look at the machine's QEMUs takes milliseconds, unless one of them hangs in the kernel.
constexpr Duration kQemuCensusTimeout = 2s;
// How often it is repeated while a guest runs unpaged. What that guest has touched meanwhile is
// counted twice until then, which only lends less.
constexpr Duration kUnpagedDemandInterval = 1s;
// The control loop's workers write presets and take that census, one of each at a time.
constexpr size_t kControlWorkers = 2;

// A guest that starts so soon after it ended is restarting, as on a revert to a snapshot.
constexpr Duration kGuestReturnTime = 30s;
// A new guest's start fails once its VM could not be added for this long, which needs etcd. It
// would otherwise hold up libvirt, and a scheduler that could try another host.
constexpr Duration kTransientVmAdmissionTimeout = 30s;

// At a lower rate, the writes that a swap disk has in flight could outlast its guest's timeouts.
constexpr uint64_t kMinSwapRateBytes = kMiB;
constexpr uint64_t kMaxSwapRateBytes = 1024 * kGiB;

// A guest that is restored on its host within this time after it was saved keeps its limits.
constexpr Duration kGuestRecordLifetime = 7 * 24h;
constexpr Duration kGuestRecordSweepInterval = 1h;
// The metrics, which anybody may read, show only so much of a guest's UUID, since a handover takes
// the whole as proof. These 48 bits tell guests apart, and leave 74 random ones to guess.
constexpr size_t kPublicUuidCharacters = 13;
// A guest that arrives waits this long for etcd and its source's daemon, which may be restarting.
constexpr Duration kHandoverTimeout = 5s;
// For this much of that time, only the hosts that have a VM of the guest's name are asked.
constexpr Duration kHandoverByNameTime = 1s;
// Each host has this long to say whether a stock QEMU has an arriving guest's UUID. A host that is
// down holds up each such arrival for as long.
constexpr Duration kStockQemuSearchTime = 2s;
constexpr RetryPolicy kHandoverRetry{.delay = 100ms};
// It repeats that search for this long while a host that may well be its source is silent.
constexpr Duration kSilentSourceTimeout = 60s;
// While etcd is down, a source cannot be found if it has joined or moved within this time before.
constexpr Duration kKnownHostsRenewalInterval = 10min;

// The file descriptors that are set aside for the daemon's own files, timers and connections to
// other nodes. Too few would let the VMs' clients use up the process's limit.
constexpr uint64_t kDescriptorsPerHost = 256;
// A VM's sockets are made only while this many descriptors are free. So a host that restarts under
// a lower limit can still reach its peers, and take the commands that remove VMs.
constexpr size_t kSpareDescriptors = 64;
// The table of descriptors starts with so many places, of 8 bytes each. A guest takes about 20.
constexpr int kUsualDescriptors = 4096;

// How often a host writes its address to etcd, and how soon it tries again after a failure. The
// first bounds how long an etcd that has lost its data stays unaware of the host.
constexpr Duration kHostRegistrationInterval = 30s;
constexpr RetryPolicy kHostRegistrationRetry{.delay = 1s};

// A drain waits this long for its note in the data folder, and then goes on without it. It looks
// this often whether the note is there.
constexpr Duration kDrainNoteTimeout = 5s;
constexpr Duration kDrainNotePollInterval = 5ms;
// How many ended drains etcd remembers. A disk from before that many can bring its drain back.
constexpr size_t kRememberedDrains = 64;

// A caller waits 30 s for an answer before it repeats a change. One that passes no ticket is taken
// to have had one from this long after the last answer on its connection, which is well before.
constexpr Duration kImpliedTicketDelay = 15s;

// How long the order of changes is remembered, and so how old a ticket may be. A connection that
// is silent for half as long is closed.
constexpr Duration kTicketLifetime = 120s;

// The daemon's nice value. Many guests wait for it, so it runs ahead of them, but behind a pool
// node on the same machine.
constexpr int kHostNice = -10;

// How often a host looks at its disk while a guest is on its way there. Well below kDiskWatchTime.
constexpr Duration kArrivalDiskCheckInterval = 1s;

// Advice leaves out a host that has not told its load within this time.
constexpr Duration kLoadPollTimeout = 5s;

}  // namespace tierswap::tuning
