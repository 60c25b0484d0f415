# 2602 The window of evictions, and headroom for a guest that grows

This replaces the rule of [330](330-one-eviction-window-for-a-host.md) that narrowed the window.

## The problem

Storming guests mostly wait for a vacant frame. With direct I/O that was 13 to 42 points of stall, although 4,096 pages in flight and a median swap-out of 20 ms allow 200,000 pages a second ([2560](2560-what-the-fixes-after-0-3-0-gain-and-cost.md)). A scratch build logged each batch, each commit and the window.

## What a swap-out waits for

Median and p99.9, in ms. The first row is one run on an idle 32-core VM, with 8 workers and a window of 16,384. The second is a small storm with local room, on a machine at a load of 150.

| | For a worker | On it | For the loop | For room | Until durable | A commit's data and first sync | Its second sync |
|---|---|---|---|---|---|---|---|
| `kestrel-full` | 9; 102 | 3; 11 | 0; 22 | 0; 14 | 17; 450 | 4.7; 201 | 1.4; 198 |
| Busy machine | 1; 31 | 2; 63 | 3; 46 | 0; 5 | 18; 263 | 5.3; 109 | 2.1; 80 |

**The tail is the disk.** Even the second sync, which carries no data, takes 200 ms at times. No window can shorten that, so the target of 50 ms is met only while the disk does not pause.

## The narrowing was the fault

The window shrank by half a page for each swap-out that took 20 ms more than two commits, and grew by an eighth for each other. So it collapsed once a fifth were late, whatever made them late. On a busy machine it sat at 400 to 2,300 pages, which made latency the limit of the rate.

Eight guests of real pages ran with local room. The four variants ran at the same moment on that busy machine, twice.

| | Points of stall that were waits for a frame | Median window |
|---|---|---|
| Before | 0.6; 2.8 | 2,324; 1,411 |
| No narrowing | 0.6; 0.5 | 4,096 |
| Headroom for growth | 2.2; 0.1 | 1,213; 1,148 |
| **Both** | **Under 0.05 in both** | 4,096 |

The rule had been meant to keep swap-outs short. In simulation it hardly did, now that the window follows local room and overload leaves a guest one batch:

| Longest swap-out, ms | Full tiers, syncs of 50 ms | Full tiers, slow pool | A slower pool | A disk of 20 MiB/s | A slow processor |
|---|---|---|---|---|---|
| Before | 1,281 | 343 | 1,276 | 107 | 24 |
| Both changes | 1,552 | 329 | 1,252 | 193 | 23 |
| Both, and the least window while a write waits for room | 829 | 295 | 1,252 | 193 | 23 |

The last did 19% fewer pages in its one good case, and was dropped. `smoke` with syncs of 50 ms on the busy machine had a longest swap-out of 3.3 s against 2.1, in one run each. That is the price of removing the rule.

## Headroom for growth

A guest had frames vacant for two typical swap-outs, so every pause of the disk stopped all storming guests. Vacant frames cost a guest misses, unless it is growing: then it needs them a moment later anyway. So it now gets 0.4 s of its recent first touches, up to 1,792 frames. In simulation a guest waited 236 ms in a pause of 300, and now under 20.

The first version had no other bound, and the small guests of `servers` could end their warm-up with 7% more pages stored (paper). Beyond 1,024 frames a guest now gets one for each 32 pages that it has touched. The figures of [2601](2601-spending-free-extents-in-a-storm.md) and of the tables above are without that bound, which leaves the guests of `kestrel` 1,024 to 1,536 frames.

## Slow syncs

The window is 4,096 pages, plus 262,000 a second for the time of four syncs, less the time that the last commit's data took. It ends at 16,384. A sync's time is that of the last one without data. A whole commit's time would widen the window just where bandwidth is the limit, and only lengthen the queue.
With 15 ms added to each sync, 14 guests did 264,000 swap-outs against 136,000 without this and the headroom, at the same moment on the busy machine (one run). The two were not timed apart.

The snapshots take up to 130 MiB. They are not charged to the memory budget, which counts guests and the DRAM tier. They lower the machine's available memory, from which loans are made.

## What it costs `servers`

One host ran with and without the headroom and the widening, at the same moment on the busy machine. The first two pairs lack the bound on headroom.

| With; without | Stall, % | Demand swap-ins, thousands | Those from the pool | Bytes for a dirty byte |
|---|---|---|---|---|
| 1 | 3.5; 3.4 | 73; 74 | 4,974; 3,647 | 0.48; 0.51 |
| 2, with pauses of the disk | 29; 27 | 55; 55 | 4,703; 3,529 | 0.48; 0.52 |
| 3 | 3.4; 3.2 | 72; 71 | 7,596; 6,003 | 0.50; 0.50 |
| 4 | 4.1; 4.1 | 34; 36 | 5,746; 3,638 | 0.46; 0.50 |
| 5 | 6.5; 6.4 | 41; 41 | 2,464; 2,435 | 0.46; 0.44 |
| 6 | 5.1; 5.2 | 39; 42 | 2,555; 2,854 | 0.47; 0.56 |

Misses and wear are level, and there was no ping-pong. **But four pairs took 27 to 58% more pages from the pool,** and stall was up to 7% higher. The guess that the headroom did that was at least incomplete, since pairs 3 and 4 have its bound. More likely, this disk's slow syncs widened the window, and a quicker warm-up demoted with less choice ([457](457-sharper-demotion-and-the-balancer.md)). Then a quiet disk would show none of it. That has not been checked.
