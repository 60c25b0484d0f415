# 331 Where the loop's time went in a storm

## The problem

A storm asks a host for 131,000 swap-outs a second. In `surge` the storming guests stalled 39% on 32 cores, and `flat-out`, whose local NVM has room, saved about 145,000 pages a second on 8 of them.
On machines with 8 cores, the scheduler's counters showed the limit in both: the shard's loop was running, or waiting for a core, 96 to 100% of the time, while a third of the machine was idle.

## What the loop did, and what became of it

The shares are of the loop's time, from `perf` on 8 cores.

| Work | Share | Change |
|---|---|---|
| Replacing pages of the DRAM tier with others that nobody would read either | A third, flat out | A VM's offers to a full tier are earned by its swap-ins (6ab5f74) |
| Freeing the snapshots that workers had allocated | A sixth | The worker that punches the holes frees them (da462dd) |
| Encoding, checksumming and serializing segments, with the page faults of their buffers | A seventh, in `surge` | A worker and the I/O thread do it (1793bf5) |
| Searching extents for record headers | A tenth, in `surge` | A worker finds them, and the loop only confirms them (1793bf5) |

A commit also starts the writeback of each long run before it copies the next (d92a1b8). The journal then wrote 848 MB a second in 61% of its time, where it had written 770 in 70%.

## Figures

Each is one run on a machine with 32 cores that ran nothing else.

| | Target | At 6b03f82 | Now |
|---|---|---|---|
| `surge`: the storming guests' stall | 10% | 39% | 6.5% |
| Its swap-out p99.9 | 50 ms | 73 ms | **61 ms** |
| Its other tenants' fault p99 | 1 ms | 0.3 and 1.1 ms | 0.3 and 0.7 ms |
| `flat-out` on 8 cores, swap-outs a second | 250,000 | 138,000 and 150,000 | **194,000** |
| The same on 32 | | | 255,000 |

The margin is small. At the peak of `surge` the loop is still 94% busy, and a shorter run of the peak alone, on that machine when it had become slower, stalled 29%.
On a machine with 8 cores, which the guests and four pool nodes share, the peak stalls 60% where it stalled 70%.
The disk is not the limit: one bare writer synced 2,756 MB a second there, and `flat-out` writes 540 to 730. On 8 cores the cores are the limit, and zstd takes the most. On 32 it is the loop, and no one item takes a tenth of it.

## What we tried and did not keep

| Option | Gain | Why not |
|---|---|---|
| LZ4 once a batch has waited 0.3 ms for a worker, and not 5 ms | 213,000 flat out | Guests warm up in a storm too. Their pages then took more room, and `servers` had 17,500 faults from the pool in place of 9,900 |
| The host's loop at nice -20, level with pool nodes on its machine | On 8 cores, 25 to 43% stall at the peak of `surge`, against 53 to 68% | The other tenants' fault p99 doubled |
| Workers at a lower priority than the loop | None | |
| Prefetching the next record into the loop's cache | None | |
| Eight of jemalloc's arenas in place of one, and a slower release of its memory | None | |
| Always demoting whole extents | 51% against 54%, within the drift | |

The first row led us to remove the pager's switch to LZ4 altogether, after the figures above were taken. In turn on 8 cores, `flat-out` saved 153,000 and 137,000 pages a second without it, and 155,000 and 135,000 with it.
`servers` had 7,900 and 6,300 faults from the pool without it, and 8,900 with it.

## A change of design: straight to the pool

While local NVM is full, each new page is written locally, and another is read back, checked and sent to the pool. 4a7363a instead gathers the new pages of VMs that only write into segments, and uploads those.
That saves a third of the bytes written, and half of the loop's work.

On 32 cores, with a window of 8,192 pages, **the peak of `surge` stalled 0.7%,** and the full rate was kept. On 8 cores it gained nothing, since the pool nodes need the cores.
We removed it again (93e375c), for three reasons. A swap-out then waits for the pool, and the prototype has no way back to local NVM when an upload hangs. The p99.9 rose to 94 ms.
And it sends the newest pages to the pool while older ones stay, which suits a guest that never reads them, but perhaps not one that is warming up. It is the first thing to finish if storms must cost less.

## First touches

One guest wrote 2 GiB of fresh pages, with frames to spare, on a busy machine. Without a pager, the first touch of a page of a memfd took 3.8 µs there.

| Order | In order | Runs of 64 pages, in random order | Every page at random |
|---|---|---|---|
| Wait for each page | 2.4 µs | 6.4 µs | 19 µs |

The prefetcher already fills zero pages ahead of a run, on other cores, and a guest's kernel hands out memory in runs. Filling the neighbours of every first touch would mend the last column,
but would push real pages out for zeros in a guest that uses its memory sparsely. We did not build it.

**Writing all of `full-size` once missed its 60 s.** On the 32-core machine we stopped it after 178 s. In its first seconds the guests stalled only 14 to 18%, so the daemon was not the limit then.
A profile of two such guests on 8 cores showed that over half of their own processor time went to the benchmark's scans of their memory. Large guests are now scanned less often, and those two wrote their 32 GiB in 51 s in place of 61.
That may not explain all of the 178 s, and we have not run the four again.

## Overload

`tests/overload_rows.py` plays `uneven`, whose tiers are 78% full and overwritten at random, faster and faster. On 8 cores nothing was refused, and the rate never fell.

| Swap-outs offered a second | 9,400 | 18,800 | 37,500 | 75,000 | 150,000 |
|---|---|---|---|---|---|
| Done | 7,100 | 11,700 | 15,700 | 19,100 | 19,600 |
| The longest wait | 31 ms | 35 ms | 57 ms | 88 ms | 158 ms |

A guest that waits offers nothing meanwhile, so this is a closed loop. The unit test `Eviction` repeats it in simulation, with disks that are the limit, and `Overload` does so with writes that do not wait for each other.
