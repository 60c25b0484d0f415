# 4202. A window of uploads for each host

## The problem

When the pool gives a host only 50 MB/s, its guests stopped and went. In `kestrel-full --steady-drive --pool-rate 48MiB`, they swapped out between 1,800 and 12,700 pages in a quarter of a second, and swap-outs took up to a second.

A pair's window takes one segment however slow its nodes are, and eight nodes make 56 pairs. So one host got 56 permits, each node stored its share in one long commit, and room came in lumps about 1.7 s apart. The pacer's 16 MiB bridge less than that.

## Options

| Option | |
|---|---|
| A node grants only a few permits while its own disk is behind | Not built. It changes how every pool is shared, and where many hosts share one, each has few segments under way anyhow |
| A fixed limit on a host's uploads | Not built. It would limit a pool with slow syncs to that much in each round trip |
| **As much as the pool has lately stored for the host** | It starts at eight segments, and doubles in each round trip until uploads queue |

One run each, of processes on a shared machine, with stand-in drives. A pool node is killed for half of the 6 s. The last two rows also have [the narrower window of evictions](4200-the-longest-waits-of-an-overloaded-pool.md), so only the puts' times are this change's alone. A run without that was lost to a time limit.

| The window's time | A put's p90, ms | Swap-out p99; p99.9, ms | Longest wait, ms | Demoted, both copies, MB | Storming guests' stall, % |
|---|---|---|---|---|---|
| No window | 2,186 | 841; 1,027 | 205 | 416 | 81 |
| **400 ms** | 567 | 158; 422 | 242 | 387 | 81 |
| 600 ms | 823 | 150; 224 | 128 | 362 | 79 |

The second row's longest times are of its first half second, in which one commit of the host took 158 ms. With 600 ms the pool did no more, and some quarters of a second again had no segment.

The window's time is at least twice the quickest recent upload, so slow syncs do not close it. That rule failed for [the nodes' windows](2724-the-window-where-syncs-are-slow.md), since it takes a queue for a fixed cost. Here it can only widen the window, and the permits still apply. An upload stops counting after three of those times, so that a node which hangs cannot fill it.

## What it costs

The pool stored 7 to 13% less in those runs, probably since a node idles now and then with so few segments under way. Guests dirtied 562 and 590 MB, against 590. A storm's first uploads are limited to 17 MiB for one round trip.

## What stands in the way

The stall itself is arithmetic. This host has no room, so its guests get what the pool takes, which is a quarter of what they offer.
