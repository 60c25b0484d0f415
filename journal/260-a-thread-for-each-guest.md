# 260 A fault thread for each guest, on the core that took the fault

This replaces the choice of [026](026-where-a-fault-is-served.md).

## The problem

At 1.6x a real Redis lost 46% of its throughput on idle cores and 87% on busy ones. Each fault woke the host's loop on another core, and the loop then woke the guest's core again.
On a virtual machine a wake-up across cores costs about 20 µs, which is as much as all the work of a fault. The loop polled to save one of the two, but not when cores were short, and a fault
also queued behind encryption, moves and other guests.

## How guest RAM is backed

It stays a memfd under userfaultfd. The alternative was anonymous memory with `UFFDIO_MOVE`, which refuses a pinned page. That needs Linux 6.8 and a thread of ours inside QEMU, and Debian 12 has 6.1.
With a memfd, the daemon reads and punches pages from outside, the memory outlives the daemon, and a page can be unmapped without losing it, which [261](261-learning-of-accesses.md) relies on.
The same pager serves [pinned pages](229-asynchronous-reads-into-paged-ram.md), [several blocks of RAM](228-ram-in-several-blocks.md) and [KVM](237-a-guest-behind-kvms-mmu.md).

## Serving without the loop

Journal 026's threads took the loop's lock, and one that was preempted stopped every guest. The new thread takes no lock for longer than a copy:

- It takes the absent page with one compare-and-swap. From then on the loop changes neither the page nor its stored copy's version.
- It reads the page's entry of the index while the loop may be moving the record. A record authenticates as exactly one version of one page, so whatever else lies there fails to decrypt. The fault is then left to the loop.
- It tells the loop afterwards, in batches.

## Which core

First a small program measured the mean wait, in µs, for 15 µs of work. Each pair is from two 8-core virtual machines, and is one run.

| The handler | One busy thread | A thread that sleeps between faults | Four threads | Every core busy |
|---|---|---|---|---|
| Sleeps, wherever the scheduler puts it | 93, 81 | 104, 124 | 96, 149 | 112, 76 |
| Polls without sleeping | 48, 46 | 59, 115 | 57, 52 | 280, 339 |
| Follows the guest's core | 48, 100 | | | |
| Binds the guest to the handler's core | 56, 58 | | | |
| Binds both for 50 ms at a time (a lease) | 28, 27 | 48, 74 | 83, 58 | 29, 26 |
| **Follows, and binds the guest only while waking it (a handoff)** | 30, 34 | 67, 79 | 89, 64 | 36, 32 |
| The same at real-time priority | | | 74, 58 | 78, 48 |

Following alone fails as it did in 026: the scheduler sees the handler on the guest's core, and wakes the guest elsewhere.
A lease is a little faster than a handoff. But it keeps a guest on a core that may have become busy, an operator would see the guest's affinity changed, and a thread that the guest starts meanwhile inherits it.

Then the real pager, by `make bench-live`. The figures are the share of Redis's throughput that was lost.

| | Idle cores | Every core busy |
|---|---|---|
| On the loop, as before | 45.8% | 86.6% |
| A thread for each guest, woken plainly | 47.5% | 31.0% |
| With the handoff | 34.7% | 21.7% |
| **With the handoff, at real-time priority** | **31.1%** | **18.5%** |
| The same, with LZ4 for every page | 32.2% | 23.9% |

The daemon's CPU fell from 1.49 cores to 0.55. On one host of `servers`, whose guests mostly sleep, stall was 2.09% with the handoff, 1.98% with leases and 2.26% with the guest bound to the handler's core.
About a quarter of those guests' faults find them on a core other than the last. On both hosts it was 3.01% with plain waking, 2.54% with the handoff, and 2.26% and 2.31% at real-time priority.

## The choice

The handoff, at the lowest real-time priority. Without that priority the woken guest took the core, after 70% of its faults, before the handler had given it back its affinity. A thread that it
started then would keep one core for life, so a handler without the priority binds nothing.
The thread gives up the priority while it is busy for over half of the time, so a guest cannot use it to starve others. Neither thread leaves the cores that its operator allows it.
The guest's own affinity is noted in memory that outlives the daemon, so that the next daemon can restore it after a crash.

Only this design is in the history. The others were settings of one uncommitted build.

## Two later trials

**Polling, where the handoff is impossible.** With the daemons confined to two cores that Redis could not use, the fault thread polled for 300 µs after each fault. Redis lost 34.3% in place of 39.1% on idle cores,
and 26.6% in place of 29.4% on busy ones, while the daemon's CPU went from 0.45 cores to 0.99. Thirty guests' threads would compete for such cores, so we removed it again (it is in `5e00789`, and went in `1b91e80`).

**How often to ask `/proc` for the guest's core.** A guest that sleeps between faults finds every cache cold, and the question then costs 5.5 µs. Between two questions, a guest that has moved is woken on the handler's core.
Four intervals took turns of 370 ms within one run of `servers`, on one host. These are the guests' waits, in ms, on two machines.

| Asked at most every | Fault | 4 ms | **30 ms** | 150 ms |
|---|---|---|---|---|
| Waits of 10 to 200 µs | 3,437; 3,527 | 3,298; 3,317 | 2,988; 3,027 | 2,910; 2,894 |
| Waits of 0.2 to 2 ms | 2,817; 2,408 | 2,790; 2,337 | 2,867; 2,530 | 2,991; 2,768 |

With long intervals a guest is more often woken on a core that has become busy.

## Wrong guesses

- That taking faults off the loop was the gain. By itself it gained nothing on idle cores, and lost on `servers`, because the loop had polled and the thread does not.
- That zstd made faults slow. LZ4 for every page changed nothing that we could measure.
- The small program had real-time priority lose on busy cores. With Redis it won.

## What is left

Of a fault's 28 µs on its thread, 10 are the NVM's added latency, 4.5 `UFFDIO_COPY`, 3.5 the two changes of affinity, and 4 `poll` and `read`. The kernel spends about 20 more on the guest's side,
which includes the minor faults of tracking.
