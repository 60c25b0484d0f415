# What is left of the wear on nearly full tiers

## The problem

The target is 2.5 bytes of NVM for each byte that guests dirty. `squeezed` wrote 2.7, and three hostile workloads 3.1 to 7.5. This is where the bytes went at 6b03f82, in single runs.

| | Changed pages | Unchanged pages whose copy was dropped | Journals and sector edges | Demotion, two copies | Compaction | All |
|---|---|---|---|---|---|---|
| `squeezed` | 1 | 0.49 | 0.32 | 0.85 | 0 | 2.67 |
| `handover` | 1 | 0.05 | 0.30 | 1.50 | 0.2 | 3.12 |
| `lopsided` | 1 | 0.28 | 0.48 | 1.87 | 0.1 to 1.2 | 3.4 to 4.9 |
| `greedy` | 1 | 2.3 | 0.6 | 2.2 | 0 to 1.3 | 6.2 to 7.5 |

In `squeezed`, the third column is mostly the host's journal, which is written twice (0.11), the pool's (0.05), and the neighbours' bytes in a gap's first and last sector (0.05).

## What we tried

These are single runs on 8 cores, of `squeezed` shortened to 50 s unless they name another. Unchanged, it gave 2.61 and 2.69. The prototypes were switches of one build, which `fc0dc0c` keeps as it last stood.

| Approach | Bytes | |
|---|---|---|
| Keep copies: reclaim garbage first in both tiers, and drop a copy at once after a write fault | 3.27 | No fewer unchanged pages were written, and compaction took over |
| The same, but keep only a fixed part of the pages' copies, so that those last | 3.17; `greedy` 7.9 | 2% fewer swap-outs |
| Keep at most 7% of local NVM spare, in place of 15% | 2.57 | Cleaning ate half of the gain |
| Demote only the coldest tenth, in place of a quarter | 2.59 | Within the noise |
| **Leave gaps to refills while those go on. Kept** (81ecdef) | `greedy` 6.1 and 5.9, from 7.5 and 6.5 | Compaction fell to nothing |
| **Cap ping-pong at 3% of the writes. Kept** (c9b7da0) | | It had been 22% in `tiers/pool` |
| A change of design: write cold pages straight to the pool | **2.35** | Stall rose from 2.1% to 3.5 and 4.7% |

**We were wrong to expect much from copies.** A copy saves a write only if it lasts as long as its page stays resident. The guests of `squeezed` have 240 MiB resident on each host, which has about 30 MiB to spare in both tiers.
No order of dropping changes that. `greedy` scans memory that it mostly only reads, so there it is the largest part.

**Compaction** ran because a scan frees single segments all the time. Each was compacted as soon as it passed the threshold, and the demoter, finding no gaps, spent the freed blocks on a new segment.
Now a host that is refilling compacts only if its segments as a whole pass the threshold. Over 60 drawn scenarios in simulation, compaction fell from 0.20 to 0.04 bytes. That includes 78f4384, which keeps refills out of a segment that is being compacted.
Our first version held back however full the pool was. The 60 scenarios passed, but in 4 of 2,000 more, all 95% full, one host kept its gaps while another waited seconds for room, and in two it was refused. So the rule ends once less than 3% of the pool is free.

**Promotion** exchanged equally hot pages whenever more of them were hot than local NVM holds. A page that left within the last minute now returns only while ping-pong is under 3% of the bytes written.

## Why cold pages still pass through local NVM

In the prototype, a guest most of whose stored pages were in the pool had its victims collected for 20 or 50 ms, and sent there with the demoter's code. That saves one write of three, and is the only approach that meets the target on `squeezed`.
Leaving compaction aside, it took `lopsided` from 3.6 to 2.9.

But a victim holds its frame until it is durable, and a swap-out's p99 went from 22 ms to 69 or 106. Stall comes before wear. The batches were also a third of a demotion's size or less, and each refill makes two pool nodes read a whole segment.
With Kestrel's 2 MiB segments, victims would have to wait about 400 ms. That is a small share of a 16 GiB guest, so the design may pay there, if the pager learns to keep slow victims apart from its window.

Without it, a page that ends in the pool costs three writes, or 3.3 with the journals. So no scenario in which two thirds of the changed pages go there can meet the target.
