# 4201. Permits by rank, and not by luck

## The problem

With syncs of 40 ms, the slowest of 32 hosts did 70 to 83% of what the fastest did, where the test demands 75. [2724](2724-the-window-where-syncs-are-slow.md) had not found the cause.

All figures are simulated, with 32 hosts that offer ten times what four nodes take in.

## The cause

A node's windows open together, when a commit ends, which is every 120 ms here. A request waited 50 to 150 ms, after a queue at the node's port. Whoever was there at that moment was served, and whoever had just left was not. So the hosts that had uploaded least got a permit for 70% of their requests, and those that had uploaded most still for 39%.

## Options

| | Seeds | The least that a host does, over the most | Share of the best | Longest wait, s |
|---|---|---|---|---|
| Before | 8 | 0.70 to 0.83; four fail | 0.91 to 0.93 | 0.27 to 0.39 |
| Hosts are compared over 3 s, not 1 | 4 | 0.79 to 0.85 | 0.92 to 0.94 | 0.29 to 0.39 |
| Over 4 s, forgotten once a host is passed over ([patch](4201-a-longer-memory.patch)) | 8 | 0.73 to 0.80 | 0.90 to 0.94 | 0.27 to 0.39 |
| A request waits about 160 ms | 4 | 0.78 to 0.83 | 0.89 to 0.92 | 0.27 to 0.34 |
| It waits for a window's time, with that patch, and the host gives up after 250 ms as before | 8 | 0.73 to 0.85 | 0.87 to 0.91 | 0.39 to 0.76 |
| The same, and the host waits 700 ms | 8 | 0.73 to 0.81 | 0.91 to 0.94 | 0.32 to 0.39 |
| **That, without the patch** | 8 | 0.84 to 0.88 | 0.91 to 0.94 | 0.24 to 0.34 |
| **With all of this page** | 12 | 0.79 to 0.87 | 0.90 to 0.94 | 0.24 to 0.39 |

The first guess was that a second is too short a memory. A longer one helps, but lengthens the starvation below. Forgetting for a host that is passed over forgives just those that were rightly passed over.

A permit that is granted after its host has given up blocks a window for a second, which is why the host's timeout had to grow. A silent node is now noticed by its pings instead, so a host pauses for 0.32 s and not 0.7. A host of 0.4.0 beside a newer node with such slow syncs has the short timeout, as in the fifth row. Where a sync takes under 20 ms, a request waits as long as before.

## A host that began first was starved

A host that had the pool to itself for 0.8 s ranked last until all the others had caught up with it. Uploads now count against a host only while permits are contended. The node still counts those that it granted itself, so that no host can understate much.

| Four seeds | Its pages in the next 2 s, over another host's | Its longest wait, s |
|---|---|---|
| All uploads count | 0.45 to 0.80 | 0.19 to 0.77 |
| **Only contended ones** | 1.09 to 1.16 | 0.19 to 0.39 |

## What stands in the way

The share of the best is still close to the nine tenths that the test demands: one seed in twelve had 0.90. Beside a slow disk, one seed in four had hosts at 0.77 of each other, against 0.82 at worst when all uploads counted.
