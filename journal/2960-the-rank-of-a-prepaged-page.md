# 2960. The rank of a prepaged page

## The problem

A loan is worth nothing until it is filled. With hindsight, the best division of `vms` stalls 0.30% if it is filled at once, and 0.75% if faults fill it. Yet every attempt to prepage more had lost ([280](280-dividing-a-hosts-memory.md), [483](483-idle-vms-demotion-and-lenders.md)).
We tried once more, for every guest that gains, and `vms` went from 31,000 misses to 78,000. Moving cold pages about should not double the misses, so the fault had to lie in the choice of victims.

It did. A page that has come in is mapped whether or not it is used, so it cannot leave until a scan has seen it, and a mapped victim is spared. Most prepaged pages are never used, and a growing guest is not scanned.
So when a borrower had to evict, or to repay, **its working set left and the unused pages stayed.**

## Options

All figures are **simulated**, with shared limits: one host in lock step, as in [2662](2662-prepaging-only-for-lasting-misses.md), on one seed. *Eager* prepages 16 pages a miss for nearly every guest. Each cell has the mean stall in %, and thousands of misses.
In this table a prepaged page costs its guest 4 µs.

| A prepaged page | `servers` | `vms` | `vms-flash` | Eager: `servers` | `vms` | `vms-flash` |
|---|---|---|---|---|---|---|
| Ranks as a prefetch, as before | 1.18; 81 | 0.57; 31 | 0.81; 41 | | | |
| Keeps its old rank, but waits for a scan | 1.17; 81 | 0.55; 30 | 0.79; 41 | 1.42; 99 | 1.34; 78 | 1.57; 74 |
| The same, and pays for two scanned pages | | | | 1.41; 96 | 1.07; 52 | 1.29; 53 |
| Keeps its old rank, and is unmapped at once | 1.14; 77 | 0.50; 26 | 0.76; 38 | 1.21; 79 | 0.49; 19 | 0.85; 33 |

In the next it costs 1 µs, since a worker loads it.

| A prepaged page | `servers` | `vms` | `vms-flash` | `vms-waking` | `shifting` |
|---|---|---|---|---|---|
| Ranks as a prefetch, as before | 1.17; 80 | 0.55; 31 | 0.78; 42 | 1.14; 100 | 1.20; 104 |
| Has its block scanned at once | 1.17; 79 | 0.52; 26 | 0.79; 39 | | |
| Is unmapped at once | 1.14; 77 | 0.49; 26 | 0.74; 39 | 0.94; 76 | 1.17; 96 |
| Is unmapped 60 ms later | 1.14; 78 | 0.49; 26 | 0.75; 39 | 0.93; 75 | 1.17; 97 |
| Stays mapped with its old rank, may leave at once, and is not spared | 1.18; 81 | 0.49; 27 | 0.73; 39 | 0.95; 80 | 1.12; 95 |
| **The same with no rank: it leaves first, until a scan finds it used** | 1.17; 81 | 0.49; 27 | 0.74; 39 | 0.95; 80 | 1.13; 96 |

We first took the gain to come from seeing which pages are used. But a late unmapping lost nothing, and then none at all lost next to nothing. What matters is that the unused ones can leave.

Unmapping ordinary prefetches in the same way lost: `servers` went from 1.14 to 1.26%, with two fifths more minor faults.

## The choice

The last row. It asks nothing of a policy. It needs no message to the guest, where unmapping would take one for every two pages, and it causes the fewest minor faults, which cost most through KVM. Its price is that a prepaged page which was used can leave before a scan has shown that.
The largest loss of a lender on `vms-waking` falls from 1.19 points to 0.43. The bytes written are level.
