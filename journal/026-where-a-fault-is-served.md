# Faults are served by the shard's own thread, which polls while it pays

[260](260-a-thread-for-each-guest.md) has since replaced this choice.

## The problem

Waking a sleeping core costs more than all the work of a fault. `tierswap bench --primitives` on a quiet 8-core VM:

| Handler | p50, µs | p99, µs |
|---|---|---|
| Asleep on another core | 57.9 | 89.1 |
| Polling | 17.8 | 46.0 |
| Asleep on the guest's own core | 7.9 | 13.0 |

The last looks best by far, and burns no core. We expected it to win.

## What we built

**Sleeping.** The shard's loop watches each userfaultfd.

**Polling.** The same, but the loop does not sleep while faults are frequent.

**Following** (commit 8943e73, removed in 318aef4). Each guest has a thread, pinned to the core where
`/proc` last showed the guest. It takes a lock on the shard's loop, serves the fault, waits out the NVM's
10 µs, lets go, and only then wakes the guest.

All ran half of `steady` (one host, 30 guests, 25 s measured) on quiet 8-core VMs. These are single runs on two
machines whose speed drifts, so differences under a fifth mean little.

| | Mean stall | Wait p50 / p99, µs | All daemons, cores |
|---|---|---|---|
| Sleeping | 1.30% | 92 / 841 | 1.21 |
| Polling | 1.07% | 60 / 708 | 1.56 |
| Following, at real-time priority | 3.62% | 119 / 4,100 | 1.52 |
| The same, dropping to idle priority to wake the guest | 1.08% | 67 / 866 | 0.97 |
| Following, with each guest pinned to a core | 0.84% | 41 / 729 | 0.87 |

With both hosts on the 8 cores, so that cores were scarce: sleeping 4.2%, polling 4.1%, following 5.3% at real-time
priority and **15.5%** without it.

## Why following lost

- **The guest does not stay.** The scheduler sees the follower on the guest's core and wakes the guest elsewhere: after
  nine faults in ten. Idle priority brought that down to one in three. The bare figure holds only because both are pinned.
- **A lock held across a preemption stops every guest** of the shard, for a whole time slice. Only real-time priority
  prevents most of that, and it needs privilege.

We also tried, on bare faults, a thread on the guest's core that only delivers the wake-up while a poller does the work. It
was slower than polling alone (47 against 36 µs). We think that the poller took each event before that thread saw it.

## The choice

Polling: one thread, no lock, no privilege, and no worse than sleeping when it has to give up. Each fault buys a
millisecond of it, so an idle host never polls. It stops with fewer than four cores, or when more than three quarters of
them have runnable threads. Pool nodes do not poll.

Where an operator pins virtual CPUs anyway, following is about a fifth better on half the CPU, and worth bringing back. We would not
pin guests ourselves.
