# 390 Where a fault's time goes, and when to poll

This adds to [260](260-a-thread-for-each-guest.md), which chose to serve a fault on the core that took it.

## The problem

`servers` stalled 1.6%, which is 170 µs for each demand swap-in, although the daemon timed most of them at 55 µs. We did not know where the rest went.
Nor had we compared the ways of waking on the real pager with several threads, or through KVM.

So an experimental build (`7e3dc9e`) noted the time of each stage, in the guest and in the daemon, and we joined the two records.
It also let several designs take turns of 370 ms within one run, because two runs on one machine can differ by more than the designs do.

| One host of `servers`, on 8 cores | Share of the stall | Mean wait, µs | Median |
|---|---|---|---|
| A local page or one in DRAM, with the fault thread on the guest's core | 26% | 90 | 79 for a local page |
| The same, with the fault thread on another core | 35% | 208 | 170 for a local page |
| A page in the pool | 27% | 430 | |
| A minor fault, caused by tracking | 11% | 5 | 3.4 |

These guests sleep between faults, and a quarter to two fifths of the time they wake on another core. The fault thread then took 41 µs to wake in place of 8, and found colder caches.
Worse, it believed for up to 30 ms that the guest was still on its own core, and pulled the guest there. On a loaded machine a tenth of those guests then waited over 780 µs behind another thread.

The medians of a local fault on the right core were these, in µs:

| To the fault thread | `read` | Binding | Index and prefetcher | NVM, with 10 added | Decrypting | zstd | `UFFDIO_COPY` | Fingerprint and report | Releasing | Back to the guest |
|---|---|---|---|---|---|---|---|---|---|---|
| 7.7 | 1.7 | 4.0 | 5.8 | 14.4 | 3.4 | 11.6 | 7.4 | 3.8 | 3.7 | 5.6 |

The kernel's part and the added latency come to 32 µs. So on these machines no pager can serve a sleeping guest in 30.

## Options

Each cell is the mean wait for a local page or one in DRAM, divided by that of the design of 260 in the same run. The first column has three quiet runs of `servers`.

| | 32 cores | 8 cores |
|---|---|---|
| Plain waking | | 1.03 |
| Ask for the guest's core at every fault, during the read. A guest on another core is woken wherever the scheduler likes | 1.15 to 1.21 | 0.90 to 0.94 |
| **The same, but first move to the guest's core** | **0.93 to 1.00** | **0.96 to 1.04** |
| The same, but bind the guest to the core where it faulted, and move afterwards | | 0.89 |
| One thread polls for all of a host's guests | 1.44 | 0.90 |
| That thread races each guest's own thread, so that no fault waits behind another guest's | 1.22 to 1.42 | 0.94 to 1.02 |

The shared poller was the change of design. It had the best median, 89 µs against 104, since its caches stay warm. But the scheduler often woke the guest behind another thread,
so its 97th percentile was 1.2 ms against 0.45, and it cost a core. We dropped it.

Two smaller trials gained nothing. Huge pages for the daemon's heap left stall at 2.20% against 2.21%. LZ4 would unpack 5 to 10 µs sooner than zstd, but takes 38 to 53% more room, which would send more faults to the pool.

## Several threads, confined daemons and KVM

A small program touched random pages of 256 MiB, with 160 MiB resident. Its threads either computed for 100 µs between touches, or slept for 200. These are mean waits in µs, on 8 cores.
The first three columns took turns in one run, and the last two in another, on another machine. A confined daemon had two cores in the first run, and four in the second.

| Cores | Threads | The design of 260 | Plain waking | A shared poller | The design of 260 | `17415aa` |
|---|---|---|---|---|---|---|
| Idle | One | 68 | 123 | 87 | 44 | 39 |
| | Four | 144 | 150 | 116 | 92 | 67 |
| | Four that sleep | 148 | 140 | 88 | 114 | 89 |
| Busy | One | 354 | 354 | 444 | 299 | 313 |
| | Four | 601 | 463 | 563 | 383 | 360 |
| | Four that sleep | 110 | 109 | 171 | 63 | 69 |
| Daemon confined | One | 124 | 122 | 75 | 93 | 78 |
| | Four | 102 | 105 | 73 | 95 | 65 |
| | Four that sleep | 110 | 108 | 79 | 87 | 65 |

Polling wins wherever the fault thread cannot be on the guest's core, and loses badly on busy cores: a fault thread that always polled made four threads wait 1,507 µs there, against 406.
So a fault thread now polls for 300 µs after a fault, but only if it cannot follow the guest, the last fault came as soon, and a fifth of the daemon's cores are idle. With fewer than four cores it never polls.

KVM leaves most faults to a worker of the kernel, which the fault thread took for a stranger and did not follow. So a real VM had plain waking. That worker runs on the virtual processor's core, and is now followed.
With `tiers/local.toml --guests kvm`, stall fell from 27.5 and 27.3% to 25.5 and 25.9%; the software KVM of these machines takes most of each wait. On `servers` through KVM, the shared poller waited 1.11 times as long as plain waking.

## Reads that block

With `nvm_direct`, the core went to sleep during each read. Polling for its completion cut the mean local wait from 233 to 210 µs. The reads of a prefetch now also start together, where all but the first used to be left to the loop.
One host of `servers` then stalled 3.9 and 3.7%, against 5.6 and 4.9%. Polling for the pool's answer gained 3 to 9% of those faults, so that wait still sleeps.

## Four fault threads for a guest lost

One read from the disk or the pool holds up a guest's other threads, and we expected that to be why a JVM does worse than on Linux. So a guest got up to four fault threads, on one edge-triggered epoll instance (`f0b50d3`, removed in `12ddaff`).

| | One fault thread | Up to four |
|---|---|---|
| Four threads, idle cores: mean wait, µs | 74 | 96 |
| The same with direct I/O | 175 | 235 |
| The JVM with direct I/O: throughput lost, ±2.5 points | 71.7% | 70.6% |

The guess was wrong. One thread already starts the reads of faults that arrive together, and stays awake and warm. Four threads each have to be woken.

## The choice, and a mistake

We first chose the fastest row, which binds the guest to the core where it faulted (`17415aa`). The guest could then resume a few microseconds before it was released, and a thread that it started
in that moment would inherit one core for life. We saw that, and judged it too rare to matter. An independent check then wrote a guest that starts a thread after each fault, and up to 67 of 8,000 were bound.
The design of 260 had a narrower form of the same fault, whenever the fault thread waited for the pool or a lock after waking a thread.

So the fault thread now moves to the guest's core first, and binds the guest only around the one `UFFDIO_COPY` that wakes it. None of 32,000 threads was then bound, and a test does the same.
That gives up most of the gain for guests that sleep. What remains for them is a shorter tail: on 32 cores the 99th percentile fell from 716 to 582 µs. Polling under the three conditions, following KVM's worker and the polled read all stay.

On one host of `servers`, in turn, the safe form stalled 2.21, 1.88 and 2.54%, and the unsafe one 2.01, 1.77 and 2.08%. In the small program it still waits less than the design of 260: 45 against 49 µs with one thread, and 83 against 131 with four.
A live Redis gained nothing: on idle cores both lost 33%, and on busy ones the new build lost 26% and the old one 19%, each with a standard error of 3 points.
