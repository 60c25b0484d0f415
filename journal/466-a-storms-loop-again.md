# 466. Halving what a storm costs the loop

## The problem

`surge` stalled its storming guests 33 to 36% on an idle machine. At 131,000 pages a second the loop has 7.6 µs for each, and took about 14.

## The roofline

| Limit | For each page | At 131,000 a second |
|---|---|---|
| The loop, if it only kept the index: some 20 cache misses (paper) | 2 µs | A quarter of a core |
| Its one copy of the record into the commit, with the checksum (measured) | 1 µs | An eighth |
| The disk, with local NVM full: one local and two pool copies of about 3 KiB | 9 KiB | 1.2 GB/s, on one machine all to one disk |

## What changed

Shares are of the loop's samples in `perf`, before that change. The machine was too busy to time each change alone.

| Work | Share | Change |
|---|---|---|
| Hashing each segment for its signature | About a fifth | A worker signs |
| Sweeping extents that the demoter had half emptied, and choosing among 32 | 9% | Above 64 MiB a second it empties whole extents, chooses among 8, and leaves no record behind to round a segment down |
| A 4 KiB copy of the block in which each record ends | 4%, and the freeing | Only for a block that a later commit goes on in |
| The tree of departing pages | About 5% | A hash table |
| LRFU counting its candidates again for each victim | 7% | A batch shares the count. `tierswap evaluate` gives the same faults for `servers` |

The demoter had been meant to stop choosing pages once it fell behind. But choosing slowed the loop, that slowed the guests, and so it never fell far behind.
It may now also have 64 MiB under way: a batch takes about 150 ms from choice to switch, so 32 MiB allowed only 220 MB/s.

## Figures

Each is one run. The *short* storm is the first 9 s of that of `surge`, with four pool nodes. Its guests swap out only for the last 5 s, so its stall reads lower. All but the first row lack the change to LRFU, and the first lacks all.

| | Swap-outs a second at the peak | Storming guests' stall | Swap-out p99.9 | Commits |
|---|---|---|---|---|
| `surge`, 12 cores of a shared machine, before | About 58,000 | 47% | 130 ms | |
| Short, the same cores | 65,000 to 70,000, with the loop 55% busy | 18% | 73 ms | 6 ms |
| Short, an idle 32-core VM, its disk rested | **129,000** | **2.5 and 2.8%** | 141 ms | 2.5 ms |
| The same VM, the next two runs, with two of the options below | 66,000 and 75,000 | 14 to 21% | 141 and 236 ms | 18 to 23 ms |
| `surge` on that VM, under `perf` | 86,000 to 132,000 | 23 and 25% | 307 ms | 5 to 12 ms, and up to 212 |

That VM's disk falls to about 430 MB/s under sustained writes, a third of what the storm needs. The loop is no longer the only limit, but it has no margin: it was 93% busy.
The tenants' fault p99 in that `surge` was 1.4 and 1.1 ms.

`bench fleet --hosts 4 --pool-nodes 4 --storm` finished 0.45 to 0.89 of its work within a second, at 91,000 to 116,000 pages a second, on the shared machine. Its NVM in memory copies on the loop, which a daemon's file does not.

`storm-half-room`, once on the shared machine: nothing refused, swap-out p99.9 41 ms and longest 43 ms, grant p99 8.9 ms, the bystanders' fault p99 2.1 ms. It offers only 52,000 pages a second, so it shows the buffer and not the rate.
`storm-buffered`, on 6 cores while that machine was far busier, refused nothing either: 119 ms, 158 ms, 24 ms and 2.4 ms.

## What did not help

| Option | Result |
|---|---|
| Workers as `SCHED_BATCH`, so that they do not preempt the loop that wakes them | 17% against 18% |
| Workers waking each other, in place of the loop | 14% against 18%, in a run with less stolen time. On the idle VM the disk hid the answer |
| Eight arenas and a background thread in jemalloc | 15% against 18%, within the drift |
| No sweeps that gain less than half an extent in a storm | `bench fleet` stored 5 to 19% fewer pages, in three pairs of runs |
| Judging a storm by the bytes stored, and not by those chosen | No gain was measured, and a simulated host did 905 of 1,000 writes five seconds after an overload, where its test wants 950. Why is not known |

A wrong guess: on the shared machine the loop waited for a core 40% of the time, beside four idle ones, and the first two options went after that. On the idle VM it waited 0%.

## What is left

| Of the loop | Share |
|---|---|
| Appending records, of which copying them into the commit is 11% | 17% |
| Applying commits to the index | 6% |
| Departures | 6% |
| Waking workers | 5% |

To lose the copy, a commit would have to write the workers' buffers where they lie, with checksums that the workers have made.

Writing victims ahead was not built. In `vms`, waits for a frame are under 0.6% of the stall. And a page that was written ahead must be read back before it is dropped, which a paused disk would block as well.
