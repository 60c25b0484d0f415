// The tuning constants of what a shard's front ends share.
#pragma once

#include "base/units.h"

namespace tierswap::tuning {

// How often memory is divided again. A guest that wakes up waits about one round for more frames.
constexpr Duration kBalancingInterval = 100ms;
// While a claim waits, the frames that borrowers have given up are passed on this often.
constexpr Duration kGrantInterval = 15ms;
// After a restart, guests attach again within this time of each other, unless they are stopped.
constexpr Duration kLenderReturnTimeout = 5s;
// A guest that starts this soon after one of its name has ended is taken for the same.
constexpr Duration kGuestRestartTime = 10s;

// A guest is stalled while its waits exceed both of these shares, each averaged over the time
// beside it. The first is Kestrel's bound for the 99th-percentile VM, which a sound fleet has
// guests beyond. So the second is higher, and its short time lets the verdict end within 5 s.
constexpr double kSustainedStallShare = 0.05;
constexpr Duration kSustainedStallTime = 30s;
constexpr double kRecentStallShare = 0.1;
constexpr Duration kRecentStallTime = 2s;
// A longer wait shows as a blocked guest while it lasts, and must not linger as a stall.
constexpr Duration kMaxCountedWait = 1s;
// The averages fade in steps of at least this length, so that most faults pay nothing for it.
constexpr Duration kStallMeterStep = 10ms;
// A stalled guest that is served this many swap-ins and swap-outs a second, three times a Kestrel
// guest's, waits because it asks for too much, and not because it is served slowly.
constexpr double kThrashingPagesPerSecond = 1000;

// A guest's cgroups are read this often. That takes a worker some tens of microseconds for each.
constexpr Duration kEnclosurePollInterval = 250ms;
// So much of a cgroup's limit, and one part in so many more, is left for what its processes take
// between two readings, for their code, and for the copy with which a huge page is made.
constexpr int64_t kCgroupReserveBytes = 32 * kMiB;
constexpr int64_t kCgroupBytesPerReservedByte = 64;
// The machine keeps as much from entitlements. From loans it keeps this much, and one part in so
// many of its DRAM, for a process that takes memory faster than guests can give it back. On
// Kestrel's hosts that is 20 GiB, which is more than an unpaged guest.
constexpr int64_t kLoanReserveBytes = 128 * kMiB;
constexpr int64_t kMachineBytesPerLoanReserveByte = 16;
// Larger loans take longer to repay, so it keeps one more page for so many that it has lent.
constexpr int64_t kLentPagesPerReservedPage = 4;
// Until they have been seen to, guests are taken to repay this many pages a second, as on a very
// busy machine. The measured rate is averaged over the time below. Its floor makes a burst fade
// even while nothing can be swapped out.
constexpr double kAssumedRepaymentRate = 32'768;
constexpr Duration kRepaymentRateTime = 1s;
constexpr double kLeastRepaymentRate = 4096;
// A guest's oom_score_adj. The kernel then takes any ordinary process first, unless the guest holds
// four fifths of the machine. It still takes a guest before the daemon, D-Bus or udev.
constexpr int kGuestOomScoreAdjustment = -800;

// A throttled VM gets its next pages this often.
constexpr Duration kThrottleRefillInterval = 20ms;
// A VM may save up its swap rate for this long.
constexpr Duration kSwapRateBurstTime = 1s;
// The write budget is saved up for an hour in all, which at 1 TiB a day covers Kestrel's storm of
// 30 GiB a host. Any VM may spend the first part, and the second is kept in equal shares.
constexpr Duration kWriteReserveTime = 45min;
constexpr Duration kWriteShareTime = 15min;
// A debt, as after a large checkpoint, takes at most this much of the budget, so no guest stops.
constexpr double kMaxWriteDebtShare = 0.9;
// What has been spent is saved for the next daemon whenever it has moved by the budget of this
// time.
constexpr Duration kSpentBudgetStep = 5s;
// Status names the limit that delayed a VM for this long.
constexpr Duration kThrottleShowsFor = 5s;

// The bounds on the evictions that a host has in flight. At 131,000 swap-outs a second the upper
// one is 31 ms of them.
constexpr double kMinEvictionWindowPages = 256;
constexpr double kMaxEvictionWindowPages = 4096;
// While they wait for the drive's syncs, more may be in flight: enough for twice Kestrel's storm,
// in pages a second, up to a limit. The snapshots of all 16,384 take up to 130 MiB.
constexpr double kPeakEvictionRate = 262'000;
constexpr double kMaxEvictionPagesForSyncs = 12288;
// A guest's share when the window is full.
constexpr double kMinEvictionSharePages = 16;

}  // namespace tierswap::tuning
