// The tuning constants of the code that runs inside a guest's process.
#pragma once

#include <cstddef>

#include "base/units.h"

namespace tierswap::tuning {

// Between attempts to reach a restarting daemon. It is short because the guest's faults wait.
constexpr int kGuestReconnectDelayMs = 10;

// Whoever opens the RAM's file waits this long. Linux's own limit for that is at least a second.
constexpr Duration kLeaseCheckInterval = 250ms;

// Plugging in memory fails if its VM is not added within this time. The guest may be waiting.
constexpr int kHotPlugTimeoutMs = 5000;
// A smaller back end that a running QEMU adds is left unpaged, for a device such as ivshmem. Linux
// can use no DIMM that small.
constexpr size_t kMinPluggedBytes = 32 * kMiB;

// A DIMM's addresses are never used again, so a guest reserves this many times its maxmem. Unused
// addresses cost no memory. The most is what fits between the places that Linux uses unasked.
constexpr uint64_t kAddressesPerPluggableByte = 1024;
constexpr uint64_t kMaxPluggedAddresses = uint64_t{16} << 40;

// A longer read into paged RAM is made in parts, so that a guest cannot make its hypervisor
// allocate much.
constexpr size_t kMaxBounceBufferBytes = kMiB;

// The most asynchronous disk requests that run at once in one hypervisor; further ones wait. QEMU's
// own pool, for aio=threads, has as many threads.
constexpr size_t kMaxTransferThreads = 64;

// A migration waits this long for its target's first answer, and then sends every page. A target
// that cannot answer cannot take pages either.
constexpr int kPongTimeoutMs = 20'000;

}  // namespace tierswap::tuning
