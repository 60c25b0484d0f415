# 488. Room for a storm, and pacing at its end

## The problem

`surge` stalled its storming guests 24% ([466](466-a-storms-loop-again.md)), and under overload a guest could wait 1.5 s ([465](465-upload-permits.md)).

Figures are single runs on an idle 32-core VM. They vary much: the same build stalled `surge` 47% while its cores were being stolen, and 13% just afterwards.

## Where a swap-out waited

A 9 s cut of `surge`, with timers in a scratch build. At 131,000 pages a second the roofline is 1.4 ms for a worker's batch and two commits of 1.8 ms, so 5 ms.

| Design | Swap-out p50; p99.9, ms | Queue for a worker, mean | Storing, mean; longest | Longest commit | Storming guests' stall |
|---|---|---|---|---|---|
| With pacing, otherwise as before | 10; 81 | 0.6 | 10.4; 95 | 23 | 1.1% |
| **A worker joins and sums the batch's records** (two runs) | 8; 61 and 8; 97 | 0.6 | 7.3; 59 and 7.8; 119 | 18 | 0.7% |
| And 16 workers in place of 8 | 11; 115 | 0.2 | 9.8; 111 | 18 | 1.6% |
| 16 workers, LZ4 in place of zstd | 11; 109 | 0.2 | 12.3; 93 | 14 | 1.5% |
| 16 workers, vacant frames for 100 ms | 7; 50 | 0.1 | 7.1; 45 | 15 | 0.7% |
| That, with 32 MiB of demotions under way in place of 64 | 9; 105 | 0.2 | 10.3; 103 | 13 | 5.4% |

Copying and summing records had been 22% of the loop's samples. Joined batches pay for that with padding to whole blocks, 1 to 3%.

The wrong guess was that cores were the limit, since zstd is 31% of the other threads' time. But storing took far longer than any commit, so swap-outs most likely waited for room.
A page keeps its local room for some 150 ms after the demoter has chosen it. So demotion now runs ahead of a storm by a quarter of a second, with up to 128 MiB under way. Those two changes were not timed apart, and the ledger came with them.

| | Storming guests' stall | Swap-out p99.9; longest | Bystanders' fault p99 |
|---|---|---|---|
| `surge` before, the better run | 13% | 141; 143 ms | 1.9 and 3.5 ms |
| `surge` now | 0.6% | 25; 29 ms | 1.2 and 1.3 ms |
| Before: 30 guests, incompressible pages, 1.8 GiB into 10 GiB that are 80% full | 2.4% | 47; 53 ms | 4.7 ms |
| Now: the same into 5 GiB, so with room for half | 0.7% | 30; 30 ms | 1.9 ms, and 6.9 for the few faults of idle guests |

The last two have one host and an empty pool. With 100 such hosts, half a storm would offer each of eight nodes 6.7 GB/s (paper), so their guests would be paced.
Bystanders' long waits are nearly all in waking the fault thread and the guest, and not in reads or frames.

## The burst reserve

Keeping 20% spare always would put more pages into the pool on every host. So room is kept only for guests that have not yet swapped out a sixteenth of their memory. Only a simulated test shows its effect.

## Pacing

An overloaded pool takes a segment from each host every 0.6 s. Guests used that room at once, and then stood still.

| Longest wait, s | Simulated | A node loses power; is paused | `overload-faults` | Its longest swap-out |
|---|---|---|---|---|
| Before | 0.60 | 0.92; 0.87 | 1.44 and 0.91 | 1.9 and 1.6 |
| VMs may fill 1/32 of the ready room every 25 ms | 0.14 | 0.53; 0.48 | 0.85 | 5.2 |
| **And one batch in flight for a guest, whose saved pages are discarded within 100 ms** | | | 0.25 | 0.80 |

The last row also has the changes above. The simulated pool did 0.95 of its best, as before. Pacing shortens waits, and hardly their sum: the flooding guests stall 67%, against 69%. Grant p99 rose from 21 to 69 ms, perhaps from the small commits of 36 hosts on one disk.

It cannot bridge everything. When the disks of all four simulated nodes fell to 1 MiB a second for a second, a host with 512 KiB to pace waited 1.16 s.
