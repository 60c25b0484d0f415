# 461 Writes under the ledger

## The problem

Durable writes had not been measured with the ledger, and `bench fleet --guests nbd` did only about half of its work at 16 hosts for each pool node.

## One write

These are tracepoints of system calls, at depth 1, on four cores of a shared Intel VM whose one disk all nodes use.

| Step | µs |
|---|---|
| From the request to the first `pwritev`: encryption and two wake-ups | 75 |
| Six writes and `fdatasync` | 245 |
| To the witnesses' `pwritev`: the head, TLS and three wake-ups | 140 |
| The second witness's synced write | 225 |
| To the answer: three wake-ups | 110 |
| The client | 45 |

The two syncs take 187 and 120 µs alone, in a Python loop, so the roofline is 3,200 writes a second. No other single step takes a tenth. An overwrite of a pool page also signs a catalog, which with its making takes 90 µs, and waits for a third witness.
At depth 32 no thread is over 35% busy. Each write waits for parts of two commits and two rounds.

| Tried in that loop | Median, µs | Verdict |
|---|---|---|
| Folios of 4 KiB in place of 64 | 187 and 123 | No gain. They would only lower the fleet's "Written", which counts whole folios |
| Direct I/O for the record log | 117 against 120 | No gain |
| Two superblocks with each commit in place of three | 171 against 187 | 2% of a write. Not built |

## A host that has fallen behind

We guessed that signatures were the hosts' cost. But a host that keeps up has a flat profile, at 44 µs a request. One that has fallen behind spent its time on waiting itself, and so stayed behind.
These are single runs on those four cores, beside other work.

| Change | What it took of the hosts' time | Gain by itself |
|---|---|---|
| The benchmark draws pages without `std::generate_canonical`, which takes a logarithm each time | 16% | None in work done |
| The pacer wakes a VM's writes only until one is held back | Not profiled alone | With 10 hosts, 3,400 to 4,400 local writes a second of 4,500. With 16, 1,200 to 1,800 |
| Unrecorded changes are found by page, and wake only their own waiters | 10% | With 16 hosts, a read's median fell from 154 to 79 ms. No more writes were done |
| A long write's adjacent pages are swapped out together | Not used by the fleet | Filling through to the pool: 132 to 146 MiB/s before, and 138 to 179 after, in three runs each |

The last has a price. While the pool is away, a write of up to 64 KiB that has one pool page now changes none of its pages. It failed before too, but changed the others.

## All together

These are three alternating runs on an AMD VM of 32 cores. Its processors waited 11 to 138 s in each run for their host's, so the fleet's figures are noisy.

| | 063d5b6e | 5994f598 |
|---|---|---|
| Depth 1, writes a second | 780 to 960 | 883 to 968 |
| Depth 32 | 12,600 to 13,400 | 12,200 to 13,100 |
| Pool pages, depth 1 | 535 to 746 | 667 to 884 |
| Depth 32 | 7,700 to 9,200 | 8,200 to 10,200 |
| Filling, MiB/s | 243 to 287 | 332 to 375 |
| The fleet at 16 hosts a node: done | 38 to 95% | 77 to 91% |
| Its hosts' cores | 16.5 to 18.8 | 13.9 to 14.9 |

Only filling and the hosts' cores gain more than the noise. With `--pool-cores 10 --generators 22`, one run did all of its work, with a commit p99 of 0.6 s. At four hosts a node that was 9 ms.
A host with swap disks needs a quarter of a core, so one such machine cannot offer the load of 50 hosts for each of four nodes.

## Taken out

Storing a swap disk's adjacent pages together was removed again. Beside two flooding disks on a full host, a neighbour's 512 writes took 2.4 to 7.0 s with it, and 1.1 to 2.2 s without ([469](469-the-long-checks-run-whole.md)).

Swapping adjacent pages out together was taken out again in 7247067f, so that gain in filling is not in the tree.
