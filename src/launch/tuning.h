// The tuning constants of starting a guest.
#pragma once

#include "io/retry.h"

namespace tierswap::tuning {

// Between requests to a host daemon that is down, recovering or overloaded. There is no last
// attempt, because its running guests wait for it without a limit too.
constexpr RetryPolicy kLaunchRetry{.delay = 20ms, .max_delay = 1s};

// A daemon that is starting has not yet opened its socket to its `guest_group`. So a launcher
// believes that it lacks permission only after this many attempts, which take over 2 s. The same
// holds for a daemon that has ended before it has served.
constexpr int kMaxLaunchDenials = 8;

// An unpaged guest waits for its host to take back loans, until that has got nowhere for this long.
// Proxmox gives a start 30 s.
constexpr Duration kRepaymentPatience = 20s;
constexpr RetryPolicy kRoomRetry{.delay = 20ms, .max_delay = 500ms};

// How often a start that waits in QEMU's place looks whether it still has that place.
constexpr Duration kSwitchPollInterval = 500ms;

// A wait that is longer than this is explained on stderr. A boot storm's waits are shorter.
constexpr Duration kLaunchPatience = 10s;

// A swap disk's socket may be dead because the daemon has just ended. A start fails only if the
// socket is dead this often, each time just after the daemon has answered.
constexpr int kMaxDiskProbes = 20;
constexpr Duration kDiskProbeDelay = 100ms;

// How long a refused start waits for libvirt to connect, which it does within milliseconds.
constexpr Duration kMonitorConnectTimeout = 10s;

// How often the check of a migration looks whether QEMU has stopped for it, and how often once QEMU
// has written something. That may be within the guest's downtime.
constexpr Duration kArrivalPollInterval = 10ms;
constexpr Duration kArrivalStopPollInterval = 1ms;

// How often a guest that is loaded is checked again, until libvirt has accepted it. That mostly
// takes less than a tenth of a second, and each check stops QEMU for a few milliseconds.
constexpr Duration kArrivalRecheckInterval = 50ms;
// How often its host is reminded to watch its disk. A daemon that has restarted does not until
// then. A QEMU that sends no events is asked as often how far it is.
constexpr Duration kArrivalReminderInterval = 1s;

}  // namespace tierswap::tuning
