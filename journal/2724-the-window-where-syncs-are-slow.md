# 2724. The window of uploads where syncs are slow

## The problem

A pair's window is what it has stored in the last 50 ms. If an upload takes longer than that on idle nodes, the pair stores less than a window in that time, so the window shrinks until it has reached its minimum. Nothing queues, and the pool idles.

## Options

Simulated, one seed, with 32 hosts that offer ten times what four nodes take in. The simulator stretches each sync by up to as much again.

| The window's time, when a sync takes 40 ms | Share of the best | Fair? | Longest wait |
|---|---|---|---|
| 50 ms, in 0.3.0 | 0.34 | Yes | |
| 50 ms, with fan-out and [the larger least window](2543-the-least-window-of-uploads.md) | 0.67 | Yes | 0.22 s |
| Twice the quickest recent upload | 0.98 | No: hosts differ twofold, and the other overload tests fail | 1.45 s |
| **Five times the last seal's sync, within 50 to 300 ms** | 0.93 | 1,224 to 1,578 pages a host in 6 s | 0.32 s |

The first and the third row are of an earlier trial, with the relay. So the floor by itself gains 0.67 to 0.93. The third fails because under overload no upload is quick. It takes the queue for a fixed cost, widens the window, and so lengthens the queue.

## The choice

The seal. It is the second sync of a commit, and writes only the superblocks, after the data has been synced. So it does not grow with the window. An upload waits for the commit under way and for its own, which is four syncs at most, and the fifth is room for the transfer.

A node goes by its own disk only. So if one node alone has slow syncs, the others' windows towards it still shrink, which keeps uploads away from it. Where a sync takes under 10 ms, nothing changes.

## What it costs, and a variant that lost

A wider window moves part of the queue from the permits, where the host that has had least goes first, to the nodes' ports, where the first to come does. That is the likely reason why hosts differ more. Simulated, over 10 s, one run each:

| The window's time | Sync, ms | Share of the best | The least that a host does, over the most |
|---|---|---|---|
| **Five syncs, within 50 to 300 ms** | 20; 39; 40; 41 | 0.95; 0.93; 0.93; 0.93 | 0.91; 0.83; 0.84; 0.75 |
| 50 ms and eight syncs, up to 240 ms | 20; 40; 41 | 0.96; 0.90; 0.91 | 0.71; 0.78; 0.84 |
| The same, up to 300 ms | 40 | 0.95 | 0.67 |

The spread was first taken for chance. But over 20 s the first row has 0.84, 0.85 and 0.78 for 39 to 41 ms, so some hosts are favoured for good. The cause was not found. The test demands three quarters, and so has little margin.

The variant was meant for a disk that is itself the limit, where a larger commit spreads its two syncs over more bytes. It gained nothing there: with syncs of 10 ms, the pool did 0.70 of what the disks can write, against 0.69. To do better, a commit's data would have to be written while the one before it syncs.

## Not done

A long round trip closes the window in the same way, from about 20 ms. A node does not know a host's round trip, and a heartbeat's includes the queue at the port, which is the trap of the quickest upload. The least round trip since the connection began would do. Within one data centre it is under a millisecond, so this was left.

The window also stays at its minimum where the network is saturated by other traffic, as on the test cluster of 400 hosts. That is intended, since a larger one would only queue.
