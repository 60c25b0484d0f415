# Faults from the pool while moves run flat out

## The problem

The target is a median within 1.5 times an idle pool's, and a p99 under 1 ms. `tiers/pool-busy` met it, but its segments are small and its writer is slow. So we added `tiers/pool-flooded`, in which demotion sends segments of 2 MiB as fast as it can.
On 8 cores the median was 335 µs against 274 when idle, but the p99 was 6.7 ms against 0.7.

## The profile

- A pool node's loop spends about 1 ms on each segment: it parses, checksums, copies and serializes it in one turn.
- The cores were 70% busy, and a daemon's thread waited 0.4 ms for one on average, and up to 25 ms. The loop has no priority over its node's own I/O threads.
- After 1 ms the fault thread gave up, and left the fault to the host's loop, which was as busy with the writers. That loop asked the same node again.

## What we tried

Each row is one or two runs on 8 cores, between runs of the unchanged code. The last column is from the five that were run in turn at the end, on two machines.

| Approach | p50, µs | p99, ms | Readers' stall |
|---|---|---|---|
| Unchanged | 316 to 376 | 6.7 to 8.9 | 32% |
| Segments of 256 KiB | 290 | 3.9 | |
| Real-time priority for the node's loop | 325 | 5.0 | |
| **The fault thread waits 3 ms. Kept** | 316, 335 | 3.4, 3.9 | 26% |
| 3 ms, and the node yields between the steps of storing a segment | 345, 365 | 2.7, 3.5 | |
| The same, with a short scheduler slice for its loop | 355, 398 | 2.4, 3.1 | |
| The same, with real-time priority instead | 316, 345 | 1.9, 2.8 | |
| 5 ms, real-time priority and segments of 256 KiB | 259 | 0.8 | |
| A change of design: 3 ms, and a thread of the node's that only serves reads | 266, 274 | 2.4, 2.7 | 22% |
| The same, with real-time priority | 237, 266 | 0.6, 0.9 | 19% |
| That thread and priority, with the former 1 ms | 237, 282 | 0.5, 4.5 | 21% |

We had expected one cause. There are three, and the p99 falls under 1 ms only when all are removed.

## The choice

The longer wait is kept. Its price is that a guest's other faults may wait 3 ms behind one, where they waited 1.
On 32 cores the p99 is now 2.4 ms beside demotion and 2.3 ms beside repair, and the median is 1.2 and 1.1 times an idle pool's. Compaction was not timed apart.

Small segments cost a quarter of the demotion rate, and would give Kestrel's nodes eight times as many to keep track of. Yielding gained too little for reordering a connection's requests.

**The reader thread is the way to meet the target,** and it cost no throughput. But the prototype (`4b1d66e`) checked neither fences nor callers, and the simulator could not run it. It also read with blocking calls, which suits only a file in the page cache:
a Kestrel node serves 25,000 reads a second from its device, so the thread needs a ring of its own. It was not kept.
