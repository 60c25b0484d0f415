# 446. Cheaper handoffs, and a gain that only hid its cost

## The problem

On `servers`, 18 to 35% of faults find the guest on another core than its fault thread, and such a fault takes twice as long. Another 11% had a slow wake-up that nobody had traced ([440](440-the-handoff-still-pays.md)).

## Following a guest before it faults

A software event of `perf_event_open` reports each migration of a thread. So the fault thread can go along at once, and be asleep on the right core when the fault comes.
The commit is "Follow a guest's thread as soon as it migrates". These designs took turns in one run of one host of `servers`, on 12 cores.

| | Faults from another core | Migrations followed for each fault | Mean local fault, µs |
|---|---|---|---|
| Ask `/proc` at each fault | 26% | 0 | 162 |
| Read the core from the event's ring | 34% | 0 | 157 |
| Follow two migrations after each fault | 11% | 0.64 | 133 |
| Follow 16 | 4% | 0.98 | 128 |

That was the largest fall in stall of any design here, and it was finished and tested. Only then did we time the guest's side. In a small program, a migration took 82 to 86 µs unwatched and 115 to 120 watched.
The follower's arrival then took another 29 to 31 µs from a thread that was still running. So each migration costs the guest 33 to 65 µs to save it 30 to 38, at a moment that stall does not count. It was removed.

## The slow wake-ups

We recorded the context switches of all the processes of one host of `servers`, on 6 cores. This is what ran on the core between the fault thread and its guest.

| First to run | Share of wake-ups | Mean wait, µs |
|---|---|---|
| Nothing | 63% | 8 |
| Another guest | 19% | 175 |
| A daemon's worker | 5% | 376 |
| etcd | 5% | 240 |
| A pool node's loop | 5% | 165 to 261 |

Threads that wake during a fault queue on its core, and the scheduler then prefers them to the guest. The last two rows would not share a real host's cores.

## Other designs

On 32 idle cores of an AMD EPYC VM, taking turns within one run, with about 19,000 and 10,000 faults each. The cells are the mean local fault, and its p99, in µs.
The commit is "Try a second fault thread on the guest's core, and a short slice for its wake-up". Rows from the third on include the second.

| | `servers` | `vms` | |
|---|---|---|---|
| As it was | 145; 445 | 107; 459 | |
| **Lower the priority for a move, in place of raising it for each binding** | 142; 502 | 102; 451 | Installing fell from 27 to 21 µs, and from 23 to 18 |
| Give the guest a slice of 100 µs while it is woken, so that it is picked first | 148; 524 | 111; 471 | On 6 cores it saved the 5 µs that it costs |
| Give the daemon's other threads long slices | 145; 533 | | |
| Run the prefetcher during the read, unless it has just wanted pages | 142; 506 | | The look at `/proc` already fills that time |
| Wake a second fault thread on the guest's core while the first loads the page | 137; 529 | 107; 523 | On 6 cores it gained 7% |
| Bring the guest to the fault thread, with the short slice | 142; 630 | 114; 601 | |
| Poll for the pool's answer, at normal priority | 139; 463 | 101; 464 | A pool fault's median fell from 391 to 358 µs, and from 384 to 339. Its p99 rose by 14 and 3% |

Only the second row is kept. It gains 2 to 5% of a local fault, and adds nothing. A second thread for each guest is too much for 4% on one scenario.
Polling for the pool gains 2 to 4% of the stall, but the p99 is what misses its aim. At real-time priority that p99 was 7 ms.

## What is left

With the guest pinned for good, so that nothing moves and nothing is bound, and with the prefetcher and the fingerprint deferred, a local fault still took 120 µs, against 162 in the same run. So the handoff as a whole is worth at most a quarter of a fault.
On `vms`, where 3% of faults move, a local fault is 16 µs of delivery, 7 of lookup, 22 of reading and finding the core, 12 of decompression, 18 of installing, 5 after that and 18 of wake-up.
No design here came near to halving that. Fewer faults, and fewer from the pool, are the better lead.
