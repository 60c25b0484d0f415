# 2724. The window of uploads where syncs are slow

## The problem

A pair's window is what it has stored in the last 50 ms. If an upload takes longer than that on idle nodes, the pair stores less than a window in that time, so the window shrinks until it has reached its minimum. Nothing queues, and the pool idles.

## Options

Simulated, one seed, with 32 hosts that offer ten times what four nodes take in. The simulator stretches each sync by up to as much again.

| The window's time, when a sync takes 40 ms | Share of the best | Fair? | Longest wait |
|---|---|---|---|
| 50 ms | 0.34 | Yes | |
| Twice the quickest recent upload | 0.98 | No: hosts differ twofold, and the other overload tests fail | 1.45 s |
| **Five times the last seal's sync, within 50 to 300 ms** | 0.93 | 1,224 to 1,578 pages a host in 6 s, where a segment has 250 | 0.32 s |

The first two rows are of an earlier trial, with the relay. The second fails because under overload no upload is quick. It takes the queue for a fixed cost, widens the window, and so lengthens the queue.

## The choice

The seal. It is the second sync of a commit, and writes only the superblocks, after the data has been synced. So it does not grow with the window. An upload waits for the commit under way and for its own, which is four syncs at most, and the fifth is room for the transfer.

A node goes by its own disk only. So if one node alone has slow syncs, the others' windows towards it still shrink, which keeps uploads away from it. Where a sync takes under 10 ms, nothing changes.

## Not done

A long round trip closes the window in the same way, from about 20 ms. A node does not know a host's round trip, and a heartbeat's includes the queue at the port, which is the second option's trap. The least round trip since the connection began would do. Within one data centre it is under a millisecond, so this was left.

The window also stays at its minimum where the network is saturated by other traffic, as on the test cluster of 400 hosts. That is intended, since a larger one would only queue.
