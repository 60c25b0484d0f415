# 330 One eviction window for a host, which ignores the disk's own time

This replaces the window of [263](263-evicting-in-batches.md).

## The problem

Each guest had a window of evictions in flight, which was halved whenever a swap-out took 25 ms. On a disk whose syncs take longer than that, every swap-out is slow however few there are.
So the window fell to its floor, and a guest could evict only 16 pages in two commits. Two scenarios of the audit failed on such a disk.

## What a window is for

A victim in flight costs its guest nothing: it can still be read, and a store cancels the eviction. So stall alone would call for no window at all.
But thirty guests may each want 4,096 vacant frames, which is a gigabyte of snapshots, and a calm guest's swap-outs would queue behind them for a second. Both of those limits belong to the host, and not to a guest.

## Options

`smoke` ran with 50 ms added to every durable write, and `surge` with four pool nodes. Each figure is one run on 8 cores.

| | `smoke`: stall | Its longest swap-out | `surge`: the storming guests' stall | Its swap-out p99.9 |
|---|---|---|---|---|
| A window for each guest, halved at 25 ms | 70% | 106 ms | 54% | 49 ms |
| A fixed window of 4,096 pages for the host (f37a739) | 9.2% | 2,738 ms | 49% | 183 ms |
| **The same, narrowed while swap-outs queue** | 8.8% | 422 ms | 47% | 106 ms |

The fixed window is the simplest, and cures the stall. But when room is short, a whole window waits for the mover, and `status` calls a guest blocked after a second of that.

The chosen window takes two commits off each swap-out's time, and narrows if the rest is over 20 ms. TCP Vegas needs the shortest round trip for that, which is hard to know under load.
The last commit's time does as well here. If the disk's bandwidth is the limit, commits grow with the window and it never narrows, but then its upper bound holds the queue to two commits.

Guests divide the window as ports divide a switch's shared buffer (Choudhury and Hahne, 1998): each may begin evictions while it has fewer in flight than there is room left. That needs one counter and no queue,
gives busy guests equal shares at once, and keeps one more share free. In simulation, guests that offered 200, 4,000, 8,000 and 16,000 pages a second to a disk that bears 5,100 did 200, 1,581, 1,683 and 1,661.

## Wrong guesses

That a batch should shrink with the guest's share. Under overload batches fell to 8 pages, just when cores were short. A batch may now overshoot the share, and is cut to no less than 32.

That the window explained the tail of `storm`. With a fifth of it on 8 cores, the p99.9 was 218, 274 and 251 ms for the three options.
